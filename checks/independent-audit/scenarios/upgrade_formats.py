"""Scenarios that look for anything of 0.4's that reaches a process or a folder of 0.3 during an upgrade.

A process of 0.3 logs a message that it can't decode, but only at the level `debug`. A control shows that it does.
"""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cuts
import faults
from beside import beside, write_all
from catalogue import Catalogue
from cluster import wait_for
from expectations import READ_LIMIT, copies_in_use, counting, is_failure, make_certificates
from noise import noise, pin
from record import Client, lines_of
from scenarios.loud import MIRRORS, loudness, query
from scenarios.membership import drain_and_add, has_active
from scenarios.power import LAZIER, cut_power, give_disks
from scenarios.scripts import scripting
from scenarios.surges import BULK, HEAVY, streamer, surging
from scenarios.upgrades import expect_format, gateways_of_0_3, install
from structures import Session, is_error

UNDECODED, JUNK = "malformed", b"\3\0\0\0~~~"  # a frame of three bytes, of a kind that no release has
HIDDEN_PORT = 9100


def complaints(run):
    lines = [(log.name, line) for log in run.folder.glob("cluster/logs/*") for line in log.read_text().splitlines()]
    return [f"{name}: {line}" for name, line in sorted(lines) if UNDECODED in line.lower()]


def control(run):
    """Stands in front of a cell's ports, and sends junk both ways after each greeting."""
    cluster = run.cluster
    cell = cluster.cells()[0]
    addresses = [address for server in cell for address in (server.address, server.peer_address)]
    ports = {address: f"127.0.0.1:{HIDDEN_PORT + n}" for n, address in enumerate(addresses)}

    def place(address):
        return address.split(":")[0], int(address.split(":")[1])

    def impersonate(own, real):
        with socket.create_server(place(own)) as listener:
            listener.settimeout(0.2)
            end = time.monotonic() + 6
            while time.monotonic() < end:
                with contextlib.suppress(OSError), listener.accept()[0] as caller:
                    server = socket.create_connection(place(real), 1)
                    server.sendall(caller.recv(999) + JUNK)
                    caller.sendall(server.recv(999) + JUNK)
                    time.sleep(0.05)

    def asker(client, _gateway, rng):
        client.call(cluster.gateways[1].address, "MGET", *[f"absent:{rng.randrange(99)}" for _ in range(9)])

    def explainer(client, _gateway, rng):
        client.call(cluster.gateways[1].address, "HUDDLE.EXPLAIN", f"absent:{rng.randrange(99)}")

    faults.stop_all(cell)
    for server in cell:
        command, server.command = server.command, [ports.get(word, word) for word in server.command]
        server.start("--advertise", server.address, "--peer-advertise", server.peer_address)
        server.command = command
    with beside(run, asker, explainer), ThreadPoolExecutor(len(ports)) as pool:
        list(pool.map(impersonate, ports, ports.values()))
    run.inflict(lambda *_: faults.restart(cell, 0))
    for who, port in ("server", "data port"), ("server", "peer port"), ("gateway", "=Data"), ("gateway", "=Peer"):
        is_logged = any(line.startswith(who) and port in line for line in complaints(run))
        run.expect("the control is noticed", is_logged, f"not by a {who}, on {port}")
    return complaints(run)


@contextlib.contextmanager
def old_cluster(run, *arguments):
    """Servers and gateways of 0.3, but for the first gateway, which wants mirrors. Yields the old format's number."""
    os.environ["HUDDLE_LOG_LEVEL"] = "debug"
    arguments = "--servers", 13, "--read-limit", READ_LIMIT, "--server-arg=--replace-after=0", *arguments
    run.start(*arguments, program=run.options.previous, threads=1)
    known = [] if "--certs" in arguments else control(run)
    for gateway in run.cluster.gateways:
        gateway.command[gateway.command.index("--threads") + 1] = "2"
    run.cluster.gateways[0].command += ["--mirrors=on", "--copies", "0"]
    run.cluster.gateways[0].command[0] = str(run.options.program)
    run.inflict(lambda cluster, _: faults.restart(cluster.gateways, 0))
    catalogue = Catalogue(run, 600)
    catalogue.scatter(range(4))
    run.start_load("--clients", "2", "--pipeliners", "1", "--write-once", "0.05", census=False)
    try:
        yield run.cluster.status()["format_version"]
    finally:
        run.verdicts["no process gets a message that it can't decode"] = [x for x in complaints(run) if x not in known]
    catalogue.expect("an upgrade loses nothing")


