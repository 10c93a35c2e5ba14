"""Scenarios in which faults overlap at random in one cell. Only one of its disks is ever old or empty.

Few keys are written, so that a follower has no pending write to make it hesitate: all else rests on leases and vouching.
"""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

import cuts
import faults
import shim
from beside import beside, write_all
from expectations import counting
from record import Client
from scenarios.power import LAZIER, cut_power, give_disks

KEYS = [f"tangled:{n}" for n in range(24)]


def glance(client, gateway, rng):
    client.call(gateway(), "GET", rng.choice(KEYS))
    time.sleep(0.004)


def scribble(client, gateway, rng):
    key = rng.choice(KEYS)
    client.call(gateway(), "SET", key, client.fresh(40))
    client.call(gateway(), "GET", key)
    time.sleep(rng.choice([0, 0.03, 0.1]))


def start(run, has_power=False):
    run.start("--servers", 3, "--server-arg=--replace-after=0", "--gateway-arg=--deadline-ms=250")
    if has_power:
        give_disks(run, LAZIER)
    shim.install(run)
    run.start_load("--clients", "0", "--think", "2", "--cells", "1")
    write_all(run, Client(run.record, "starter"), KEYS, 40)


def apart(one, others):
    return cuts.cut([one], others), cuts.cut(others, [one])


def spoil(server, rng, has_power=False):
    """Restarts it with its backed-up disk, or an empty one."""

    def change():
        server.roll_back() if rng.random() < 0.7 and Path(server.dir + ".old").exists() else server.wipe()
        if has_power:
            subprocess.run(["sync", "-f", Path(server.dir).parent], check=True)

    faults.restart([server], 0, change)


def tangle(has_power):
    def overlap(cluster, rng):
        cell, network = faults.any_cell(cluster, rng), contextlib.ExitStack()
        spoilt = rng.choice(cell)
        spoilt.back_up()
        deeds = ["pause", "cut", "cut link", "hide", "mend", "mend", "restart", "spoil", "kill", "hang", "slow"]
        for _ in range(8):
            deed, (one, other, third) = rng.choice(deeds + ["power"] * 2 * has_power), rng.sample(cell, 3)
            print(f"{time.monotonic():.3f} {deed} {one.name} {other.name}; bad disk {spoilt.name}", flush=True)
            if deed in ("cut", "cut link", "hide", "mend"):
                network.close()
            if deed in ("cut", "cut link"):
                network.enter_context(cuts.losing(*apart(one, [other, third] if deed == "cut" else [other])))
            elif deed == "hide":
                network.enter_context(cuts.losing(*apart(one, [other]), cuts.cut(cluster.gateways[:1], [third])))
            elif deed == "mend":
                mend(cell)
            elif deed in ("pause", "kill"):
                one.send(signal.SIGSTOP if deed == "pause" else signal.SIGKILL)
            elif deed == "restart":
                faults.restart([one], 0)
            elif deed == "spoil" and Path(spoilt.dir).exists():
                spoil(spoilt, rng, has_power)
            elif deed == "power":
                cut_power(rng.choice([cell, [one, other], [one]]), LAZIER)
            elif deed in ("hang", "slow"):
                shim.set_syncs([one], shim.HANG if deed == "hang" else shim.SLOW)
            time.sleep(rng.choice([0.02, 0.15, 0.7, 1.5]))
        network.close()
        mend(cell)

    return overlap


def mend(cell):
    shim.set_syncs(cell, shim.WORK)
    for server in cell:
        server.send(signal.SIGCONT) if server.is_running() else server.start()


def tangles(run, has_power=False):
    """Pauses, cuts, kills, slow or hung syncs and one bad disk, eight at a time."""
    start(run, has_power)
    with counting(run, run.cluster.servers, "huddle_server_reads_vouched_total"):
        with beside(run, *[glance] * 8, *[scribble] * 3):
            run.inflict_all([tangle(has_power)])


def power_tangles(run):
    """The same with power cuts."""
    tangles(run, has_power=True)


def leaderless_reads(run):
    """A leader saves writes with one follower, and is lost. That follower may forget them. The third never had them."""
    start(run)

    def lose_leader(cluster, rng):
        leader, *followers = cell = faults.any_cell(cluster, rng)
        helper, laggard = rng.sample(followers, 2)
        helper.back_up()
        how = rng.choice(["killed", "paused", "cut off"])
        with cuts.losing(*apart(laggard, rng.choice([[leader], [leader, helper]]))):
            time.sleep(rng.choice([0, 0.1, 0.9, 1.5]))
            if how != "cut off":
                leader.send(signal.SIGKILL if how == "killed" else signal.SIGSTOP)
        with cuts.losing(*apart(leader, followers)):
            if (dice := rng.random()) < 0.4:
                spoil(helper, rng)
            elif dice < 0.6:
                faults.restart([rng.choice(followers)], 0)
            time.sleep(2.5)
        mend(cell)

    with counting(run, run.cluster.servers, "huddle_server_reads_vouched_total", at_least=1):
        with beside(run, *[glance] * 8, *[scribble] * 3):
            run.inflict_all([lose_leader])


def two_disks(run):
    """One disk is slow or hung as all power fails. Then any one disk is lost: each saved write must be on another."""
    start(run, has_power=True)

    def hurry(client, gateway, _rng):
        client.call(gateway(), "SET", f"once:{client.name}:{client.serial}", client.fresh(40))
        time.sleep(0.01)

    def cut_and_lose(cluster, rng):
        cell, how = faults.any_cell(cluster, rng), rng.choice([shim.WORK, shim.HANG, shim.HANG, shim.SLOW])
        lame, lost, _ = rng.sample(cell, 3)
        shim.set_syncs([lame], how)
        time.sleep(rng.choice([0.05, 0.3, 1, 2]))
        cut_power(cell, LAZIER, lambda: (shim.set_syncs(cell, shim.WORK), lost.wipe()))

    with beside(run, *[glance] * 3, scribble, *[hurry] * 4):
        run.inflict_all([cut_and_lose])


ALL = [tangles, power_tangles, leaderless_reads, two_disks]
