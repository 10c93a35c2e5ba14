"""Scenarios in which processes are killed, paused and restarted."""

import itertools
import signal
import threading
import time

import faults
from cluster import COMEBACK_SECONDS, wait_for
from expectations import READ_LIMIT, check_pipelines, copies_in_use, is_failure, recover
from load import ITEMS
from observer import Observer
from record import Client, keys_by_word, lines_of


def chaos(run):
    """Every kind of fault, with room and budget to spare."""
    run.start("--servers", 12)
    run.start_load()
    run.inflict_all()


def pipelines(run):
    """Every kind of fault, while clients send up to 40 commands at once."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    run.start_load("--pipeliners", "6")
    with copies_in_use(run):
        run.inflict_all()
    check_pipelines(run)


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


def two_down(run):
    """With two servers of a cell down, exactly its keys fail, in time. Then a salvage."""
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
        named = keys_by_word(line.get("error", ""), keys) or {}
        run.expect(promise, set(named.get("UNAVAILABLE", [])) == lost, str(line))
        run.counts[f"ms to fail, cell {number}"] = round(1000 * (line["end"] - line["start"]))
        run.expect("two servers down: they fail within 3 s", line["end"] - line["start"] <= 3, str(line)[:80])
        line = client.call(gateways[number % 3], "HUDDLE.FETCH", *(set(keys) - lost))
        run.expect(promise, "reply" in line, str(line))
        line = client.call(gateways[0], "SET", min(lost), client.fresh(40))
        run.expect("one server alone acknowledges nothing (1)", "error" in line, str(line))
        if number == 3:  # only the last leader's disk is left, so nothing may be lost
            for server in victims:
                server.wipe()
            survivor.stop()
            survivor.start()
        victims[0].start()
        if number == 3:
            recover(run, salvaged=[3])
            run.expect("a salvaged cell serves again", wait_for(survivor.is_ready, COMEBACK_SECONDS), "no")
        run.inflict(lambda *_: victims[1].start())


def rolling(run):
    """No request fails while servers are restarted one at a time with SIGTERM."""
    run.start("--servers", 12)
    run.start_load()
    for server in run.cluster.servers * 2:
        run.inflict(lambda *_: (server.stop(signal.SIGTERM), server.start()))
    run.stop_load()
    failed = [str(line)[:300] for line in lines_of(run.record) if is_failure(line)]
    run.verdicts["a rolling restart fails no request"] = failed


def thousand(run):
    """1,000 servers with little room or budget, and fan-out counted. Each minute, over 1% are killed or frozen."""
    run.start("--servers", 1000, "--capacity", 60_000, "--move-budget", 6000, threads=1)
    run.start_load("--cells", "333", "--pipeliners", "1")

    def kill_ten(cluster, rng):
        """Half of them lead the fullest cells, so that clients notice. One loses its disk."""
        cells, fullest = cluster.cells(), sorted(cluster.status()["cells"], key=lambda cell: -cell["bytes"])
        victims = [cells[cell["id"]][0] for cell in rng.sample(fullest[:30], 5)]
        victims += rng.sample([server for server in cluster.servers if server not in victims], 5)
        faults.restart(victims, 3, victims[0].wipe)
        faults.pause([rng.choice(cells[cell["id"]]) for cell in fullest[:10]], 2)
        time.sleep(5)

    observer = Observer(run.cluster, run.folder, cells=333)
    try:
        time.sleep(10)
        run.inflict_all([kill_ten, kill_ten, kill_ten, faults.kill_coordinators, faults.kill_gateway])
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)
    check_pipelines(run)


def dead_and_restarted(run):
    """10 s after one server dies, the others restart, one with an old or empty disk. The cell serves without it, unless both restart at once."""
    run.start("--servers", 9, "--server-arg=--replace-after=0")
    run.start_load("--clients", "4", "--cells", "3")

    def late(cluster, rng):
        dead, second, third = rng.sample(faults.any_cell(cluster, rng), 3)
        second.back_up()
        dead.send(rng.choice([signal.SIGKILL, signal.SIGSTOP]))
        time.sleep(10)
        restarted = rng.choice([[second], [second, third]])
        faults.restart(restarted, 0, rng.choice([second.roll_back, second.wipe]))
        if third in restarted:
            serves = wait_for(lambda: second.is_ready() or third.is_ready(), 12)
            run.expect("two servers that have both restarted wait for the third", not serves, f"{second.name} at {time.time()}")
        else:
            serves = wait_for(lambda: second.is_ready() and third.is_ready(), 30)
            run.expect("a cell serves without a server that died 10 s before", serves, f"{second.name} at {time.time()}")
        dead.send(signal.SIGCONT) if dead.is_running() else dead.start()

    def returns_beside_an_old_disk(cluster, rng):
        """The excluded server meets one that has forgotten the exclusion, while the third sleeps."""
        dead, forgetter, keeper = rng.sample(faults.any_cell(cluster, rng), 3)
        forgetter.back_up()
        dead.send(rng.choice([signal.SIGKILL, signal.SIGSTOP]))
        time.sleep(rng.uniform(5.5, 9))
        keeper.send(signal.SIGSTOP)
        faults.restart([forgetter], 0, forgetter.roll_back)
        dead.send(signal.SIGCONT) if dead.is_running() else dead.start()
        time.sleep(rng.choice([3, 8]))
        keeper.send(signal.SIGCONT)

    def excluded_in_turn(cluster, rng):
        """A disk that recorded an exclusion comes back after the excluded server has saved writes without the third."""
        first, second, third = rng.sample(faults.any_cell(cluster, rng), 3)
        first.stop()
        time.sleep(8)
        second.back_up()
        first.start()
        run.await_everyone("an exclusion")
        third.stop()
        time.sleep(2)
        first.send(signal.SIGSTOP)
        faults.restart([second], 0, second.roll_back)
        third.start()
        time.sleep(4)
        first.send(signal.SIGCONT)

    run.inflict_all([late, late, returns_beside_an_old_disk, excluded_in_turn])


ALL = [dead_and_restarted, chaos, pipelines, one_down, two_down, rolling, thousand]
