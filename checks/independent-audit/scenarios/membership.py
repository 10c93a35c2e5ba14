"""Scenarios in which cells are added and drained, and servers are replaced."""

import itertools
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import cuts
import faults
from cluster import wait_for
from expectations import READ_LIMIT, copies_in_use
from record import Client


def has_active(cluster, count):
    return [cell["stage"] for cell in cluster.status()["cells"] if cell["servers"]] == ["active"] * count


def drain_and_add(run, most_cells, may_drain=lambda servers: True):
    cluster, end = run.cluster, time.monotonic() + run.options.seconds
    while time.monotonic() < end:
        drain = ["DRAIN", run.rng.choice([number for number, cell in cluster.cells().items() if may_drain(cell)])]
        for order, cells in (drain, most_cells - 1), (["ADD-CELL"], most_cells):
            cluster.call("HUDDLE.ADMIN", *order)
            for fault in run.rng.sample(faults.ALL, 2):
                run.inflict(fault)
            done = wait_for(lambda: has_active(cluster, cells), 120)
            run.expect("growing and draining finish", done, f"{order}: {cluster.status()['cells']}")
            run.counts[order[0]] = run.counts.get(order[0], 0) + done
            if not done:
                return


def growth(run):
    """Cells are added and drained, with faults in the middle of each change."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    run.start_load("--write-once", "0.02", "--cells", "8")
    drain_and_add(run, most_cells=4)


def growth_with_copies(run):
    """As `growth`, but between five cells and six."""
    run.start("--servers", 18, "--read-limit", READ_LIMIT, "--server-arg=--replace-after=0")
    run.start_load("--write-once", "0.02", "--cells", "10")
    with copies_in_use(run):
        drain_and_add(run, most_cells=6)


def replacement(run):
    """Spares take the seats of frozen or dead servers, which then return with their old disks."""
    run.start("--servers", 14, "--server-arg=--replace-after=3")
    run.start_load()

    def outstay(cluster, rng):
        server = faults.any_server(cluster, rng)
        how = rng.choice([signal.SIGSTOP, signal.SIGKILL])
        server.send(how)
        unseated = wait_for(lambda: all(server not in cell for cell in cluster.cells().values()), 60)
        run.expect("a spare takes a silent server's seat", unseated, server.name)
        time.sleep(rng.choice([0, 2]))
        if how == signal.SIGSTOP:
            server.send(signal.SIGCONT)
        else:
            server.start()

    run.inflict_all([outstay, outstay, faults.kill_leader, faults.stutter])


def drains(run):
    """Drains are begun and cancelled around faults and partitions, until a single cell has everything."""
    run.start("--servers", 15, "--server-arg=--replace-after=0")
    run.start_load("--clients", "4", "--write-once", "0.02", "--cells", "6")
    cluster, rng, operator = run.cluster, run.rng, Client(run.record, "operator")

    def order(*words):
        line = operator.call(run.any_gateway(), "HUDDLE.ADMIN", *words)
        run.count(f"{words[0]} {'obeyed' if 'reply' in line else 'not obeyed'}")

    def stages():
        return [cell["stage"] for cell in cluster.status()["cells"] if cell["servers"]]

    def settle():
        run.expect("drains end", wait_for(lambda: set(stages()) == {"active"}, 120), str(cluster.status()["cells"]))

    end = time.monotonic() + run.options.seconds
    while time.monotonic() < end:
        numbers = rng.sample(list(cluster.cells()), rng.choice([1, 2]))
        fault = threading.Thread(target=rng.choice(faults.ALL + cuts.ALL), args=(cluster, rng))
        fault.start()
        for number in numbers * 2:
            time.sleep(rng.uniform(0, 0.5))
            order("DRAIN", number)
            time.sleep(rng.choice([0, 0.1, 0.4, 1]))
            if rng.random() < 0.8:
                order("CANCEL-DRAIN", number)
        fault.join()
        run.inflict(lambda *_: None)
        settle()
        for _ in range(5 - len(stages())):
            cluster.call("HUDDLE.ADMIN", "ADD-CELL")
        settle()
    hosts = set(cluster.coordinators())
    for number, _ in sorted(cluster.cells().items(), key=lambda pair: len(hosts & set(pair[1])))[1:]:
        cluster.call("HUDDLE.ADMIN", "DRAIN", number)
    settle()
    [last] = cluster.cells().values()
    spares = [server for server in cluster.servers if server not in last]
    run.expect(
        "drained servers host nothing", set(cluster.coordinators()) == set(last), str(cluster.status()["coordinator"])
    )
    faults.stop_all(spares)
    faults.restart(last + cluster.gateways, 0)
    serves = wait_for(lambda: all(process.is_ready() for process in last + cluster.gateways), 60)
    run.expect("drained servers can be switched off", serves, "the last cell isn't ready")


def replace_orders(run):
    """`REPLACE` is given for running and dead servers, with a fault just after; and is refused beside a dead peer."""
    run.start("--servers", 11, "--server-arg=--replace-after=0")
    run.start_load("--clients", "4", "--cells", "3")
    operator = Client(run.record, "operator")

    def order(server):
        return operator.call(run.any_gateway(), "HUDDLE.ADMIN", "REPLACE", run.cluster.servers.index(server))

    def replace(cluster, rng):
        server, is_dead = rng.choice([faults.any_server(cluster, rng), *cluster.coordinators()[:1]]), rng.random() < 0.5
        if is_dead:
            server.stop()
        run.count("replacements obeyed", "reply" in order(server))
        time.sleep(rng.choice([0, 0.2, 1]))
        others = [other for other in cluster.servers if other is not server]
        rng.choice([faults.restart, faults.pause])(rng.sample(others, rng.choice([1, 3, 10])), 1)
        if is_dead:
            server.start()
        time.sleep(2)

    def replace_beside_a_dead_peer(cluster, rng):
        server, peer = rng.sample(faults.any_cell(cluster, rng), 2)
        peer.stop()
        time.sleep(rng.choice([0, 0.3, 2]))
        line = order(server)
        run.expect("REPLACE is refused while a peer is down", "reply" not in line, str(line))
        peer.start()

    def twin(cluster, rng):
        """A second machine, with a copy of a running server's folder and its id."""
        server = faults.any_server(cluster, rng)
        server.back_up()
        changes = {
            "--dir": server.dir + ".old",
            "--listen": "127.0.0.1:18900",
            "--peer-listen": "127.0.0.1:18901",
            "--http": "127.0.0.1:18902",
        }
        command = [changes.get(before, word) for before, word in zip(["", *server.command], server.command)]
        second = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        time.sleep(5)
        run.expect("a second machine with one id is ignored", server.is_ready(), server.name)
        second.kill()
        second.wait()

    run.inflict_all([replace, replace, replace, replace_beside_a_dead_peer, twin])


