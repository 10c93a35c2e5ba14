"""What is done to a cluster, and what is expected of it beyond the checks of `check.py`."""

import itertools
import signal
import threading
import time

import faults
from beside import beside, gauges
from check import READS, WRITES
from cluster import wait_for
from fanout import Observer
from load import ITEMS
from record import Client, keys_by_word, lines_of

COMEBACK_SECONDS = 60


def chaos(run):
    """Every kind of fault, with room and budget to spare."""
    run.start("--servers", 12)
    run.start_load()
    run.inflict_all()


def tight(run):
    """The same with full cells and a tiny budget."""
    run.start("--servers", 12, "--capacity", 200_000, "--move-budget", 300)
    run.start_load("--write-once", "0.01")
    with beside(run, *gauges(run)):
        run.inflict_all()


def growth(run):
    """Cells are added and drained, with faults in the middle of each change."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    run.start_load("--write-once", "0.02", "--cells", "8")
    drain_and_add(run, most_cells=4)


def drain_and_add(run, most_cells):
    cluster, end = run.cluster, time.monotonic() + run.options.seconds

    def has_active(count):
        return [cell["stage"] for cell in cluster.status()["cells"] if cell["servers"]] == ["active"] * count

    while time.monotonic() < end:
        drain = ["DRAIN", run.rng.choice(list(cluster.cells()))]
        for order, cells in (drain, most_cells - 1), (["ADD-CELL"], most_cells):
            cluster.call("HUDDLE.ADMIN", *order)
            for fault in run.rng.sample(faults.ALL, 2):
                run.inflict(fault)
            done = wait_for(lambda: has_active(cells), 120)
            run.expect("growing and draining finish", done, f"{order}: {cluster.status()['cells']}")
            run.counts[order[0]] = run.counts.get(order[0], 0) + done
            if not done:
                return


def fanout(run):
    """Fan-out is counted from a capture, while items move and processes fail."""
    run.start("--servers", 12)
    run.start_load()
    observer = Observer(run.cluster, run.folder, cells=4)
    try:
        time.sleep(10)
        run.inflict_all()
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)


def two_down(run):
    """With two servers of a cell down, exactly its keys fail, in time. Then the override."""
    run.start("--servers", 12, "--placement", "hash")
    run.start_load()
    cluster, client = run.cluster, Client(run.record, "prober")
    gateways, keys = [gateway.address for gateway in cluster.gateways], [f"still:{n}" for n in range(60)]
    for key in keys:
        client.call(gateways[0], "SET", key, client.fresh(40))
    owners = dict(zip(keys, cluster.call("HUDDLE.LOCATE", *keys)))
    promise = "two servers down: exactly their keys fail"
    for number, cell in cluster.cells().items():
        survivor, *victims = cluster.cells()[number] if number == 3 else run.rng.sample(cell, 3)
        for server in victims:
            server.stop()
        time.sleep(1.5)
        lost = {key for key in keys if owners[key] == number}
        line = client.call(gateways[number % 3], "HUDDLE.FETCH", *keys)
        named = keys_by_word(line.get("error", "")) or {}
        run.expect(promise, set(named.get("UNAVAILABLE", [])) == lost, str(line))
        run.counts[f"ms to fail, cell {number}"] = round(1000 * (line["end"] - line["start"]))
        run.expect("two servers down: they fail within 3 s", line["end"] - line["start"] <= 3, str(line)[:80])
        line = client.call(gateways[number % 3], "HUDDLE.FETCH", *(set(keys) - lost))
        run.expect(promise, "reply" in line, str(line))
        line = client.call(gateways[0], "SET", min(lost), client.fresh(40))
        run.expect("one server alone acknowledges nothing (1)", "error" in line, str(line))
        if number == 3:  # the override, as documented: trust the last leader's disk, empty the others
            for server in victims:
                server.wipe()
            survivor.stop()
            survivor.start("--trust-own-disk")
        victims[0].start()
        if number == 3:
            run.expect("the override serves again", wait_for(survivor.is_ready, COMEBACK_SECONDS), "no")
        run.inflict(lambda *_: victims[1].start())


def one_down(run):
    """With one server killed or frozen, whatever is asked from 2 s on succeeds."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    run.start_load()
    serials = itertools.count()

    def probe(since, outcomes):
        """A new client for each probe, so that one that is kept waiting doesn't hide the rest."""
        client, gateway = Client(run.record, f"probe{next(serials)}"), run.rng.choice(run.cluster.gateways)
        pairs = [word for key in run.rng.sample(ITEMS, 12) for word in (key, client.fresh(40))]
        for command in ["MSET", *pairs], ["MGET", *pairs[::2]]:
            line = client.call(gateway.address, *command)
            outcomes.append((line["start"] - since, line["end"] - since, "reply" in line))

    for fault in [faults.kill_leader, faults.pause_leader, faults.kill_follower, faults.pause_follower] * 3:
        since, outcomes = time.monotonic(), []
        probes = [threading.Timer(n / 20, probe, (since, outcomes)) for n in range(1, 60)]
        for thread in probes:
            thread.start()
        run.inflict(fault)
        for thread in probes:
            thread.join()
        last_failed = max((start for start, _, ok in outcomes if not ok), default=0)
        served = min((end for start, end, ok in outcomes if ok and start > last_failed), default=99)
        waited = max((end for start, end, ok in outcomes if ok and end - start > 0.4), default=0)
        seconds, name = max(served, waited), f"ms to serve after {fault.__name__}"
        run.counts[name] = max(run.counts.get(name, 0), round(1000 * seconds))
        run.expect("one server down: served again within 2 s", seconds <= 2, f"{fault.__name__}: {seconds:.2f} s")


