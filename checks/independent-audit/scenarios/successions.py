"""Scenarios about a death during a catch-up, a written-off cell that boots first, and the automatic budget."""

import itertools
import math
import signal
import time
from pathlib import Path

import faults
from beside import beside, write_all
from bounds import busiest_window
from cluster import wait_for
from expectations import admin, await_mend, recover
from record import Client, lines_of
from scenarios.losses import allow_loss


def deaths_in_catch_up(run):
    """A server dies while another copies 150 MB: a successor after `REPLACE`, or an emptied one. The cell serves again."""
    run.start("--servers", 4, "--server-arg=--replace-after=0")
    run.start_load("--clients", "2", "--cells", "1")
    client = Client(run.record, "operator")
    write_all(run, client, [f"ballast:{n}" for n in range(1500)], 100_000)

    def serves():
        return "reply" in client.call(run.any_gateway(), "SET", "sign-of-life", client.fresh(40))

    def die_beside(learner, dead, what):
        run.count("deaths that met a catch-up", not learner.is_ready())
        dead.stop()
        time.sleep(1)
        run.expect("a cell outlives one death during a catch-up", wait_for(serves, 45), f"{what} at {time.time()}")
        dead.start()

    def during_replace(cluster, rng):
        cell = faults.any_cell(cluster, rng)
        (leaver, dead), [successor] = rng.sample(cell, 2), set(cluster.servers) - set(cell)
        cluster.call("HUDDLE.ADMIN", "REPLACE", cluster.servers.index(leaver), "NOW")
        time.sleep(rng.choice([0, 0.05, 0.2, 0.5, 1]))
        die_beside(successor, rng.choice([dead, dead, leaver]), f"{leaver.name} left, {dead.name} may have died")

    def during_refill(cluster, rng):
        """Its peers have had time to answer it, but it runs in fits, so that the copy isn't done."""
        emptied, dead = rng.sample(faults.any_cell(cluster, rng), 2)
        faults.restart([emptied], 0, emptied.wipe)
        wait_for(lambda: emptied.get("/health"), 10)
        for _ in range(25):
            faults.pause([emptied], 0.1)
            time.sleep(0.02)
        die_beside(emptied, dead, f"{emptied.name} was emptied, {dead.name} died")

    run.inflict_all([during_replace, during_replace, during_refill])


def interrupted_copies(run):
    """An emptied server is paused for 35 s in the middle of its copy, or either side restarts. Then it is read."""
    run.start("--servers", 3, "--server-arg=--replace-after=0")
    run.start_load("--clients", "1", "--cells", "1", "--think", "0.1")
    keys, reader = [f"ballast:{n}" for n in range(3000)], Client(run.record, "reader")
    write_all(run, Client(run.record, "bulkloader"), keys, 50_000)

    def overwriter(client, gateway, rng):
        client.call(gateway(), "SET", rng.choice(keys), client.fresh(50_000))
        time.sleep(0.02)

    def bytes_written(server):
        return int(Path(f"/proc/{server.pid}/io").read_text().split()[3])

    def interrupt(seconds, restarts):
        def fault(cluster, rng):
            taker, *givers = rng.sample(cluster.servers, 3)
            faults.restart([taker], 0, taker.wipe)
            enough, end = rng.uniform(10e6, 90e6), time.monotonic() + 20
            while bytes_written(taker) < enough and time.monotonic() < end:
                time.sleep(0.002)
            taker.send(signal.SIGSTOP)
            time.sleep(seconds)
            for server in {"nobody": [], "taker": [taker], "givers": givers}[restarts]:
                faults.restart([server], 0)
            taker.send(signal.SIGCONT)
            run.count("copies that were interrupted", not taker.is_ready())
            run.await_everyone(f"a copy in which {restarts} restarted")
            givers[0].send(signal.SIGSTOP)  # so that the taker answers half of the reads
            for at in list(range(0, len(keys), 20)) * 3:
                reader.call(cluster.gateways[0].address, "MGET", *keys[at : at + 20])
            givers[0].send(signal.SIGCONT)

        return fault

    with beside(run, overwriter, overwriter):
        for fault in interrupt(35, "nobody"), interrupt(3, "taker"), interrupt(3, "givers"):
            run.inflict(fault)


