"""Scenarios which show that a busy cell gives sets away, and that no answer suffers while it does."""

import time

import faults
from beside import beside, write_all
from noise import noise, pin
from record import Client

SETS = [[f"shed:{first}:{n}" for n in range(30)] for first in range(24)]
BALLAST = [f"ballast:{n}" for n in range(12_000)]  # so many that all the sets are within one cell's share
CONTROL_SECONDS = 25


def sets_away(cluster):
    return sum(cluster.call("HUDDLE.LOCATE", *keys).count(0) < len(keys) / 2 for keys in SETS)


def pile_up(cluster):
    for keys in SETS:
        cluster.call("HUDDLE.MOVE", 0, *keys)


def reviser(client, gateway, rng):
    """Reads only whole sets, so that no item earns rent toward another cell."""
    keys = rng.choice(SETS)
    client.call(gateway(), "SET", rng.choice(keys), client.fresh(1000))
    for _ in range(2):
        client.call(gateway(), "MGET", *keys)
    time.sleep(0.02)


def kill_busy_leader(cluster, _rng):
    faults.restart(cluster.cells()[0][:1], 2)


def pause_busy_leader(cluster, rng):
    faults.pause(cluster.cells()[0][:1], rng.choice([0.7, 2]))


def shed_sets(run, cores=1, clients=12):
    """Whole sets are piled on a cell with one core. They stay while the read limit is off, and leave under `auto`."""
    run.start("--servers", 12, threads=1)
    run.start_load("--clients", "0", "--think", "0.5", census=False)
    cluster = run.cluster
    cluster.call("HUDDLE.ADMIN", "READ-LIMIT", "OFF")
    cluster.call("MSET", *[word for key in BALLAST for word in (key, "v" * 1000)])
    write_all(run, Client(run.record, "starter"), sum(SETS, []), 1000)
    pile_up(cluster)
    first = run.rng.randrange(64)
    for number, server in enumerate(cluster.cells()[0]):
        pin([server], [first + number % cores])

    def count_and_pile_up(run):
        if (away := sets_away(cluster)) >= len(SETS) / 4:
            run.count("sets that the busy cell gave away", away)
            pile_up(cluster)

    with noise(run, SETS, cluster.gateways[:1], "--direct", "--clients", clients), beside(run, *[reviser] * 4):
        time.sleep(CONTROL_SECONDS)
        run.counts["sets that left with the limit off"] = away = sets_away(cluster)
        run.counts["busy cell with the limit off, per cent"] = round(100 * cluster.status()["cells"][0]["utilization"])
        run.expect("no set is shed while the read limit is off", not away, f"{away} left")
        cluster.call("HUDDLE.ADMIN", "READ-LIMIT", "AUTO")
        run.after_each_fault = count_and_pile_up
        run.inflict_all([kill_busy_leader, pause_busy_leader, faults.kill_leader, faults.stutter, faults.wipe])
        run.count("sets that the busy cell gave away", sets_away(cluster))
    run.expect("a busy cell sheds sets", run.counts["sets that the busy cell gave away"], "none left")


def shed_sets_when_full(run):
    """The same with a core for each server. Only then can each be over 45% busy, which is the read limit itself."""
    shed_sets(run, cores=3, clients=24)


ALL = [shed_sets, shed_sets_when_full]
