"""Scenarios in which an operator changes the limits, or orders moves, while servers fail."""

import itertools
import json
import signal
import time
from collections import defaultdict

import faults
from beside import beside, gauges, write_all
from cluster import wait_for
from harder import READ_LIMIT
from load import ITEMS, insist
from record import Client


def fullest(status):
    return max(server["bytes"] for server in status["servers"])


def capacities(run):
    """Every kind of fault, while the data grows, and the capacity is raised and then lowered onto it."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    run.start_load("--write-once", "0.02")
    peak, ordered = [0], set()

    def filler(client, gateway, rng):
        client.call(gateway(), "SET", f"fill:{client.serial}", client.fresh(rng.randrange(100, 4000)))
        time.sleep(0.05)

    def operator(client, gateway, rng):
        for low, high in (1.1, 1.5), (0.99, 1.03), (0.99, 1.03):
            if status := client.call(gateway(), "HUDDLE.STATUS").get("reply"):
                peak[0] = max(peak[0], fullest(status))
                figure = round(peak[0] * rng.uniform(low, high))
                if figure not in ordered:
                    ordered.add(figure)
                    client.call(gateway(), "HUDDLE.ADMIN", "CAPACITY", figure)
            time.sleep(rng.uniform(0, 0.6))

    with beside(run, filler, operator, *gauges(run)):
        run.inflict_all()


def ebb(run):
    """A cell swells and shrinks, and an absent disk keeps the bulk. A capacity below that must be refused."""
    run.start("--servers", 14, "--server-arg=--replace-after=0")
    run.start_load("--write-once", "0.002")
    cluster, client, rounds = run.cluster, Client(run.record, "operator"), itertools.count(1)
    gateway = cluster.gateways[2].address

    def swell(number):
        """Makes this cell fuller than any has been. Returns its new keys, and a server that holds them."""
        keys = [f"ballast:{n}" for n in range(40 + 20 * next(rounds))]
        insist(client, gateway, "HUDDLE.ADMIN", "CAPACITY", 10**9 + len(keys))
        write_all(run, client, keys, 40)
        for _ in range(3):
            client.call(gateway, "HUDDLE.MOVE", number, *keys)
        write_all(run, client, keys, 30_000)
        time.sleep(1.5)
        return keys, run.rng.choice(cluster.cells()[number])

    def shrink(keys):
        for key in keys:
            insist(client, gateway, "DEL", key)

    def lower(held):
        """Just too low, which `check.py` judges; then high enough, which should be accepted some of the time."""
        for figure in held - 1000, held + 900_000:
            client.call(gateway, "HUDDLE.ADMIN", "CAPACITY", figure)

    def away(how):
        def fault(_cluster, rng):
            number = rng.choice(list(cluster.cells()))
            keys, server = swell(number)
            held, cell = int(server.metric("huddle_server_held_bytes") or 0), cluster.cells()[number]
            if how == "old disk":
                server.back_up()
            elif how != "new disks":
                server.send(signal.SIGSTOP if how == "paused" else signal.SIGKILL)
            shrink(keys)
            if how == "old disk":
                run.inflict(lambda *_: faults.restart(cluster.servers, 0))
            elif how == "new disks":  # none of the disks that held the bulk is left to remember it
                for other in cell:
                    run.inflict(lambda *_: faults.restart([other], 0, other.wipe))
            elif how == "replaced":
                cluster.call("HUDDLE.ADMIN", "REPLACE", cluster.servers.index(server))
                time.sleep(3)
            elif how == "drained":
                cluster.call("HUDDLE.ADMIN", "DRAIN", number)
                wait_for(lambda: not any(c["id"] == number and c["servers"] for c in cluster.status()["cells"]), 60)
            lower(held)
            if how == "paused":
                server.send(signal.SIGCONT)
            else:
                faults.restart([server], 0, server.roll_back if how == "old disk" else lambda: None)

        return fault

    with beside(run, *gauges(run)):
        for how in "down", "paused", "old disk", "new disks", "replaced", "drained":
            run.inflict(away(how))


def budgets(run):
    """The budget is lowered while a frozen cell holds permits, then raised and lowered under every fault."""
    run.start("--servers", 12, "--move-budget", 4000, "--server-arg=--replace-after=0")
    run.start_load("--write-once", "0.02")
    cluster, client = run.cluster, Client(run.record, "operator")

    def mover(client, gateway, rng):
        client.call(gateway(), "HUDDLE.MOVE", rng.randrange(4), *rng.sample(ITEMS, 2))
        time.sleep(0.03)

    def order(figure):
        insist(client, cluster.gateways[2].address, "HUDDLE.ADMIN", "BUDGET", figure)

    def faults_until_shown(figure):
        end = time.monotonic() + 180
        while cluster.status()["move_budget"] != figure and time.monotonic() < end:
            run.inflict(run.rng.choice(faults.ALL))
        run.expect("a pending budget takes effect", time.monotonic() < end, str(figure))

    def freeze_and_lower(_cluster, _rng):
        hosts = set(cluster.coordinators())
        cell = next(cell for cell in cluster.cells().values() if not hosts & set(cell))
        for server in cell:
            server.send(signal.SIGSTOP)
        order(900)
        faults.pause(cell, 68)

    with beside(run, *[mover] * 8):
        time.sleep(3)
        run.inflict(freeze_and_lower)
        faults_until_shown(900)
        for raised, lowered in (2500, 600), (1500, 300):
            for fault in faults.roll_back_coordinator, run.rng.choice(faults.ALL):
                run.inflict(fault)
            order(raised)
            time.sleep(3)
            run.inflict(lambda *_: (order(lowered), faults.kill_coordinators(cluster, run.rng)))
            faults_until_shown(lowered)
        for fault in faults.roll_back_coordinator, faults.wipe_coordinator, faults.kill_everything:
            run.inflict(fault)


def misreported_moves(lines):
    """One client's orders and look-ups, on groups of keys that nothing else moves."""
    groups, breaches = defaultdict(list), []
    for line in lines:
        groups[line["command"][-1]].append(line)
    for group in groups.values():
        owners, order, doubtful = None, None, set()
        for line in group:
            if line["command"][0] == "HUDDLE.MOVE":
                order = line
                if "broken" in line or line.get("error", "").startswith("UNKNOWN"):
                    doubtful.add(int(line["command"][1]))
            elif "reply" in line:
                arrivals = [now for before, now in zip(owners or [], line["reply"]) if before != now]
                expected = [int(order["command"][1])] * order.get("reply", 0) if order else []
                if arrivals != expected and not (doubtful and set(arrivals) <= doubtful):
                    breaches.append(f"from {owners}, after {order}, came {line}")
                owners, order = line["reply"], None
    return breaches


def move_orders(run):
    """Under every fault, `HUDDLE.MOVE` says truly how many moved, and none has after `UNAVAILABLE`."""
    run.start("--servers", 12, "--move-budget", 1_000_000)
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
    run.verdicts["a move's reply is true"] = misreported_moves(lines)


ALL = [capacities, ebb, budgets, move_orders]