def empty_disks(run):
    """Two or three empty disks in a cell make it wait, rather than say that its keys are absent."""
    run.start("--servers", 12, "--placement", "hash")
    cluster, client = run.cluster, Client(run.folder, "prober")
    gateway, keys = cluster.gateways[0].address, [f"still:{n}" for n in range(60)]
    names = {key: client.fresh(40) for key in keys}
    client.call(gateway, "MSET", *itertools.chain(*names.items()))
    owners, cells = dict(zip(keys, cluster.call("HUDDLE.LOCATE", *keys))), cluster.cells()
    faults.restart(cells[1][:2] + cells[3], 0, lambda: [server.wipe() for server in cells[1][:2] + cells[3]])
    time.sleep(10)
    for number in 1, 3:
        key = next(key for key in keys if owners[key] == number)
        for command in ["GET", key], ["SET", key, client.fresh(40)]:
            line = client.call(gateway, *command)
            run.expect("a cell with two or three empty disks waits (6)", "error" in line, str(line))


def replacement(run):
    """Spares take the seats of frozen or dead servers, which then return with their old disks."""
    run.start("--servers", 14, "--server-arg=--replace-after=3")
    run.start_load()

    def outstay(cluster, rng):
        server = faults.any_server(cluster, rng)
        how = rng.choice([signal.SIGSTOP, signal.SIGKILL])
        server.send(how)
        unseated = wait_for(lambda: all(server not in cell for cell in cluster.cells().values()), 60)
        run.expect("a spare takes a silent server's seat", unseated, server.name)
        time.sleep(rng.choice([0, 2]))
        if how == signal.SIGSTOP:
            server.send(signal.SIGCONT)
        else:
            server.start()

    run.inflict_all([outstay, outstay, faults.kill_leader, faults.stutter])


def live_flips(run):
    def flip_while_running(cluster, rng):
        server = faults.any_server(cluster, rng)
        server.send(signal.SIGSTOP)
        time.sleep(0.05)
        server.flip_bits(rng)
        server.send(signal.SIGCONT)
        time.sleep(4)
        run.expect("damage makes a server restart by itself", server.is_running(), f"{server.name} died")
        faults.restart([server], 0)  # finds what is left, so that only one disk is ever bad

    return flip_while_running


def live_damage(run):
    """Bits flip in the files of running servers."""
    run.start("--servers", 12)
    run.start_load()
    run.inflict_all([live_flips(run)])


def rolling(run):
    """No request fails while servers are restarted one at a time with SIGTERM."""
    run.start("--servers", 12)
    run.start_load()
    for server in run.cluster.servers * 2:
        run.inflict(lambda *_: (server.stop(signal.SIGTERM), server.start()))
    run.stop_load()
    failed = [str(line)[:300] for line in lines_of(run.record) if is_failure(line)]
    run.verdicts["a rolling restart fails no request"] = failed


def large_values(run):
    """Every kind of fault, with values of up to 1 MiB: logs get trimmed, and catching up takes a while."""
    run.start("--servers", 12)
    run.start_load("--sizes", *map(str, [40, 200, 2000, 30_000] * 5 + [1 << 20]))
    run.inflict_all()


def is_failure(line):
    word = "broken" if "broken" in line else line.get("error", "MISSING").split()[0]
    return word != "MISSING" and line["command"][0] in READS + WRITES


ALL = [
    chaos, tight, growth, fanout, one_down, two_down, empty_disks, replacement, live_damage, rolling,
    large_values,
]  # fmt: skip
