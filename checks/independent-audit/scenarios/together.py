"""Scenarios with overload, scripts, bundles, and faults, all at once. Each proves that all were at work."""

import contextlib
import json
import threading
import time

import cuts
import faults
from beside import beside, write_all
from expectations import check_pipelines, counting, make_certificates
from hasty import hasty_of
from noise import noise, pin
from record import Client, Connection, GatewayError, lines_of, name_of, value_of
from scenarios.loud import FAULTS, HOT, LOUD, BUNDLES, loudness, on_a_holder, query
from scenarios.membership import drain_and_add
from scenarios.power import LAZIER, cut_power, give_disks
from scenarios.scripts import scripting

BULK = [f"bulk:{n}" for n in range(1500)]
SWAPPED = LOUD[1][10:14]  # loud keys that `loudness` only reads
OVERLOADS = "huddle_overloads_total"
GET = "return redis.call('get', KEYS[1])"
SWAP = "if redis.call('get', KEYS[1]) == ARGV[3] then return redis.call('set', KEYS[1], ARGV[1]) end"


def swap_by_watch(client, gateway, key):
    """Written down as `SET ... IFEQ`, unless `EXEC` gives nil, which claims only that nothing was written."""
    try:
        connection = Connection(gateway)
        connection.call(["WATCH", key])
        seen, name = name_of(key, connection.call(["GET", key])), client.fresh(200)
        connection.call(["MULTI"])
        connection.call(["SET", key, value_of(key, name)])
    except (OSError, GatewayError):
        return
    line = {"start": time.monotonic(), "command": ["SET", key, name, "IFEQ", seen], "way": "watch"}
    try:
        if connection.call(["EXEC"]) is None:
            return
        line["reply"] = "OK"
    except GatewayError as error:
        line["error"] = str(error)
    except OSError as error:
        line["broken"] = repr(error)
    print(json.dumps(line | {"end": time.monotonic()}), file=client.log)


def swapper(client, gateway, rng):
    """Several of these read a loud key at the same moment, and replace it only if it is unchanged."""
    time.sleep(0.5 - time.monotonic() % 0.5)
    key = SWAPPED[int(time.monotonic() / 0.5 + 0.5) % len(SWAPPED)]
    if rng.random() < 0.3:
        swap_by_watch(client, gateway(), key)
    elif seen := client.call(gateway(), "GET", key, **rng.choice([{}, {"script": GET}])).get("reply"):
        client.call(gateway(), "SET", key, client.fresh(200), "IFEQ", seen, script=SWAP)
    client.call(gateway(), "MGET", *LOUD[1])


@contextlib.contextmanager
def everything(run):
    """Loud sets, scripts and hasty clients. Yields a context manager for one surge."""
    is_surging, gateways = threading.Event(), run.cluster.gateways
    write_all(run, Client(run.record, "bulkloader"), BULK, 2000)
    queries = [run.rng.sample(BULK, 60) for _ in range(3000)]
    queries = [line for keys in queries for line in (keys, query(run.rng), ["!set", f"junk:{keys[0]}"])]

    @contextlib.contextmanager
    def surge():
        names = OVERLOADS, BUNDLES
        with noise(run, queries, gateways[:2], "--rate", 40_000, "--clients", 12):
            is_surging.set()
            time.sleep(3)
            before = {name: run.counts.get(f"{name}, in surges", 0) for name in names}
            with counting(run, gateways, *names):
                yield
            run.counts |= {f"{name}, in surges": before[name] + run.counts[name] for name in names}
            is_surging.clear()

    steps = [*[hasty_of(run, is_surging, BULK, query)] * 3, *[swapper] * 3]
    with counting(run, gateways, OVERLOADS, BUNDLES, at_least=100), scripting(run):
        with (
            counting(run, gateways, "huddle_script_conflicts_total"),
            loudness(run, "--rate", 2000),
            beside(run, *steps),
        ):
            yield surge
    for name in f"{OVERLOADS}, in surges", f"{BUNDLES}, in surges", "recorded refusals for overload":
        run.expect("all was at work at once", run.counts.get(name, 0) >= 100, f"{name}: {run.counts.get(name)}")
    for line in lines_of(run.record):
        if line["command"][0] == "SET" and line["command"][1] in SWAPPED and len(line["command"]) > 3:
            run.count(f"swaps by {line.get('way', 'script')}, {'won' if line.get('reply') else 'not won'}")
    run.expect("all was at work at once", run.counts.get("swaps by script, won"), "no script changed a loud key")


