"""Scenarios in which clients go on sending, however late their replies are."""

import contextlib
import threading
import time

import faults
from beside import beside, write_all
from expectations import check_pipelines, counting, is_failure
from noise import noise, pin
from record import Client, Connection, lines_of
from scenarios.scripts import scripting

BULK = [f"bulk:{n}" for n in range(1500)]
HEAVY = [f"heavy:{n}" for n in range(100)]  # too large to be copied
IS_SURGING = threading.Event()
WRITTEN = [f"surged:{n}" for n in range(1500)]


def trickle(client, address, commands, gap_seconds):
    """Sends one command after another, without waiting for replies, as the noise does."""
    if connection := client.connect(address):

        def send_all(commands):
            for command in commands:
                Connection.send_all(connection, [command])
                time.sleep(gap_seconds)

        connection.send_all = send_all
        client.pipeline(address, commands)


def light_streamer(client, gateway, rng):
    """Sends for 1.5 s, between surges too. It has few keys of its own, so their order is often at stake."""
    address, own = gateway(), [f"piped:{client.name}:{n}" for n in range(6)]
    commands = []
    for key in rng.sample(WRITTEN, 30):
        commands += [["MGET", *rng.sample(BULK, 8)], ["SET", key, client.fresh(200)], ["GET", key]]
        commands += [["SET", rng.choice(own), client.fresh(40)], ["MGET", *rng.sample(own, 2)]]
    trickle(client, address, commands, 0.01)


def streamer(client, gateway, rng):
    """Sends for about 2 s, in a surge, and so much that it is refused. Reads and writes alternate, also of one key."""
    if not IS_SURGING.wait(0.1):
        return
    address, own = gateway(), [f"piped:{client.name}:{n}" for n in range(90)]
    commands = []
    for key in rng.sample(WRITTEN, 90):
        commands += [["MGET", *rng.sample(HEAVY, 12)], ["SET", key, client.fresh(200)], ["GET", key]]
        commands += [["MGET", *rng.sample(BULK, 60)] for _ in range(3)]
        commands += [["SET", rng.choice(own), client.fresh(40)], ["MGET", *rng.sample(own, 2)]]
    trickle(client, address, commands, 0.002)


STREAMERS = [streamer] * 3 + [light_streamer] * 4


def terms(run):
    return [server.metric("huddle_server_term") for server in run.cluster.servers]


def start(run, servers_share_a_core):
    run.start("--servers", 12, "--server-arg=--replace-after=0", threads=1)
    for gateway in run.cluster.gateways:
        gateway.command[gateway.command.index("--threads") + 1] = "2"
    run.inflict(lambda cluster, _: faults.restart(cluster.gateways, 0))
    run.start_load("--clients", "2", "--write-once", "0.02", census=False)
    write_all(run, Client(run.record, "bulkloader"), BULK, 2000)
    write_all(run, Client(run.record, "heavyloader"), HEAVY, 70_000)
    pin(run.cluster.servers if servers_share_a_core else run.cluster.gateways, [run.rng.randrange(64)])


@contextlib.contextmanager
def surging(run, writes=0):
    queries = [run.rng.sample(BULK, 60) for _ in range(3000)]
    queries = [line for keys in queries for line in [keys] + [["!set", f"junk:{key}"] for key in keys[:writes]]]
    with noise(run, queries, run.cluster.gateways[:2], "--rate", 20_000, "--clients", 12):
        IS_SURGING.set()
        yield
        IS_SURGING.clear()


def surges(run, servers_share_a_core=True, writes=0):
    """Three surges far beyond capacity, with no fault. Only reads are refused, nobody is elected, and all recovers."""
    start(run, servers_share_a_core)
    before, calm = terms(run), []
    with counting(run, run.cluster.gateways, "huddle_overloads_total", at_least=100), beside(run, *STREAMERS):
        for _ in range(3):
            with surging(run, writes):
                time.sleep(max(8, run.options.seconds / 5))
            time.sleep(3)  # a deadline
            calm.append((time.monotonic(), time.monotonic() + 5))
            time.sleep(8)
            run.count("faults")
    run.expect("overload elects nobody", terms(run) == before, f"from {before} to {terms(run)}")
    check_pipelines(run)
    failures = [line for line in lines_of(run.record) if is_failure(line)]
    late = [line for line in failures if any(since < line["start"] < until for since, until in calm)]
    run.verdicts["nothing fails once a surge is over"] = [str(line)[-300:] for line in late]
    refused = [line for line in failures if "overloaded" in line.get("error", "")]
    run.counts["recorded refusals for overload"] = len(refused)
    run.expect("the record has refusals for overload", refused, "none")
    run.verdicts["a refusal for overload is UNAVAILABLE, and is of a read"] = [
        str(line)[-300:]
        for line in refused
        if not line["error"].startswith("UNAVAILABLE") or line["command"][0] in ("SET", "MSET", "DEL")
    ]


def gateway_surges(run):
    """The same when the gateways are what is short of CPU."""
    surges(run, servers_share_a_core=False)


def write_surges(run):
    """The same with two writes, to keys of no interest, for each query of the noise."""
    surges(run, writes=2)


def surges_and_faults(run):
    """Scripts, pipelines and faults during one long surge."""
    start(run, servers_share_a_core=True)
    with scripting(run), counting(run, run.cluster.gateways, "huddle_overloads_total", at_least=100):
        with beside(run, *STREAMERS), surging(run):
            run.inflict_all(
                [faults.kill_leader, faults.pause_leader, faults.stutter, faults.wipe, faults.pause_gateway]
            )
    check_pipelines(run)


ALL = [surges, gateway_surges, write_surges, surges_and_faults]
