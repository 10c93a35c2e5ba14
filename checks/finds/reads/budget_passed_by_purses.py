"""After a lower move budget has been confirmed, leaders go on making bundles with permits that they bought long ago.

No fault is needed. Some read groups are bundled, the budget is lowered to 5 a minute, and once that is confirmed, other
read groups are read. The control lowers the budget before anything is read, so that no leader has saved any permits.
It takes about 90 s, since a lower budget is confirmed only after a minute.
"""

import time

from case_rig import CONTROL, connect, huddle_up, metrics, run, status

BUDGET = 5


def test():
    up = huddle_up(24, "--gateways", 1)
    client = connect(6400, 20)
    groups = [[f"page{group}:{at}" for at in range(40)] for group in range(400)]
    for keys in groups:
        client("MSET", *(word for key in keys for word in (key, "value")))

    def pushed():
        return int(sum(metrics(server)["server_bundle_pushed_total"] for server in up.servers))

    def read(groups, seconds):
        end = time.time() + seconds
        while time.time() < end:
            for keys in groups:
                assert (found := client("MGET", *keys)) == [b"value"] * len(keys), found

    if not CONTROL:
        read(groups[:200], 8)
        print(pushed(), "copies were made under the first budget")
        assert pushed() > 0
    began = time.time()
    while (reply := client("HUDDLE.ADMIN", "BUDGET", BUDGET)) != "OK":
        assert "PENDING" in reply and time.time() < began + 100, reply
        time.sleep(1)
    print(f"confirmed after {time.time() - began:.0f} s; the status shows {status(client)['move_budget']}")
    before, began = pushed(), time.time()
    read(groups[200:], 8)
    copies = pushed() - before
    report = (
        f"{copies} copies, or {copies / 10} moves, in {time.time() - began:.0f} s, "
        f"with a confirmed budget of {BUDGET} a minute"
    )
    print(report)
    if copies / 10 > BUDGET:
        return f"the budget was passed: {report}"


run(test)