@contextlib.contextmanager
def new_commands_refused(run):
    """Each is tried on a key of its own, which must still be absent afterwards."""
    keys, address = [], run.cluster.gateways[0].address

    def knocker(session, _gateway, rng):
        key = f"early:{session.token()}"
        commands = rng.choice([
            [["SADD", key, "a"]],
            [["EVAL", "return redis.call('set', KEYS[1], 'a')", 1, key]],
            [["WATCH", key], ["MULTI"], ["SET", key, "a"], ["EXEC"]],
            [["MULTI"], ["SET", key, "a"], ["DEL", key], ["SADD", key, "a"], ["EXEC"]],
            [["MULTI"], ["HSET", key, "a", "a"], ["SCARD", key], ["EXEC"]],
            [["HUDDLE.ADMIN", "BUDGET", "AUTO"]],
        ])  # fmt: skip
        replies = session.send(address, 0, commands)
        run.expect("new commands are refused until the last server is upgraded", is_error(replies[-1]), str(replies))
        run.count("new commands refused for the upgrade", "every server" in str(replies))
        keys.append(key)
        time.sleep(0.05)

    with beside(run, knocker, client_type=Session):
        yield
    found = Session(run.record, "auditor").insist(run.any_gateway, 0, [["EXISTS", key] for key in keys])
    run.verdicts["a refused new command changes nothing"] = [key for key, count in zip(keys, found) if count]
    run.expect("new commands were really tried", run.counts["new commands refused for the upgrade"] >= 100, "too few")


def listing(server):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in server.files()}


def finish_upgrade(run, old, last):
    install(run, last, run.options.program)
    expect_format(run, old, is_raised=True)
    is_taken = wait_for(
        lambda: Session(run.record, "late").send(run.cluster.gateways[0].address, 0, [["SCARD", "s"]]) == [0], 30
    )
    run.expect("new commands work once the format is raised", is_taken, "SCARD is refused")


def disturb(run, server):
    def disturbance(_cluster, rng):
        if (dice := rng.random()) < 0.3:
            faults.pause([server], 1.5)
        else:
            faults.restart([server], 1, server.wipe if dice < 0.7 else lambda: None)

    run.inflict(disturbance)


def upgrade_waits(run):
    """All but a spare go to 0.4, back to 0.3, and to 0.4 again. 70 new routers want relays and mirrors throughout."""
    new, previous = run.options.program, run.options.previous
    with old_cluster(run) as old, copies_in_use(run), loudness(run, "--rate", 1000, is_scripted=False):
        cells, gateways = list(run.cluster.cells().values()), run.cluster.gateways
        seated = run.rng.sample(sum(cells, []), 12)
        [spare] = set(run.cluster.servers) - set(seated)
        with noise(
            run, [query(run.rng) for _ in range(2000)], gateways[:1], "--direct", "--clients", 70, "--rate", 700
        ):
            with new_commands_refused(run):
                for server in seated:  # tables are copied from each release to the other
                    install(run, server, new)
                    disturb(run, run.rng.choice(next(cell for cell in cells if server in cell)))
                time.sleep(10)
                for server in seated:
                    install(run, server, previous, signal.SIGKILL)
                time.sleep(4)
                calm_from = time.monotonic()
                for server in seated:
                    install(run, server, new)
                expect_format(run, old, is_raised=False)
            finish_upgrade(run, old, spare)
            with counting(run, gateways[:1], MIRRORS, at_least=100), scripting(run, gateways_of_0_3(run, old)):
                time.sleep(20)
                calm_until = time.monotonic() - 3
                for _ in range(4):
                    disturb(run, faults.any_server(run.cluster, run.rng))
        server = seated[0]
        server.stop(signal.SIGTERM)
        before, result = (
            listing(server),
            subprocess.run(["timeout", "20", previous, *server.command[1:]], capture_output=True, check=False),
        )
        run.expect(
            "0.3 refuses an upgraded folder, and leaves it",
            result.returncode == 1 and listing(server) == before,
            str(result),
        )
        run.inflict(lambda *_: server.start())
        for gateway in gateways[1:]:
            install(run, gateway, new)
        run.inflict(faults.kill_everything)
    run.stop_load()
    failures = [line for line in lines_of(run.record) if is_failure(line) and calm_from < line["start"] < calm_until]
    run.verdicts["an upgrade fails no request"] = [str(line)[-400:] for line in failures]


