"""Drills in which a gateway is redirected on purpose, while its fan-out is counted."""

import contextlib
import time

import cuts
import shim
from observer import Observer, group_keys
from scenarios.drills import CELLS, Drill, severed
from socket_writes import SocketObserver, counting_writes

REDIRECTED_GROUPS = 64


@contextlib.contextmanager
def observed(run, observer):
    try:
        yield observer
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)


class RedirectObserver(Observer):
    """Moves each group through one gateway, and then reads it through another."""

    def probe(self):
        _, reading, writing = self.gateways
        for group in range(REDIRECTED_GROUPS):
            keys = group_keys(group)
            self.commands.append((time.time(), group, None))
            self.client.call(writing, "MSET", *[word for key in keys for word in (key, self.client.fresh(40))])
            self.client.call(writing, "HUDDLE.MOVE", group % self.cells, *keys)
        time.sleep(0.5)  # so that no late hedge of those is counted below
        for group in range(REDIRECTED_GROUPS):
            self.commands.append((time.time(), group, self.read(reading, "MGET", group_keys(group))))


def count_redirects(run):
    with observed(run, RedirectObserver(run.cluster, run.folder, CELLS)) as observer:
        observer.thread.join()
    run.expect("fan-out was really counted", observer.counts["fan-out probes answered"], str(observer.counts))


def drill_no_hints(run):
    """Fan-out is counted from a capture, at a gateway that keeps no hints, and so is redirected."""
    Drill(run, "--gateway-arg=--hint-bytes=0").start_load()
    count_redirects(run)


def drill_stale_hints(run):
    """The same with the default hints, at a gateway whose feeds are cut."""
    drill = Drill(run)
    drill.start_load()
    with severed(cuts.feeds([drill.reading], run.cluster.servers)):
        count_redirects(run)


class RedirectSocketObserver(RedirectObserver, SocketObserver):
    """The same queries, counted from socket writes."""


def start_without_hints(run):
    drill = Drill(run, "--gateway-arg=--hint-bytes=0")
    shim.install(run, run.cluster.gateways, notes_writes=True)
    drill.start_load()
    return drill


def drill_socket_writes(run):
    """Fan-out is counted from the socket writes of a gateway that keeps no hints."""
    start_without_hints(run)
    with counting_writes(run, RedirectSocketObserver(run.cluster, run.folder, CELLS, captures=False)) as observer:
        observer.thread.join()


def drill_cut_fanout(run):
    """The same, and from a capture, while that gateway is cut off from a follower of each cell."""
    drill = start_without_hints(run)
    followers = [cell[1] for cell in run.cluster.cells().values()]
    observer = RedirectSocketObserver(run.cluster, run.folder, CELLS)
    with counting_writes(run, observer), observer.during_a_cut():
        with cuts.losing(cuts.cut([drill.reading], followers)):
            observer.thread.join()


ALL = [drill_no_hints, drill_stale_hints, drill_socket_writes, drill_cut_fanout]
