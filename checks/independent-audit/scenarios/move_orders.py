"""The scenario that follows up each `HUDDLE.MOVE`."""

import itertools
import json
import time
from collections import defaultdict

from beside import beside, write_all
from load import insist
from record import Client


def misreported_moves(lines, evicts=False):
    """One client's orders and look-ups, on groups of keys that nothing else moves, but for evictions to their homes."""
    groups, breaches = defaultdict(list), []
    for line in lines:
        groups[line["command"][-1]].append(line)
    for group in groups.values():
        homes, owners, order, doubtful = None, None, None, set()
        for line in group:
            if line["command"][0] == "HUDDLE.MOVE":
                order = line
                if "broken" in line or line.get("error", "").startswith("UNKNOWN"):
                    doubtful.add(int(line["command"][1]))
            elif "reply" in line:
                homes = homes or line["reply"]
                moved = [(now, home) for before, now, home in zip(owners or [], line["reply"], homes) if before != now]
                expected = [int(order["command"][1])] * order.get("reply", 0) if order else []
                arrivals = [now for now, home in moved if not (evicts and now == home and now not in expected)]
                if arrivals != expected and not (doubtful and set(arrivals) <= doubtful):
                    breaches.append(f"from {owners}, after {order}, came {line}")
                owners, order = line["reply"], None
    return breaches


def move_orders(run, evicts=True):
    """Under every fault, `HUDDLE.MOVE` says truly how many moved, and none has after `UNAVAILABLE`."""
    run.start("--servers", 12, "--move-budget", 1_000_000, *([] if evicts else ["--placement", "hash"]))
    run.start_load()
    serials, groups = itertools.count(), {}

    def orderer(client, gateway, rng):
        if client.name not in groups:
            group = next(serials)
            groups[client.name] = [f"ordered:{group}:{n}" for n in range(1 + group % 5)]
            write_all(run, client, groups[client.name], 100)
        keys, line = groups[client.name], {}
        if "reply" in client.call(gateway(), "HUDDLE.LOCATE", *keys):
            time.sleep(rng.uniform(0, 0.5))  # so that most faults begin between the two
            line = client.call(gateway(), "HUDDLE.MOVE", rng.randrange(4), *keys)
        if line and "reply" not in line:  # it is left alone from now on, so that a late move shows
            groups[client.name, keys[0]] = groups.pop(client.name)

    with beside(run, *[orderer] * 32):
        run.inflict_all()
    time.sleep(5)
    last = Client(run.record, "ordererlast")
    for keys in groups.values():
        insist(last, run.cluster.gateways[2].address, "HUDDLE.LOCATE", *keys)
    lines = [json.loads(text) for path in run.record.glob("orderer*") for text in path.read_text().splitlines()]
    lines = sorted((line for line in lines if line["command"][0] != "SET"), key=lambda line: line["start"])
    run.counts["orders followed up"] = sum(line["command"][0] == "HUDDLE.MOVE" for line in lines)
    run.verdicts["a move's reply is true"] = misreported_moves(lines, evicts)


def move_orders_alone(run):
    """As `move_orders`, but no cell sends a cold key home to make room. So every arrival must have been ordered."""
    move_orders(run, evicts=False)


ALL = [move_orders, move_orders_alone]
