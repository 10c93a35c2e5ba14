"""Short scenarios under the usual load. Between them they cause each common kind of fault, and `short.py` runs them all.

After each fault the servers are asked who owns the busy keys, and most scenarios end with the checks of `aftermath.py`.
"""

import random
import time

import cuts
import faults
import shim
from aftermath import check_disks, check_mended, conclude
from beside import beside, gauges, in_background
from cluster import wait_for
from expectations import admin
from load import ITEMS
from observer import GROUPS
from owners import check_owners
from scenarios.commands import structures
from socket_writes import SocketObserver, counting_writes

CELLS = 3
WAIT_SECONDS = 120
DISK_FAULTS = [faults.wipe, faults.corrupt, faults.roll_back]


def start(run, *arguments, servers=3 * CELLS + 1):
    run.start("--servers", servers, *arguments, threads=2)
    run.after_each_fault = check_mended


def start_with_observer(run, *arguments, captures=True):
    start(run, *arguments)
    shim.install(run, run.cluster.gateways, notes_writes=True)
    run.start_load("--clients", "4", "--cells", str(CELLS))
    observer = SocketObserver(run.cluster, run.folder, CELLS, captures)
    wait_for(lambda: len(observer.commands) >= GROUPS, WAIT_SECONDS)  # it writes every group before it reads one
    return counting_writes(run, observer)


def inflict_each(run, kinds):
    for fault in run.rng.sample(kinds, len(kinds)):
        run.inflict(fault)


def told(observer, kinds):
    return [observer.told_of(fault) if fault in cuts.OF_GATEWAYS else fault for fault in kinds]


def brief_chaos(run):
    """Faults and partitions drawn at random, and then cuts of the gateways' own links, all while fan-out is counted."""
    gateway_cuts = [cuts.isolate_gateway, cuts.leader_from_gateways, cuts.lossy]
    with start_with_observer(run) as observer:
        run.inflict_all(faults.ALL + [cut for cut in cuts.ALL if cut not in gateway_cuts])
        for cut in told(observer, gateway_cuts):
            run.inflict(cut)
    conclude(run)


def brief_cuts(run):
    """Each other kind of cut, and delays, while fan-out is counted."""
    kinds = [cuts.isolate_leader, cuts.isolate_follower, cuts.split_two, cuts.one_way, *cuts.MORE]
    with start_with_observer(run) as observer:
        inflict_each(run, told(observer, kinds))
    conclude(run)


def brief_crashes(run):
    """Each way to kill or freeze processes, while fan-out is counted from socket writes alone."""
    kinds = [
        faults.kill_leader, faults.kill_follower, faults.terminate_leader, faults.pause_leader, faults.pause_follower,
        faults.kill_gateway, faults.pause_gateway, faults.kill_cell_and_roll_one_back, faults.kill_coordinators,
    ]  # fmt: skip
    with start_with_observer(run, captures=False):
        inflict_each(run, kinds)
    conclude(run)


def together(*kinds):
    """One fault made of several, which begin within 0.3 s. Each is given the same dice, so most choose one cell."""

    def fault(cluster, rng):
        seed, ended = rng.random(), []
        waits = {kind: rng.uniform(0, 0.3) for kind in kinds}

        def cause(kind, _stopping):
            time.sleep(waits[kind])
            kind(cluster, random.Random(seed))
            ended.append(kind)

        with in_background(cause, kinds):
            pass
        if len(ended) < len(kinds):
            raise RuntimeError(f"a part of {fault.__name__} failed")

    fault.__name__ = " and ".join(kind.__name__ for kind in kinds)
    return fault


def brief_overlaps(run):
    """Two or three faults at once, while fan-out is counted. A killed server may return to a broken network."""
    of_servers = [faults.kill_leader, faults.pause_follower, faults.wipe, faults.roll_back, faults.kill_two]
    of_links = [cuts.slow_server, cuts.isolate_follower, cuts.one_way, cuts.cut_feeds, cuts.isolate_server]
    of_gateways = [[faults.kill_gateway], [faults.pause_gateway], [], [], []]
    rounds = zip(*(run.rng.sample(kinds, len(kinds)) for kinds in (of_servers, of_links, of_gateways)))
    with start_with_observer(run) as observer:
        for server_fault, link_fault, more in rounds:
            run.inflict(together(server_fault, *told(observer, [link_fault]), *more))
    conclude(run)


