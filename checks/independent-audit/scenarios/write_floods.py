"""A scenario in which writes pile up in a gateway. It refuses none for overload, so they fail only at their deadline."""

import contextlib
import signal
import threading
import time

import faults
import shim
from beside import beside
from expectations import check_pipelines, counting
from record import Connection, keys_by_word
from scenarios.scripts import scripting
from structures import Session, is_error

DATABASE, FLOODERS = 3, 8


def flood_of(run, is_flooding, batches):
    """Each write is of new keys, so at the end each key must be there if it wasn't named, and absent if it was refused."""

    def flood(session, _gateway, rng):
        if not is_flooding.wait(0.1):
            return
        name, (count, size) = session.token(), rng.choice([(3000, 1), (300, 1), (12, 100_000), (1, 100_000)])
        keys = [f"{name}{n}" for n in range(count)]
        if (way := rng.choice(["MSET", "MULTI"])) == "MSET":
            commands = [["MSET", *[word for key in keys for word in (key, "v" * size)]]]
        else:
            commands = [["MULTI"], *[["APPEND", key, "v" * size] for key in keys], ["EXEC"]]
        reply = session.send(run.cluster.gateways[0].address, DATABASE, commands)[-1]
        error = reply["error"] if is_error(reply) else ""
        batches.append((name, count, size, error))
        run.count(
            f"{way} floods: {error.split()[0] if error else 'written'} {error.partition(' (')[2].rstrip(')')[:40]}"
        )
        time.sleep(0.5)

    return flood


@contextlib.contextmanager
def crowding(run):
    """Deletes of absent keys: together, more than a router lets be in flight."""
    connections = []
    for count in [4000] * 70 + [500] * 10:
        connections.append(Connection(run.cluster.gateways[0].address))
        connections[-1].send_all([["DEL", *[f"{len(connections)}.{n}" for n in range(count)]]])
    yield


def judge_floods(run, batches):
    session, promise = (
        Session(run.record, "auditor"),
        "a refused write isn't applied, and an unnamed key is written once",
    )
    for name, count, size, error in batches:
        keys = [f"{name}{n}" for n in range(count)]
        named = keys_by_word(error, keys)
        keys = keys if count < 400 else run.rng.sample(keys, 400)
        lengths = session.insist(run.any_gateway, DATABASE, [["STRLEN", key] for key in keys])
        is_broken, is_aborted = error == "BROKEN", named is None or error and not any(named.values())
        refused = set(keys if is_aborted else named.get("UNAVAILABLE", []) + named.get("FULL", []))
        unknown = set(keys if is_broken else [] if is_aborted else named.get("UNKNOWN", []))
        wrong = [
            key
            for key, found in zip(keys, lengths)
            if found not in ((0, size) if key in unknown else (0,) if key in refused else (size,))
        ]
        run.expect(promise, not wrong, f"{wrong[:5]} after {error[:60]} ... {error[-60:]}")
        run.count("refused keys found absent", len((refused - unknown) & set(keys)) - len(wrong))


def write_floods(run):
    """Writes pile up in a gateway behind hung disks, paused servers or dead ones, beside scripts."""
    run.start("--servers", 6, "--server-arg=--replace-after=0", threads=1)
    gateway, is_flooding, batches = run.cluster.gateways[0], threading.Event(), []
    gateway.command[gateway.command.index("--threads") + 1] = "1"
    shim.install(run)
    run.start_load("--clients", "2", "--cells", "2", "--pipeliners", "1", census=False)

    def flood():
        with crowding(run):
            is_flooding.set()
            time.sleep(4)
            is_flooding.clear()

    def hung_disks(cluster, _rng):
        shim.set_syncs(cluster.servers, shim.HANG)
        flood()
        shim.set_syncs(cluster.servers, shim.WORK)

    def paused_servers(cluster, _rng):
        for server in cluster.servers:
            server.send(signal.SIGSTOP)
        flood()
        for server in cluster.servers:
            server.send(signal.SIGCONT)

    def dead_servers(cluster, rng):
        faults.restart(rng.sample(faults.any_cell(cluster, rng), 2), 0, flood)

    def no_fault(_cluster, _rng):
        flood()

    with counting(run, [gateway], "huddle_overloads_total"), scripting(run):
        with beside(run, *[flood_of(run, is_flooding, batches)] * FLOODERS, client_type=Session):
            run.inflict_all([hung_disks, paused_servers, dead_servers, no_fault])
    time.sleep(5)
    judge_floods(run, batches)
    run.expect("writes were really refused", run.counts["refused keys found absent"], "none was")
    check_pipelines(run)


ALL = [write_floods]
