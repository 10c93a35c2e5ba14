"""Scenarios in which one set takes a third of all reads and writes, through many routers, and its cell is short of CPU.

Half of its keys are written by the noise, and aren't judged. Recorded clients write the rest, and read the whole set.
"""

import contextlib
import copy
import json
import time
from pathlib import Path

import cuts
import faults
from beside import beside, write_all
from expectations import counting, is_failure
from noise import noise, pin
from record import Client, GatewayError, lines_of, shorten
from scenarios.loud import BUNDLES, SET_BY_SCRIPT, disorder, expire, stutter_gateway
from trial import FIRST_GROUP

JUDGED, NOISY = ([f"{name}:{n}" for n in range(30)] for name in ("judged", "noisy"))
OTHER_SETS = [[f"other:{first}:{n}" for n in range(30)] for first in range(40)]
GATEWAYS, LIBRARY_CLIENTS, WRITERS, CALM_SECONDS = 10, 36, 6, 25


def add_gateways(run, total=GATEWAYS):
    for number in range(len(run.cluster.gateways), total):
        first, gateway = run.cluster.gateways[0], copy.copy(run.cluster.gateways[0])
        gateway.address, gateway.http = f"127.0.0.1:{9100 + number}", f"127.0.0.1:{9200 + number}"
        changes = {first.address: gateway.address, first.http: gateway.http}
        gateway.command = [changes.get(word, word) for word in first.command]
        gateway.command[gateway.command.index("--threads") + 1] = "1"
        gateway.name, gateway.group = f"gateway-{number}", FIRST_GROUP + 100 + number
        gateway.log = first.log.with_stem(gateway.name)
        gateway.start()
        run.cluster.gateways.append(gateway)
    run.await_everyone("more gateways were started")


def read_set(client, gateway):
    """Written down as a read of the judged keys alone. A read that fails claims nothing, and is only counted."""
    if not (connection := client.connect(gateway)):
        return
    line = {"start": time.monotonic(), "gateway": gateway, "command": ["MGET", *JUDGED]}
    try:
        line["reply"] = shorten(line["command"], connection.call(["MGET", *JUDGED, *NOISY])[: len(JUDGED)])
    except GatewayError:
        line["error"] = f"UNAVAILABLE {JUDGED[0]}"
    except OSError as error:
        line["broken"] = repr(client.connections.pop(gateway) and error)
    print(json.dumps(line | {"end": time.monotonic()}), file=client.log)


def seconds_waited(server):
    """By its main thread, ready to run. It tells a busy machine from a slow server."""
    return int(Path(f"/proc/{server.pid}/schedstat").read_text().split()[1]) / 1e9


def viewer(client, gateway, _rng):
    read_set(client, gateway())
    time.sleep(0.01)


def author_of(keys):
    """Also makes copies end by expiries and moves, which must not hold up the writes."""

    def author(client, gateway, rng):
        key, dice = rng.choice(keys), rng.random()
        if dice < 0.1:
            expire(client, gateway(), key)
        elif dice < 0.2:
            client.call(gateway(), "HUDDLE.MOVE", rng.randrange(4), key)
        client.call(gateway(), "SET", key, client.fresh(1000), **({"script": SET_BY_SCRIPT} if dice > 0.9 else {}))
        read_set(client, gateway())
        client.call(gateway(), "GET", key)
        time.sleep(rng.choice([0, 0.05, 0.2]))

    return author


def written_set(run, *arguments, library_clients=LIBRARY_CLIENTS, loads_leader=False):
    """With the default settings and 46 routers. No write fails for 25 s. Then the leader of the set's cell does."""
    run.start("--servers", 12, *arguments, threads=1)
    run.start_load("--clients", "0", "--think", "0.5", census=False)
    add_gateways(run)
    cluster, starter = run.cluster, Client(run.record, "starter")
    write_all(run, starter, JUDGED, 1000)
    cluster.call("MSET", *[word for key in sum(OTHER_SETS, NOISY) for word in (key, "v" * 1000)])
    cluster.call("HUDDLE.MOVE", 0, *JUDGED, *NOISY)
    first = run.rng.randrange(64)
    for number, server in enumerate(pinned := cluster.cells()[0]):
        pin([server], [first + number])
    trace = []
    for number in range(3000):
        trace.append(JUDGED + NOISY if number % 3 == 0 else run.rng.choice(OTHER_SETS))
        if number % 10 == 0:
            trace.append(["!set", run.rng.choice(NOISY if number % 3 == 0 else run.rng.choice(OTHER_SETS))])

    def on_its_cell(seat, how):
        def fault(cluster, _rng):
            owners = cluster.call("HUDDLE.LOCATE", *JUDGED)
            how([cluster.cells()[max(owners, key=owners.count)][seat]])

        fault.__name__ = f"{how.__name__}_seat_{seat}"
        return fault

    def kill(servers):
        faults.restart(servers, 2)

    def pause(servers):
        faults.pause(servers, run.rng.choice([0.3, 0.7, 2]))

    def isolate(servers):
        cuts.lose(cuts.cut(servers, cluster.servers), cuts.cut(cluster.servers, servers))

    def gauge(_client, _gateway, _rng):
        busiest = round(100 * max(cell["utilization"] or 0 for cell in cluster.status()["cells"]))
        run.counts["busiest cell, per cent"] = max(run.counts.get("busiest cell, per cent", 0), busiest)
        time.sleep(1)

    kinds = [on_its_cell(seat, how) for seat in (0, 0, 1) for how in (kill, pause, isolate)]
    authors = [author_of(JUDGED[n::WRITERS]) for n in range(WRITERS)]
    keepers = cluster.gateways[:2] + cluster.gateways[3:]
    run.keep_bundled([JUDGED + NOISY])
    with counting(run, keepers, BUNDLES, at_least=100), noise(run, trace, keepers, "--clients", 9, "--rate", 3000):
        with noise(run, trace, keepers[:1], "--direct", "--clients", library_clients, "--rate", 20_000):
            burden = noise(run, [NOISY], keepers[:1], "--direct", "--clients", 6, "--reads", "leader")
            with burden if loads_leader else contextlib.nullcontext(), beside(run, *authors, *[viewer] * 4, gauge):
                before = [seconds_waited(server) for server in pinned]
                time.sleep(CALM_SECONDS + 3)
                waited = max(seconds_waited(server) - then for server, then in zip(pinned, before))
                run.counts["per cent of the calm that a server waited for its core"] = round(
                    100 * waited / (CALM_SECONDS + 3)
                )
                calm_until = time.monotonic() - 3
                run.inflict_all([*kinds, stutter_gateway, cuts.isolate_gateway, disorder])
    run.stop_load()
    writes = [line for line in lines_of(run.record) if line["command"][0] == "SET" and line["start"] < calm_until]
    waits = sorted(round(1000 * (line["end"] - line["start"])) for line in writes)
    run.counts |= {"median write without a fault, ms": waits[len(waits) // 2], "longest such write, ms": waits[-1]}
    run.verdicts["no write to a loud set starves"] = [str(line) for line in writes if is_failure(line)]


def written_set_limited(run):
    """The same under a fixed read limit, so that the set is copied however busy the machine is, and with bundles."""
    written_set(run, "--read-limit", 3000, library_clients=70)


def written_set_busy(run):
    """The same while six more clients keep the leader fully busy, so that it revokes copies in batches."""
    written_set(run, "--read-limit", 3000, loads_leader=True)


ALL = [written_set, written_set_limited, written_set_busy]