def brief_commands(run):
    """Counters, hashes, expiries, transactions, scans and flushes, under faults. One gateway asks only leaders."""
    start(run, servers=12)
    run.cluster.gateways[0].command += ["--reads", "leader"]
    run.inflict(lambda cluster, _: faults.restart(cluster.gateways[:1], 0))
    kinds = [faults.kill_leader, faults.stutter, faults.forget_beside_a_laggard, cuts.slow_server, cuts.isolate_leader]
    with structures(run):
        inflict_each(run, kinds)
        run.inflict(faults.kill_every_process)
    check_disks(run)


def brief_membership(run):
    """A seat is given to a spare, a cell is drained and one is added, each with a fault just after."""
    with start_with_observer(run, "--server-arg=--replace-after=0", captures=False):
        cluster = run.cluster

        def has_active(count):
            return [cell["stage"] for cell in cluster.status()["cells"] if cell["servers"]] == ["active"] * count

        def change(order, fault, is_done):
            admin(run, *order)
            run.inflict(fault)
            run.expect("changes of seats and cells finish", wait_for(is_done, WAIT_SECONDS), str(order))
            check_mended(run)

        leaver = cluster.cells()[0][1]
        replace = ["replace", cluster.servers.index(leaver)]
        change(replace, faults.pause_leader, lambda: leaver not in cluster.cells()[0])
        change(["drain", 1], faults.kill_leader, lambda: has_active(CELLS - 1))
        change(["add-cell"], faults.kill_follower, lambda: has_active(CELLS))
    conclude(run)


def brief_bad_disks(run):
    """Disks are emptied, damaged and rolled back, with full cells and a tiny budget."""
    start(run, "--capacity", 300_000, "--move-budget", 60, servers=6)
    run.start_load("--clients", "4", "--cells", "2", "--write-once", "0.01")
    with beside(run, *gauges(run)):
        run.inflict_all(DISK_FAULTS)
        inflict_each(run, [faults.lose_file, faults.halve_file, faults.zero_part_of_file])
    conclude(run)


def brief_sabotage(run):
    """A cell that gave items away gets back three old disks, and a disk is damaged unrecorded. The checks must object."""
    start(run, "--placement", "hash", servers=6)
    run.must_fail = ["no two cells claim one item", "no sound disk is given up"]
    cluster, keys = run.cluster, ITEMS[:40]
    cluster.call("MSET", *[word for key in keys for word in (key, "value")])
    giver, taker = cluster.cells().values()
    faults.restart(giver, 0, lambda: [server.back_up() for server in giver])
    run.await_everyone("a restart")
    wait_for(lambda: cluster.call("HUDDLE.MOVE", 1, *keys), WAIT_SECONDS)

    def roll_back_unseen():
        """The other cell must forget how far this one had got, or it would stop it."""
        for server in giver:
            server.roll_back()
        for path in [path for server in taker for path in server.files() if path.name in ("reached", "last-reached")]:
            path.unlink()

    faults.restart(cluster.servers, 0, roll_back_unseen)
    run.await_everyone("a restart")
    wait_for(lambda: check_owners(run, keys) and run.verdicts["no two cells claim one item (3)"], WAIT_SECONDS)

    def spoil():
        for path in taker[0].files():
            if path.stat().st_size > 1000:
                path.write_bytes(run.rng.randbytes(path.stat().st_size))

    faults.restart(taker[:1], 0, spoil)
    run.await_everyone("a restart")
    check_disks(run)


ALL = [
    brief_chaos, brief_cuts, brief_crashes, brief_overlaps, brief_commands, brief_membership, brief_bad_disks,
    brief_sabotage,
]  # fmt: skip
