"""Scenarios about the capacity, the move budget and the inbound rate."""

import itertools
import signal
import time

import faults
from beside import beside, gauges, write_all
from bounds import busiest_window
from cluster import wait_for
from expectations import READ_LIMIT
from load import ITEMS, insist
from record import Client, lines_of


def fullest(status):
    return max(server["bytes"] for server in status["servers"])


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


def tight(run):
    """The same with full cells and a tiny budget."""
    run.start("--servers", 12, "--capacity", 200_000, "--move-budget", 300)
    run.start_load("--write-once", "0.01")
    with beside(run, *gauges(run)):
        run.inflict_all()


def steering(run):
    """Every kind of fault, while an operator squeezes the capacity, and pauses and resumes moves."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    run.start_load("--write-once", "0.02")
    cluster, operator = run.cluster, Client(run.record, "operator")

    def squeeze():
        fullest = max(server["bytes"] for server in cluster.status()["servers"])
        order = "HUDDLE.ADMIN", "CAPACITY", str(round(fullest * run.rng.uniform(1.01, 1.1)))
        operator.call(cluster.gateways[2].address, *order)

    end = time.monotonic() + run.options.seconds
    while time.monotonic() < end:
        squeeze()
        cluster.call("HUDDLE.ADMIN", run.rng.choice(["PAUSE", "RESUME", "RESUME"]))
        run.inflict(run.rng.choice(faults.ALL))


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


def storm(run):
    """24 clients order large items to one cell that can't hold them, while it and their sources fail."""
    target, size, batch, rate = 3, 100_000, 6, 1_500_000
    run.start("--servers", 12, "--capacity", 16_000_000, "--inbound-rate", rate, "--move-budget", 200_000)
    run.start_load("--write-once", "0.02")
    keys = [f"bulk:{n}" for n in range(300)]
    write_all(run, Client(run.record, "bulkloader"), keys, size)

    def stormer(client, gateway, rng):
        client.call(gateway(), "HUDDLE.MOVE", target, *rng.sample(keys, batch), storm=True)
        time.sleep(0.1)

    def scatterer(client, gateway, rng):
        if time.monotonic() % 20 < 8:  # for the rest of the time, the target fills up
            client.call(gateway(), "HUDDLE.MOVE", rng.randrange(target), *rng.sample(keys, batch))
        time.sleep(0.2)

    def user(client, gateway, rng):
        client.call(gateway(), "SET", rng.choice(keys), client.fresh(size))
        client.call(gateway(), "MGET", *rng.sample(keys, 3))
        time.sleep(0.1)

    def at_target(fault):
        class Target:
            gateways = run.cluster.gateways

            def cells(self):
                return {target: run.cluster.cells()[target]}

        return lambda _cluster, rng: fault(Target(), rng)

    aimed = [
        faults.kill_leader, faults.pause_leader, faults.terminate_leader, faults.stutter, faults.wipe,
        faults.roll_back, faults.forget_beside_a_laggard, faults.kill_cell_and_roll_one_back,
    ]  # fmt: skip
    with beside(run, *[stormer] * 24, *[scatterer] * 4, user, user, *gauges(run)):
        time.sleep(12)
        run.inflict_all([*map(at_target, aimed), *aimed, faults.kill_everything, faults.kill_coordinators])
    run.stop_load()
    lines = [line for line in lines_of(run.record) if line.get("storm") and "reply" in line]
    peak = busiest_window([(line["start"], line["end"], line["reply"] * size) for line in lines], seconds=10)
    allowed = round(rate * 10.1) + batch * size  # a tenth of a second's worth, and one move
    run.counts["storm, items moved"] = sum(line["reply"] for line in lines)
    run.counts["storm, busiest 10 s, per mille of the rate"] = 100 * peak // rate
    run.expect("a cell takes in no more than its inbound rate", peak <= allowed, f"{peak} bytes in 10 s")


ALL = [budgets, tight, steering, capacities, ebb, storm]
