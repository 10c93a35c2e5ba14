"""Scenarios in which commands wait behind each other: for scripts' turns on one key, or for a cell that is down."""

import signal
import time

from beside import beside
from scenarios.surges import terms
from scenarios.written_sets import add_gateways
from structures import Session, is_error

SLOW_INCR = "local count = redis.call('incr', KEYS[1]) for n = 1, tonumber(ARGV[1]) do end return count"
LOOPS = [100_000, 2_000_000, 5_000_000, 20_000_000]  # from far below a turn's 50 ms to well above it
DEADLINE_SECONDS = 3


def script_turns(run, gateways=10, loops=LOOPS):
    """Ten gateways run slow scripts on one key, with no fault. No plain write fails, and nobody is elected."""
    run.start("--servers", 6, threads=1)
    run.start_load("--clients", "1", "--cells", "2", "--think", "0.1", census=False)
    add_gateways(run, gateways)
    before, increments = terms(run), []

    def send(session, gateway, kind, command):
        start = time.monotonic()
        [reply] = session.send(gateway, 0, [command])
        name = f"longest {kind}, ms"
        run.counts[name] = max(run.counts.get(name, 0), round(1000 * (time.monotonic() - start)))
        run.count(f"{kind}s {reply['error'].split()[0] if is_error(reply) else 'done'}")
        run.expect("scripts' turns fail no plain write", kind == "script" or not is_error(reply), f"{kind}: {reply}")
        return reply

    def scripter(session, gateway, rng):
        increments.append(send(session, gateway(), "script", ["EVAL", SLOW_INCR, 1, "turns", rng.choice(loops)]))

    def incrementer(session, gateway, rng):
        increments.append(send(session, gateway(), "write behind script", ["INCR", "turns"]))
        time.sleep(rng.choice([0, 0.02]))

    def bystander(session, gateway, rng):
        send(session, gateway(), "other write", ["SET", f"aside:{rng.randrange(20)}", "v"])
        time.sleep(0.02)

    with beside(run, *[scripter] * (gateways + 20), *[incrementer] * 4, bystander, client_type=Session):
        time.sleep(run.options.seconds)
    run.expect("scripts' turns elect nobody", terms(run) == before, f"from {before} to {terms(run)}")
    counts, total = [reply for reply in increments if not is_error(reply)], int(run.cluster.call("GET", "turns"))
    unknown = sum(is_error(reply) and not reply["error"].startswith("UNAVAILABLE") for reply in increments)
    is_exact = len(set(counts)) == len(counts) and max(counts) <= total <= len(counts) + unknown
    run.expect("each increment is applied once", is_exact, f"{total} after {len(counts)} done and {unknown} unknown")


def many_script_turns(run):
    """The same with 60 gateways, and scripts that just fit a turn, so that the queue of turns is long."""
    script_turns(run, gateways=60, loops=LOOPS[1:3])


def full_script_turns(run):
    """The same with 96 gateways, and scripts that use up their turns. One turn for each is longer than a deadline."""
    script_turns(run, gateways=96, loops=[10_000_000])


def side_by_side(keys):
    """Pipelines whose commands the guide says run together."""
    few = keys[:200]
    return {
        "GETs": [["GET", key] for key in few],
        "4,000 GETs": [["GET", key] for key in keys[:4000]],
        "MGETs": [["MGET", key, other] for key, other in zip(few, keys[200:])],
        "HGETALLs": [["HGETALL", key] for key in few],
        "FETCHes": [["HUDDLE.FETCH", key] for key in few],
        "SETs": [["SET", key, "1"] for key in few],
        "4,000 SETs": [["SET", key, "1"] for key in keys[:4000]],
        "INCRs": [["INCR", key] for key in few],
        "GETDELs": [["GETDEL", key] for key in few],
        "scripts": [["EVAL", SLOW_INCR, 1, key, 1] for key in few],
        "GETs and SETs": [["SET", key, "1"] if n % 2 else ["GET", key] for n, key in enumerate(few)],
        "transactions": [words for key in few for words in (["MULTI"], ["INCR", key], ["EXEC"])],
    }


def in_turn(keys):
    """Pipelines that are ordered by key, or are sent in parts. The guide gives them no time as a whole."""
    return {
        "SET and GET of each key": [words for key in keys[:200] for words in (["SET", key, "1"], ["GET", key])],
        "INCR and EXPIRE of each key": [words for key in keys[:200] for words in (["INCR", key], ["EXPIRE", key, 99])],
        "20 SETs and GETs of one key": [["SET", keys[0], "1"], ["GET", keys[0]]] * 10,
        "20 scripts on one key": [["EVAL", SLOW_INCR, 1, keys[1], 1]] * 20,
        "20,000 GETs": [["GET", key] for key in keys[:20_000]],
    }


def dead_pipelines(run):
    """A cell is frozen, and then dead. A pipeline of commands that run side by side fails in one deadline, not two."""
    run.start("--servers", 6, "--placement", "hash", threads=1)
    cluster, keys = run.cluster, [f"dead:{n}" for n in range(50_000)]
    cell = next(n for n, servers in cluster.cells().items() if len(set(servers) & set(cluster.coordinators())) < 2)
    keys = [key for key, owner in zip(keys, cluster.call("HUDDLE.LOCATE", *keys)) if owner == cell]
    servers, promised = cluster.cells()[cell], side_by_side(keys)

    def time_to_fail(state, name, commands):
        start = time.monotonic()
        replies = Session(run.record, "timer").send(cluster.gateways[0].address, 0, commands)
        run.counts[f"ms to fail, {state}, {name}"] = millis = round(1000 * (time.monotonic() - start))
        words = {reply["error"].split()[0] for reply in replies if is_error(reply)}
        run.expect("each command gets its error", words and words <= {"UNAVAILABLE", "UNKNOWN"}, f"{name}: {words}")
        is_prompt = name not in promised or millis < 2 * 0.95 * 1000 * DEADLINE_SECONDS
        run.expect("commands that run side by side share one deadline", is_prompt, f"{state}, {name}: {millis} ms")

    for state, number in ("frozen", signal.SIGSTOP), ("dead", signal.SIGKILL):
        for server in servers:
            server.send(number)
        run.count("faults")
        time.sleep(1.5)
        for name, commands in (promised | in_turn(keys)).items():
            time_to_fail(state, name, commands)


ALL = [script_turns, many_script_turns, full_script_turns, dead_pipelines]