def written_off_boots_first(run):
    """Two of five cells are given up. After a blackout they boot first, beside gateways that never heard of it."""
    run.start("--servers", 15, "--server-arg=--replace-after=0", "--placement", "hash")
    run.start_load("--clients", "1", "--write-once", "0", "--cells", "5", census=False)
    cluster, client, keys = run.cluster, Client(run.record, "prober"), [f"still:{n}" for n in range(60)]
    write_all(run, client, keys, 40)
    cells, hosts = cluster.cells(), set(cluster.coordinators())
    numbers = sorted(cells, key=lambda number: len(hosts & set(cells[number])))[:2]
    victims, sleeper, fresh = sum((cells[number] for number in numbers), []), cluster.gateways[1], cluster.gateways[0]
    allow_loss(run)
    faults.stop_all(victims)
    time.sleep(9)
    run.put_to_sleep(sleeper)
    await_mend(run, recover(run, lost=numbers))
    write_all(run, client, keys, 40)
    faults.stop_all(cluster.servers + [fresh])
    for process in victims + [fresh]:
        process.start()
    run.wake(sleeper)

    def prod(client, gateway, rng):
        key = rng.choice(keys)
        client.call(gateway(), *rng.choice([["GET", key], ["GET", key], ["SET", key, client.fresh(40)]]))
        time.sleep(0.02)

    with beside(run, *[prod] * 12):
        time.sleep(15)
        for server in run.rng.sample([server for server in cluster.servers if server not in victims], 9):
            server.start()
            time.sleep(0.7)
        run.inflict(lambda *_: None)
        run.inflict(faults.kill_everything)


def auto_budget(run):
    """Orders use up the default budget, while a cell is drained and added, and the coordinator fails."""
    run.start("--servers", 12, "--server-arg=--replace-after=0", "--placement", "hash", threads=1)
    run.start_load("--clients", "1", "--write-once", "0", "--think", "0.05", census=False)
    cluster, batches = run.cluster, [[f"{first}.{n}" for n in range(500)] for first in range(6)]
    for keys in batches:
        cluster.call("MSET", *[word for key in keys for word in (key, "v")])
    serials, targets = itertools.count(), [0, 1, 2]

    def hauler(client, gateway, rng):
        client.call(gateway(), "HUDDLE.MOVE", rng.choice(targets), *batches[next(serials) % 6])
        time.sleep(0.2)

    def expect_budget(servers, seconds):
        figure = max(60_000, 7500 * servers)
        shown = wait_for(lambda: cluster.status()["move_budget"] == figure, seconds)
        run.expect("the budget follows the servers in cells", shown, f"{figure}: {str(cluster.status())[:900]}")

    expect_budget(12, 0)
    with beside(run, *[hauler] * 3):
        time.sleep(20)
        admin(run, "drain", 3)
        run.inflict(faults.kill_coordinators)
        expect_budget(9, 240)
        for fault in faults.kill_leader, faults.roll_back_coordinator:
            run.inflict(fault)
        time.sleep(25)
        admin(run, "add-cell")
        expect_budget(12, 30)
        time.sleep(10)
    run.stop_load()
    lines = [line for line in lines_of(run.record) if "reply" in line]
    forced = [(line["start"], line["end"], line["reply"]) for line in lines if line["command"][0] == "HUDDLE.MOVE"]
    statuses = [line for line in lines if line["command"][0] == "HUDDLE.STATUS"]
    lowered = [line for line in statuses if line["reply"]["move_budget"] == 67_500]
    since, until = min(line["end"] for line in lowered), max(line["start"] for line in lowered)
    for limit, span in (67_500, (since, until)), (90_000, (-math.inf, math.inf)):
        run.counts[f"busiest minute under {limit}"] = peak = busiest_window(forced, *span)
        run.expect("no minute exceeds the automatic budget (4)", peak <= limit, f"{peak} of {limit}")
        run.expect("the budget was really used", peak > limit / 2, f"{peak} of {limit}")


ALL = [deaths_in_catch_up, interrupted_copies, written_off_boots_first, auto_budget]