def start(run, *arguments, short_of_cpu="servers"):
    run.start("--servers", 12, *arguments, threads=1)
    for gateway in run.cluster.gateways:
        gateway.command[gateway.command.index("--threads") + 1] = "2"
    run.keep_bundled([*LOUD, HOT])
    run.inflict(lambda cluster, _: faults.restart(cluster.gateways, 0))
    pin(getattr(run.cluster, short_of_cpu), [run.rng.randrange(64)])
    run.start_load("--clients", "1", "--write-once", "0.02", "--think", "0.05", "--pipeliners", "1", census=False)


def in_waves(run, surge, kinds):
    """Three faults in each surge, and one as the cluster recovers from it."""
    end, waiting = time.monotonic() + run.options.seconds, []
    while time.monotonic() < end:
        waiting += run.rng.sample(kinds, len(kinds)) * 2 if len(waiting) < 4 else []
        with surge():
            for _ in range(3):
                run.inflict(waiting.pop())
                run.count("faults in surges")
        run.inflict(waiting.pop())
        time.sleep(3)


KINDS = [*FAULTS, faults.wipe, faults.roll_back, faults.kill_two, faults.forget_beside_a_laggard]


def together(run, *arguments, kinds=KINDS, **options):
    """With the default settings: surges, scripts, copies of loud sets, and faults. Servers share one core."""
    start(run, *arguments, **options)
    with everything(run) as surge:
        in_waves(run, surge, kinds)
    check_pipelines(run)


def together_at_gateways(run):
    """The same when the gateways, and their scripts, share one core."""
    together(run, short_of_cpu="gateways")


def together_with_bundles(run):
    """The same with faults aimed at holders, and mutual TLS."""
    arguments = "--certs", make_certificates(run, "certificates")
    together(run, *arguments, kinds=KINDS + [on_a_holder] * 8)


def together_in_a_crowd(run):
    """The same with 70 more routers, so that relays start by default."""
    start(run, short_of_cpu="gateways")
    crowd = "--direct", "--clients", 70, "--rate", 1000
    with everything(run) as surge:
        with noise(run, [query(run.rng) for _ in range(2000)], run.cluster.gateways[1:2], *crowd):
            time.sleep(15)
            in_waves(run, surge, KINDS + [on_a_holder] * 8)
    check_pipelines(run)


def together_without_power(run):
    """The same with power cuts, and lossy links between them."""

    def one(cluster, rng):
        cut_power([faults.any_server(cluster, rng)], LAZIER)

    def cell(cluster, rng):
        cut_power(faults.any_cell(cluster, rng), LAZIER)

    def every_server(cluster, _rng):
        cut_power(cluster.servers, LAZIER)

    start(run, short_of_cpu="gateways")
    give_disks(run, LAZIER)
    with everything(run) as surge:
        in_waves(run, surge, [one, cell, cell, every_server, cuts.lossy])
    check_pipelines(run)


def together_while_draining(run):
    """The same in one long surge, while a cell is drained and added. Both must finish."""
    start(run, "--server-arg=--replace-after=0", short_of_cpu="gateways")
    with everything(run) as surge, surge():
        drain_and_add(run, most_cells=4)
    check_pipelines(run)


ALL = [
    together, together_at_gateways, together_with_bundles, together_in_a_crowd, together_without_power,
    together_while_draining,
]  # fmt: skip
