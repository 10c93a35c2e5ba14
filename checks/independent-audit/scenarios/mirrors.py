"""Scenarios in which servers mirror the shared keys. Gateways keep no copies, so that mirrors get those reads."""

import contextlib
import threading
import time

import cuts
import faults
import shim
from beside import beside, write_all
from expectations import TRUST_CLOCKS, admin
from load import SHARED, query
from observer import CopyObserver
from record import Client
from scenarios.leases import stale_reads


def start(run, *arguments):
    run.start("--servers", 12, "--copies", 0, "--gateway-arg=--mirrors=on", *arguments, copies=0)


@contextlib.contextmanager
def mirrors_in_use(run):
    """A run in which mirrors answered few reads hasn't tested them. No gateway may restart meanwhile."""
    yield
    hits = round(sum(gateway.metric("huddle_mirror_hits_total") or 0 for gateway in run.cluster.gateways))
    run.counts["mirror hits"] = hits
    run.expect("mirrors were really in use", hits >= 1000, f"{hits} hits")


def busiest_mirror(cluster):
    """The server that answers most keys as a mirror within a second."""

    def hits():
        return [server.metric("huddle_server_mirror_hits_total") or 0 for server in cluster.servers]

    before = hits()
    time.sleep(1)
    gains = [now - then for now, then in zip(hits(), before)]
    return cluster.servers[gains.index(max(gains))]


def cut_off(cluster, server):
    """Gateways still reach it, and it can't hear that its copies are revoked."""
    cuts.lose(cuts.cut([server], cluster.servers), cuts.cut(cluster.servers, [server]))


def sharer(client, gateway, rng):
    client.call(gateway(), "MGET", *query(rng))
    time.sleep(0.002)


def failing_mirrors(run):
    """Mirrors, and the leaders that grant their copies, are killed, paused and cut off under the usual load."""
    start(run)
    run.start_load()

    def kill_mirror(cluster, _rng):
        faults.restart([busiest_mirror(cluster)], 1)

    def pause_mirror(cluster, rng):
        faults.pause([busiest_mirror(cluster)], rng.choice([0.1, 0.5, 2]))

    def isolate_mirror(cluster, _rng):
        cut_off(cluster, busiest_mirror(cluster))

    with mirrors_in_use(run), beside(run, sharer, sharer):
        time.sleep(10)
        run.inflict_all([kill_mirror, pause_mirror, isolate_mirror, faults.kill_leader, cuts.isolate_leader, cuts.lossy])


def outlive_lease(run, stops_clock):
    """Cuts a mirror off, and only then writes its keys. Returns when the stale reads began."""
    start(run, TRUST_CLOCKS)
    shim.install(run)
    run.start_load("--clients", "0", "--think", "2")
    writer = Client(run.record, "latewriter")

    def write_late(keys):
        time.sleep(0.3)
        write_all(run, writer, keys, 40)

    def isolate_mirror(cluster, _rng):
        time.sleep(3)  # routers trust it again, and copies are granted again
        mirror = busiest_mirror(cluster)
        # It would also answer for its own cell's keys as a follower.
        owners, cell = cluster.call("HUDDLE.LOCATE", *SHARED), mirror.metric("huddle_server_cell")
        thread = threading.Thread(target=write_late, args=[[key for key, at in zip(SHARED, owners) if at != cell]])
        thread.start()
        shim.stop_clock(mirror, stops_clock)
        cut_off(cluster, mirror)
        shim.stop_clock(mirror, False)
        thread.join()

    write_all(run, writer, SHARED, 40)
    with mirrors_in_use(run), beside(run, sharer, sharer, sharer):
        time.sleep(15)
        admin(run, "pause")
        for _ in range(5):
            run.inflict(isolate_mirror)
    run.stop_load()
    run.verdicts["no old value from a mirror"] = list(stale_reads(run.record))


def mirror_leases(run):
    """A mirror loses touch with the other servers while gateways still reach it. Only then are its keys written."""
    outlive_lease(run, stops_clock=False)


def sabotaged_mirror_leases(run):
    """The same, but its clock stands still, so that its lease never ends. It passes if the checks object."""
    run.must_fail = ["each key is linearizable", "no old value from a mirror"]
    outlive_lease(run, stops_clock=True)


def fanout_with_mirrors(run):
    """Fan-out is counted from a capture, while mirrors answer some or all of each query. No faults."""
    start(run)
    observer = CopyObserver(run.cluster, run.folder, cells=4)
    with mirrors_in_use(run):
        time.sleep(40)
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
    run.counts.update(observer.counts)


ALL = [failing_mirrors, mirror_leases, sabotaged_mirror_leases, fanout_with_mirrors]
