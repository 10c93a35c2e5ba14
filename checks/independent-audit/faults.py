"""Faults within what Huddle promises to survive. Each mends what it broke before it returns."""

import signal
import time


def any_cell(cluster, rng):
    return rng.choice(list(cluster.cells().values()))


def any_server(cluster, rng):
    """Half of the time, a leader."""
    return any_cell(cluster, rng)[rng.choice([0, 0, 1, 2])]


def restart(processes, seconds, meanwhile=lambda: None):
    for process in processes:
        process.send(signal.SIGKILL)
    for process in processes:
        process.stop()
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


ALL = [
    kill_leader, kill_follower, pause_leader, pause_follower, stutter, terminate_leader, wipe,
    roll_back, forget_beside_a_laggard, corrupt, cut_logs, kill_two, kill_cell_and_roll_one_back,
    kill_everything, kill_gateway, pause_gateway, kill_coordinators, wipe_coordinator,
    roll_back_coordinator,
]  # fmt: skip