def upgrade_in_a_surge(run):
    """Under mutual TLS, while gateways of both releases are overloaded, and refuse reads."""
    with old_cluster(run, "--certs", make_certificates(run, "certificates")) as old:
        write_all(run, Client(run.record, "bulkloader"), BULK, 2000)
        write_all(run, Client(run.record, "heavyloader"), HEAVY, 70_000)
        pin(run.cluster.gateways[:2], [run.rng.randrange(64)])
        *servers, last = run.rng.sample(run.cluster.servers, 13)
        with counting(run, run.cluster.gateways[:1], "huddle_overloads_total", at_least=100):
            with beside(run, streamer, streamer), surging(run, writes=1):
                with new_commands_refused(run):
                    for server in servers:
                        install(run, server, run.options.program)
                        run.inflict(run.rng.choice([faults.kill_leader, cuts.isolate_leader, faults.roll_back]))
                finish_upgrade(run, old, last)
                time.sleep(5)
    run.stop_load()
    run.counts["recorded refusals for overload"] = sum("overloaded" in x.get("error", "") for x in lines_of(run.record))


def upgrade_half_done(run):
    """With both releases in every cell, seats are replaced, servers die, and cells are drained and added."""

    def replace(cluster, rng):
        """An upgrade may refuse it. It must work once the server is stopped, and its peers and the spare are upgraded."""
        server, cells = faults.any_server(cluster, rng), list(cluster.cells().values())
        order, peers = ["HUDDLE.ADMIN", "REPLACE", cluster.servers.index(server)], []
        if is_dead := rng.random() < 0.5:
            server.stop()
            time.sleep(8)  # long enough to be excluded
        answer = Client(run.record, "operator").call(cluster.gateways[0].address, *order)
        if "upgrade" in answer.get("error", ""):
            run.count("replacements refused for the upgrade")
            run.expect("only an upgrade refuses for an upgrade", cluster.status()["format_version"] == old, server.name)
            if is_dead:
                server.start()
            run.await_everyone("a refused replacement")
            seated, groups = sum(cells, []), [it for it in [*cells, cluster.coordinators()] if server in it]
            needed = [it for it in cluster.servers if it not in seated or any(it in group for group in groups)]
            peers = [it for it in needed if it is not server and it.command[0] == run.options.previous]
            for peer in peers:
                install(run, peer, run.options.program)
            server.stop()
            is_dead = True
        if "reply" not in answer:
            cluster.call(*order)
        time.sleep(4)
        if is_dead:
            server.start()
        run.await_everyone("a replacement")
        if server.command[0] != run.options.previous and cluster.status()["format_version"] == old:
            # It keeps its disk until the upgrade ends, and is no spare with it.
            faults.restart([server], 0, lambda: [shutil.rmtree(disk) for disk in Path(server.dir).glob("cell-*")])
        for peer in peers:  # so that the cells have both releases again
            install(run, peer, run.options.previous)

    def hosts(cell):
        return len(set(cell) & set(run.cluster.coordinators()))

    with old_cluster(run) as old:
        with new_commands_refused(run):
            for number, cell in run.cluster.cells().items():
                for server in run.rng.sample(cell, 1 + number % 2):
                    install(run, server, run.options.program)
            for _ in range(6):
                run.inflict(replace)
            drain_and_add(run, most_cells=4, may_drain=lambda cell: not hosts(cell))
            # The drain of a cell that hosts the coordinator may wait for the upgrade's end.
            number, _ = max(run.cluster.cells().items(), key=lambda pair: hosts(pair[1]))
            run.cluster.call("HUDDLE.ADMIN", "DRAIN", number)
            run.inflict(run.rng.choice(faults.ALL))
            *servers, last = [server for server in run.cluster.servers if server.command[0] == run.options.previous]
            for server in servers:
                install(run, server, run.options.program)
        finish_upgrade(run, old, last)
        is_drained = wait_for(lambda: has_active(run.cluster, 3), 120)
        run.expect("growing and draining finish", is_drained, f"not cell {number}, after the upgrade")
        run.inflict(replace)
        run.inflict(faults.kill_everything)


def upgrade_without_power(run):
    """Each server goes to 0.4 in a power cut, often of its whole cell. All power fails as the format is being raised."""

    def blackouts(cluster, rng):
        wait_for(lambda: cluster.status()["format_version"] > old, 30)
        for _ in range(3):
            cut_power(cluster.servers, LAZIER)
            time.sleep(rng.choice([0.1, 0.5, 1.5]))

    with old_cluster(run) as old:
        give_disks(run, LAZIER)
        *servers, last = run.rng.sample(run.cluster.servers, 13)
        with new_commands_refused(run):
            for server in servers:
                server.command[0] = str(run.options.program)
                cell = next((cell for cell in run.cluster.cells().values() if server in cell), [server])
                run.inflict(lambda _, rng: cut_power(rng.choice([cell, [server]]), LAZIER))
        last.command[0] = str(run.options.program)
        cut_power([last], LAZIER)
        run.inflict(blackouts)
        finish_upgrade(run, old, last)


ALL = [upgrade_waits, upgrade_without_power, upgrade_in_a_surge, upgrade_half_done]
