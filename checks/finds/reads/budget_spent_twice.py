"""A leader that stops just after it has paid for a bundle leaves the permits to be spent again.

The budget is 400 moves a minute. 3,900 copies take 390 of them. The leader is then killed,
and 400 items are ordered to move. The control leaves the leader running.
"""

import signal
import time

from case_rig import CONTROL, connect, huddle_up, metrics, run, status

BUDGET = 400


def keys_of(client, cell, count, prefix="k"):
    """Keys whose home is that cell."""
    found, at = [], 0
    while len(found) < count:
        names = [f"{prefix}{number}" for number in range(at, at + 500)]
        client("MSET", *(word for name in names for word in (name, "")))
        found += [name for name, owner in zip(names, client("HUDDLE.LOCATE", *names), strict=False) if owner == cell]
        client("DEL", *names)
        at += 500
    return found[:count]


def test():
    up = huddle_up(9, "--placement", "hash", "--move-budget", BUDGET, "--gateways", 1)
    client = connect(6400, 20)
    keys = keys_of(client, 2, 4300)
    client("MSET", *(word for key in keys for word in (key, "value")))
    copied, moved = keys[:3900], keys[3900:]
    cells = status(client)["cells"]
    leader, holder = up.servers[cells[2]["leader"]], cells[1]["servers"][-1]

    def held():
        return int(metrics(up.servers[holder])["server_bundle_copies"])

    began = time.time()
    print("ordered", client("HUDDLE.BUNDLE", holder, *copied[:10]))
    time.sleep(1)
    print("ordered", client("HUDDLE.BUNDLE", holder, *copied[10:]))
    for _ in range(20):
        if held() == len(copied):
            break
        time.sleep(0.01)
    if not CONTROL:
        leader.send(signal.SIGKILL)
    time.sleep(3)
    for _ in range(2):
        print("moved", client("HUDDLE.MOVE", 0, *moved))
    moves, copies = client("HUDDLE.LOCATE", *moved).count(0), held()
    assert copies > 0
    print({name: value for name, value in status(client).items() if "minute" in name})
    report = f"{moves} moves and {copies} copies in {time.time() - began:.0f} s, with a budget of {BUDGET} a minute"
    print(report)
    if moves + copies / 10 > BUDGET:
        return f"the budget was passed: {report}"


run(test)
