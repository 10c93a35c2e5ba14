"""Scenarios in which a second server fails before the first fault is over. At most one disk of a group is bad."""

import signal
import time

import faults
import shim
from cluster import wait_for
from record import Client


def graceful_stops(run):
    """A server stops with SIGTERM beside a failed peer, and returns with a sound or an old disk."""
    run.start("--servers", 6, "--server-arg=--replace-after=0")
    run.start_load("--clients", "6", "--cells", "2")

    def sound_disk(cluster, rng):
        dead, second, _ = rng.sample(faults.any_cell(cluster, rng), 3)
        dead.stop()
        time.sleep(1.5)
        second.stop(signal.SIGTERM)
        second.start()
        time.sleep(4)  # the cell may wait for the dead one
        dead.start()

    def old_disk(cluster, rng):
        """Writes reach only two servers. One stops gracefully, forgets them, and meets the third alone."""
        keeper, forgetter, laggard = rng.sample(faults.any_cell(cluster, rng), 3)
        forgetter.back_up()
        laggard.send(signal.SIGSTOP)
        time.sleep(2.5)
        keeper.send(signal.SIGSTOP)
        laggard.send(signal.SIGCONT)
        time.sleep(rng.choice([0, 0.05, 0.3]))
        forgetter.stop(signal.SIGTERM)
        forgetter.roll_back()
        forgetter.start()
        time.sleep(4)
        keeper.send(signal.SIGCONT)

    def disk_of_an_earlier_stop(cluster, rng):
        """The third has seen a graceful stop, and little or nothing since. The disk of that stop comes back."""
        keeper, forgetter, laggard = rng.sample(faults.any_cell(cluster, rng), 3)
        faults.pause([keeper], 0.3)  # so that the laggard is the peer that was heard last
        keeper.send(signal.SIGSTOP)
        time.sleep(0.2)
        forgetter.stop(signal.SIGTERM)
        keeper.send(signal.SIGCONT)
        forgetter.back_up()
        forgetter.start()
        time.sleep(rng.choice([0, 0.03, 0.1, 0.5, 1.5]))
        laggard.send(signal.SIGSTOP)
        time.sleep(3)
        keeper.send(signal.SIGSTOP)
        faults.restart([forgetter], 0, forgetter.roll_back)
        laggard.send(signal.SIGCONT)
        time.sleep(4)
        keeper.send(signal.SIGCONT)

    run.inflict_all([sound_disk, old_disk, disk_of_an_earlier_stop, disk_of_an_earlier_stop])


def beside_hung_syncs(run):
    """One server's syncs hang, and another restarts, also with an old or empty disk. The first may then crash."""
    run.start("--servers", 6, "--server-arg=--replace-after=0")
    shim.install(run)
    run.start_load("--clients", "6", "--cells", "2")

    def hang_and_restart(cluster, rng):
        hung, second, third = rng.sample(faults.any_cell(cluster, rng), 3)
        second.back_up()
        shim.set_syncs([hung], shim.HANG)
        time.sleep(rng.choice([0.5, 2]))
        is_sound = rng.random() < 0.4
        faults.restart([second], 0, (lambda: None) if is_sound else rng.choice([second.roll_back, second.wipe]))
        serves = wait_for(lambda: second.is_ready() and third.is_ready(), 30 if is_sound else 4)
        run.expect("a server can restart while another's syncs hang", serves or not is_sound, f"at {time.time()}")
        if rng.random() < 0.5:
            third.send(signal.SIGSTOP)
            faults.restart([hung], 0, lambda: shim.set_syncs([hung], shim.WORK))
            time.sleep(3)
            third.send(signal.SIGCONT)
        shim.set_syncs([hung], shim.WORK)

    run.inflict_all([hang_and_restart])


def moving_seats(run):
    """While a seat of the coordinator leaves a running server, another host dies or loses its disk."""
    run.start("--servers", 10, "--server-arg=--replace-after=0")
    run.start_load("--clients", "4", "--write-once", "0.02", "--cells", "8")
    operator, budgets = Client(run.record, "operator"), iter(range(60_001, 70_000))

    def stages():
        return [cell["stage"] for cell in run.cluster.status()["cells"] if cell["servers"]]

    def move_seat(cluster, rng):
        cells, budget = cluster.cells(), next(budgets)
        leaver, other = rng.sample(cluster.coordinators(), 2)
        own = [number for number, cell in cells.items() if leaver in cell and other not in cell]
        order = ["DRAIN", own[0]] if own and rng.random() < 0.5 else ["REPLACE", cluster.servers.index(leaver)]
        is_confirmed = operator.call(run.any_gateway(), "HUDDLE.ADMIN", "BUDGET", budget).get("reply") == "OK"
        run.count(f"{order[0]} obeyed", "reply" in operator.call(run.any_gateway(), "HUDDLE.ADMIN", *order))
        time.sleep(rng.choice([0, 0, 0.01, 0.05, 0.2, 1]) * rng.uniform(0.5, 1.5))
        may_lose_disk = not any(leaver in cell and other in cell for cell in cells.values())
        faults.restart(
            [other], rng.choice([0, 8]), other.wipe if may_lose_disk and rng.random() < 0.6 else lambda: None
        )
        run.await_everyone(f"{order} beside {other.name}")
        run.expect("drains end", wait_for(lambda: set(stages()) == {"active"}, 120), str(stages()))
        shown = cluster.status()["move_budget"]
        run.expect("a confirmed setting holds", shown == budget or not is_confirmed, f"{shown}, not {budget}")
        if len(stages()) < 3:
            cluster.call("HUDDLE.ADMIN", "ADD-CELL")
            wait_for(lambda: stages() == ["active"] * 3, 60)

    run.inflict_all([move_seat])


ALL = [graceful_stops, beside_hung_syncs, moving_seats]
