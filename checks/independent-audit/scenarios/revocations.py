"""Scenarios in which copied keys are changed by every kind of command, in a database whose keys have namesakes.

One client writes them, so it knows what each read must give: its last token, or that of a write of unknown outcome.
"""

import time

import cuts
import faults
import shim
from beside import beside
from expectations import counting
from load import ITEMS, SHARED, query
from scenarios.loud import FAULTS, BUNDLES, on_a_holder
from structures import CELLS, Session, is_error

DATABASE, EXPIRY_MILLIS = 9, 80
EXPIRING = "PEXPIRE", "GETEX", "a script's expiry"
TOO_LARGE_TO_COPY = "x" * 70_000


def changes(key, token):
    """By name: the commands, and whether `MGET` then gives the token, or nil."""

    def transaction(*commands):
        return [["MULTI"], *commands, ["EXEC"]]

    def script(text):
        return [["EVAL", text, 1, key, token]]

    return {
        "APPEND": ([["APPEND", key, token]], token),
        "GETSET": ([["GETSET", key, token]], token),
        "MSET": ([["MSET", key, token]], token),
        "a large value": ([["SET", key, TOO_LARGE_TO_COPY + token]], token),
        "a script's APPEND": (script("return redis.call('append', KEYS[1], ARGV[1])"), token),
        "a watched SET": ([["WATCH", key], *transaction(["SET", key, token])], token),
        "a move and a SET": ([["HUDDLE.MOVE", len(token) % len(CELLS), key], ["SET", key, token]], token),
        "SETRANGE": (transaction(["DEL", key], ["SETRANGE", key, 3, token]), token),
        "GETDEL": ([["GETDEL", key]], None),
        "UNLINK": ([["UNLINK", key]], None),
        "a past expiry": ([["PEXPIREAT", key, 1]], None),
        "PEXPIRE": ([["PEXPIRE", key, EXPIRY_MILLIS]], None),
        "GETEX": ([["GETEX", key, "PX", EXPIRY_MILLIS]], None),
        "a script's expiry": (script(f"return redis.call('pexpire', KEYS[1], {EXPIRY_MILLIS})"), None),
        "a hash": (transaction(["DEL", key], ["HSET", key, "a", token]), None),
        "a script's set": (script("redis.call('del', KEYS[1]) return redis.call('sadd', KEYS[1], ARGV[1])"), None),
        "FLUSHDB": ([["FLUSHDB"]], None),
    }


def changer_of(run, writers):
    latest, unknown = {key: None for key in SHARED}, {key: set() for key in SHARED}

    def check(key, reply, after):
        if not is_error(reply):
            [value], allowed = reply, {latest[key]} | unknown[key]
            is_right = value is None and None in allowed or value and value.endswith(tuple(allowed - {None}))
            run.expect("a copy is never stale (2)", is_right, f"{key} after {after}: {str(value)[-40:]}, not {allowed}")
            run.count("reads of changed keys")

    def change(session, gateway, key, name, commands, result):
        *_, reply, read = session.send(gateway, DATABASE, [*commands, ["MGET", key]])
        is_unknown = is_error(reply) and (reply["error"].startswith(("UNKNOWN", "BROKEN")) or name == "FLUSHDB")
        is_done = not is_error(reply) and (reply is not None or commands[-1] != ["EXEC"])
        for changed in SHARED if name == "FLUSHDB" else [key]:
            unknown[changed] |= {result} if is_unknown else set()
            latest[changed] = result if is_done else latest[changed]
        if name in EXPIRING:
            time.sleep(EXPIRY_MILLIS / 1000 + 0.005)
        else:
            check(key, read, f"{name}, in its pipeline")
        for other in run.cluster.gateways:
            check(key, session.send(other.address, DATABASE, [["MGET", key]])[0], name)

    def changer(session, _gateway, rng):
        def gateway():
            return rng.choice(writers).address

        key, token = rng.choice(SHARED), session.token()
        name, (commands, result) = rng.choice(list(changes(key, token).items()))
        if name == "FLUSHDB" and rng.random() < 0.7:
            return
        change(session, gateway(), key, name, commands, result)
        if name == "FLUSHDB":
            session.insist(gateway, DATABASE, [["MSET", *[word for item in ITEMS for word in (item, "v")]]])
        for gone in [one for one in SHARED if latest[one] is None] or [key] * (name == "a large value"):
            token = session.token()
            change(session, gateway(), gone, "SET", [["SET", gone, token]], token)
        time.sleep(0.25)

    return changer


def sharer(session, gateway, rng):
    session.send(gateway(), DATABASE, [["MGET", *query(rng)]])
    time.sleep(0.002)


def change_shared_keys(run, kinds, writers=None):
    run.keep_bundled([SHARED], DATABASE)
    run.start_load("--clients", "2", "--write-once", "0.01", census=False)
    writes = [["MSET", *[word for item in ITEMS for word in (item, "v")]]]
    Session(run.record, "auditor").insist(run.any_gateway, DATABASE, writes)
    with counting(run, run.cluster.gateways, BUNDLES, at_least=100):
        with beside(run, changer_of(run, writers or run.cluster.gateways), *[sharer] * 4, client_type=Session):
            time.sleep(30)
            run.inflict_all(kinds)


def changed_copies(run):
    """It begins with 30 s without faults, in which every outcome is known."""
    run.start("--servers", 12)
    change_shared_keys(run, FAULTS)


def changed_bundles(run):
    """The same with faults that are aimed at holders."""
    run.start("--servers", 12)
    change_shared_keys(run, [faults.kill_leader, faults.stutter, on_a_holder, on_a_holder])


def frozen_copies(run):
    """A gateway is cut off while its clock stands still."""
    run.start("--servers", 12, "--gateway-arg=--deadline-ms=700")
    shim.install(run)

    def cut_off_timelessly(cluster, _rng):
        cluster.gateways[0].shim.stop_clock(True)
        cuts.lose(cuts.cut(cluster.gateways[:1], cluster.servers))
        cluster.gateways[0].shim.stop_clock(False)
        time.sleep(3)

    change_shared_keys(run, [cut_off_timelessly], writers=run.cluster.gateways[1:])


ALL = [changed_copies, changed_bundles, frozen_copies]
