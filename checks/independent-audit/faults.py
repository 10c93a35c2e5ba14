"""Faults within what Huddle promises to survive. Each mends what it broke before it returns."""

import os
import signal
import subprocess
import time
from pathlib import Path


def any_cell(cluster, rng):
    return rng.choice(list(cluster.cells().values()))


def any_server(cluster, rng):
    """Half of the time, a leader."""
    return any_cell(cluster, rng)[rng.choice([0, 0, 1, 2])]


def stop_all(processes):
    for process in processes:
        process.send(signal.SIGKILL)
    for process in processes:
        process.stop()


def restart(processes, seconds, meanwhile=lambda: None):
    stop_all(processes)
    meanwhile()
    time.sleep(seconds)
    for process in processes:
        process.start()


def pause(processes, seconds):
    for process in processes:
        process.send(signal.SIGSTOP)
    time.sleep(seconds)
    for process in processes:
        process.send(signal.SIGCONT)


def kill_leader(cluster, rng):
    restart(any_cell(cluster, rng)[:1], 3.5)


def kill_follower(cluster, rng):
    restart(any_cell(cluster, rng)[1:2], 3.5)


def pause_leader(cluster, rng):
    pause(any_cell(cluster, rng)[:1], 3.5)


def pause_follower(cluster, rng):
    pause(any_cell(cluster, rng)[1:2], 3.5)


def stutter(cluster, rng):
    """Pauses of about one lease, in quick succession."""
    cell = any_cell(cluster, rng)
    for _ in range(6):
        pause([rng.choice(cell + cluster.gateways[:2])], rng.uniform(0.3, 1))


def terminate_leader(cluster, rng):
    server = any_cell(cluster, rng)[0]
    server.stop(signal.SIGTERM)
    server.start()


def wipe(cluster, rng):
    server = any_server(cluster, rng)
    restart([server], 0, server.wipe)


def roll_back(cluster, rng, server=None):
    server = server or any_server(cluster, rng)
    server.back_up()
    time.sleep(2)
    restart([server], 0, server.roll_back)


def forget_beside_a_laggard(cluster, rng):
    """Writes reach only two servers. One forgets them, and meets the third while the other sleeps."""
    keeper, forgetter, laggard = rng.sample(any_cell(cluster, rng), 3)
    forgetter.back_up()
    laggard.send(signal.SIGSTOP)
    time.sleep(2.5)
    keeper.send(signal.SIGSTOP)
    restart([forgetter], 0, rng.choice([forgetter.roll_back, forgetter.roll_back, forgetter.wipe]))
    laggard.send(signal.SIGCONT)
    time.sleep(3.5)
    keeper.send(signal.SIGCONT)


def corrupt(cluster, rng):
    server = any_server(cluster, rng)
    restart([server], 0, lambda: server.flip_bits(rng))


def cut_logs(cluster, rng):
    server = any_server(cluster, rng)
    restart([server], 0, lambda: server.cut_logs(rng))


def kill_two(cluster, rng):
    restart(rng.sample(any_cell(cluster, rng), 2), 3.5)


def kill_cell_and_roll_one_back(cluster, rng):
    cell = any_cell(cluster, rng)
    cell[0].back_up()
    time.sleep(1.5)
    restart(cell, 0.5, cell[0].roll_back)


def kill_everything(cluster, _rng):
    restart(cluster.servers, 0.5)


def kill_every_process(cluster, _rng):
    restart(cluster.servers + cluster.gateways, 0)


def kill_gateway(cluster, rng):
    restart([rng.choice(cluster.gateways[:2])], 1)


def pause_gateway(cluster, rng):
    pause([rng.choice(cluster.gateways[:2])], 2)


def kill_coordinators(cluster, _rng):
    restart(cluster.coordinators(), 3.5)


def wipe_coordinator(cluster, rng):
    server = rng.choice(cluster.coordinators())
    restart([server], 0, server.wipe)


def roll_back_coordinator(cluster, rng):
    roll_back(cluster, rng, rng.choice(cluster.coordinators()))


def damage_one_file(how):
    """`how(path, old_path)` changes one file or folder of a stopped server, which has an older copy beside it."""

    def fault(cluster, rng):
        server = any_server(cluster, rng)
        server.back_up()
        time.sleep(1.5)
        server.stop()
        paths = sorted(path for path in Path(server.dir).rglob("*") if not path.name.lower().endswith("lock"))
        path = rng.choice(paths)
        print(f"{how.__name__} {path} at {time.time()}", flush=True)
        server.damages += 1
        how(path, Path(server.dir + ".old") / path.relative_to(server.dir))
        server.start()

    fault.__name__ = how.__name__
    return fault


@damage_one_file
def lose_file(path, _old_path):
    subprocess.run(["rm", "-r", path], check=True)


@damage_one_file
def empty_file(path, _old_path):
    subprocess.run(["find", path, "-type", "f", "-exec", "truncate", "-s", "0", "{}", "+"], check=True)


@damage_one_file
def halve_file(path, _old_path):
    if path.is_file():
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2)


@damage_one_file
def zero_part_of_file(path, _old_path):
    if path.is_file():
        written = len(path.read_bytes().rstrip(b"\0"))
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(min(4096, written - written // 2)), written // 2)


@damage_one_file
def roll_back_file(path, old_path):
    if old_path.exists():
        subprocess.run(["rm", "-r", path], check=True)
        old_path.rename(path)


def kill_while_starting(cluster, rng):
    """An emptied or damaged server is killed several times as it starts and catches up."""
    server = any_server(cluster, rng)
    restart([server], 0, rng.choice([server.wipe, lambda: server.flip_bits(rng)]))
    for _ in range(6):
        time.sleep(rng.choice([0.005, 0.02, 0.05, 0.3, 1]) * rng.uniform(0.5, 1.5))
        restart([server], 0)


def live_flips(run):
    def flip_while_running(cluster, rng):
        server = any_server(cluster, rng)
        server.send(signal.SIGSTOP)
        time.sleep(0.05)
        server.flip_bits(rng)
        server.send(signal.SIGCONT)
        time.sleep(4)
        run.expect("damage makes a server restart by itself", server.is_running(), f"{server.name} died")
        restart([server], 0)  # finds what is left, so that only one disk is ever bad

    return flip_while_running


ALL = [
    kill_leader, kill_follower, pause_leader, pause_follower, stutter, terminate_leader, wipe,
    roll_back, forget_beside_a_laggard, corrupt, cut_logs, kill_two, kill_cell_and_roll_one_back,
    kill_everything, kill_gateway, pause_gateway, kill_coordinators, wipe_coordinator,
    roll_back_coordinator,
]  # fmt: skip