def new_addresses(run):
    """Each server in turn moves to new ports, as the guide allows. Some arrive empty, or with a peer's cell folder."""
    run.start("--servers", 9, "--server-arg=--replace-after=0")
    run.start_load("--clients", "4", "--cells", "3")
    ports = itertools.count(18100)

    def relocate(server):
        def fault(cluster, rng):
            [peer, *_] = next(
                [other for other in cell if other is not server] for cell in cluster.cells().values() if server in cell
            )
            peer.back_up()
            server.stop()
            server.address, server.peer_address = (f"127.0.0.1:{next(ports)}" for _ in range(2))
            for option, address in ("--listen", server.address), ("--peer-listen", server.peer_address):
                server.command[server.command.index(option) + 1] = address
            if (dice := rng.random()) < 0.3:
                server.wipe()
            elif dice < 0.7:
                for part in Path(peer.dir + ".old").glob("cell-*"):
                    shutil.rmtree(Path(server.dir) / part.name)
                    shutil.move(part, server.dir)
            print(f"{server.name} moves, with dice {dice:.2f}", flush=True)
            server.start()

        return fault

    for server in run.cluster.servers[1:]:  # the first stays, since gateways that start need one of their seeds
        run.inflict(relocate(server))
    for fault in faults.kill_everything, faults.kill_gateway, faults.wipe_coordinator:
        run.inflict(fault)


ALL = [new_addresses, drains, replace_orders, growth, growth_with_copies, replacement]
