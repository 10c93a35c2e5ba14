"""Scenarios in which servers hold bundles of the shared keys."""

import contextlib
import threading
import time

import cuts
import faults
import shim
from beside import beside, write_all
from expectations import admin
from load import SHARED, query
from observer import CopyObserver
from record import Client
from scenarios.leases import stale_reads


def start(run, *arguments):
    run.start("--servers", 12, *arguments)
    run.keep_bundled([SHARED])


@contextlib.contextmanager
def bundles_in_use(run):
    """A run in which holders answered few reads hasn't tested them. No gateway may restart meanwhile."""
    yield
    hits = round(sum(gateway.metric("huddle_bundle_hits_total") or 0 for gateway in run.cluster.gateways))
    run.counts["bundle hits"] = hits
    run.expect("holders were really in use", hits >= 1000, f"{hits} hits")


def busiest_holder(cluster):
    """The server that answers most keys as a holder within a second."""

    def hits():
        return [server.metric("huddle_server_bundle_hits_total") or 0 for server in cluster.servers]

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


def failing_holders(run):
    """Holders, and the leaders that grant their copies, are killed, paused and cut off under the usual load."""
    start(run)
    run.start_load()

    def kill_holder(cluster, _rng):
        faults.restart([busiest_holder(cluster)], 1)

    def pause_holder(cluster, rng):
        faults.pause([busiest_holder(cluster)], rng.choice([0.1, 0.5, 2]))

    def isolate_holder(cluster, _rng):
        cut_off(cluster, busiest_holder(cluster))

    with bundles_in_use(run), beside(run, sharer, sharer):
        time.sleep(10)
        run.inflict_all(
            [kill_holder, pause_holder, isolate_holder, faults.kill_leader, cuts.isolate_leader, cuts.lossy]
        )


def write_past_holder(run, stops_clock):
    """Cuts a holder off, and only then writes its keys. Returns when the stale reads began."""
    start(run)
    shim.install(run)
    run.start_load("--clients", "0", "--think", "2")
    writer = Client(run.record, "latewriter")

    def write_late(keys):
        time.sleep(0.3)
        write_all(run, writer, keys, 40)

    def isolate_holder(cluster, _rng, with_time_of_day=False):
        time.sleep(3)  # routers trust it again, and copies are granted again
        holder = busiest_holder(cluster)
        # It would also answer for its own cell's keys as a follower.
        owners, cell = cluster.call("HUDDLE.LOCATE", *SHARED), holder.metric("huddle_server_cell")
        thread = threading.Thread(target=write_late, args=[[key for key, at in zip(SHARED, owners) if at != cell]])
        thread.start()
        holder.shim.stop_clock(stops_clock, with_time_of_day)
        cut_off(cluster, holder)
        holder.shim.stop_clock(False)
        thread.join()

    def isolate_unwitting_holder(cluster, rng):
        isolate_holder(cluster, rng, with_time_of_day=True)

    write_all(run, writer, SHARED, 40)
    with bundles_in_use(run), beside(run, sharer, sharer, sharer):
        time.sleep(15)
        admin(run, "pause")
        for fault in [isolate_unwitting_holder] * 5 * stops_clock + [isolate_holder] * 5:
            run.inflict(fault)
    run.stop_load()
    run.verdicts["no old value from a holder"] = list(map(str, stale_reads(run.record)))


def cut_off_holders(run):
    """A holder loses touch with the other servers while gateways still reach it. Only then are its keys written."""
    write_past_holder(run, stops_clock=False)


def frozen_holders(run):
    """The same, but its clock stands still."""
    write_past_holder(run, stops_clock=True)


class BundleObserver(CopyObserver):
    holders = 2, 5, 8, 11


def fanout_with_bundles(run):
    """Fan-out is counted from a capture, while holders answer some or all of each query. No faults."""
    run.start("--servers", 12)
    observer = BundleObserver(run.cluster, run.folder, cells=4)
    with bundles_in_use(run):
        time.sleep(40)
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
    run.counts.update(observer.counts)


ALL = [failing_holders, cut_off_holders, frozen_holders, fanout_with_bundles]
