"""Scenarios with scripts, `WATCH`, sets and cluster mode."""

import binascii
import contextlib
import time

import cuts
import faults
import shim
from beside import beside
from check_scripting import outcome, verdicts_on
from record import Connection, lines_of
from scenarios.backups import REDIS_PORT, redis
from scenarios.membership import drain_and_add
from scripting import STEPS
from structures import Session


@contextlib.contextmanager
def scripting(run):
    folder = run.record / "scripting"  # apart from the record of `structures`, so that both can run together
    folder.mkdir()

    def open_session(_record, name):
        return Session(folder, name)

    with beside(run, *STEPS, client_type=open_session):
        yield
    session = Session(folder, "auditor")
    for key in {line.get("key", "") for line in lines_of(folder / "structures")}:
        if verb := {"chronicle": "GET", "pool": "SMEMBERS"}.get(kind := key.split(":")[0]):
            session.insist(lambda: run.cluster.gateways[0].address, 0, [[verb, key]], kind, key=key)
    lines = list(lines_of(folder / "structures"))
    for line in lines:
        run.count(f"{line.get('way', line['kind'])} {outcome(line)}")
    for name in "script", "watch", "renew", "release", "window", "put", "take":
        run.expect("every kind of script was tried", f"{name} done" in run.counts, name)
    run.verdicts.update(verdicts_on(lines))


def start(run, *arguments):
    run.start("--servers", 12, "--server-arg=--replace-after=0", *arguments)
    run.cluster.gateways[1].command += ["--cluster-mode"]
    run.inflict(lambda cluster, _: faults.restart(cluster.gateways[1:2], 0))
    run.start_load("--clients", "1", "--write-once", "0.01", "--think", "0.05", census=False)


def scripts_crashes(run):
    """Locks, counters, windows, watches and sets, kept moving, through every crash, pause and bad disk."""
    start(run)
    with scripting(run):
        run.inflict_all()


def scripts_cuts(run):
    """The same through partitions and pauses, with a deadline so short that many outcomes are unknown."""
    start(run, "--gateway-arg=--deadline-ms=400")
    with scripting(run):
        run.inflict_all(cuts.ALL + [faults.stutter, faults.pause_leader, faults.pause_gateway, faults.kill_leader])


def scripts_drains(run):
    """The same while cells are drained and added, so that watched keys change their home."""
    start(run)
    with scripting(run):
        drain_and_add(run, most_cells=4)


def scripts_clocks(run):
    """The same while each time of day jumps. Locks and windows then end early, and aren't judged."""
    run.start("--servers", 12)
    shim.install(run)

    def clock_setter(_session, _gateway, rng):
        shift = rng.choice([0, 0.5, 5, 100, 86_400]) * rng.uniform(-1, 1)
        rng.choice(run.cluster.servers + run.cluster.gateways).shim.shift_clock(shift)
        time.sleep(0.05)

    with scripting(run), beside(run, clock_setter, client_type=Session):
        run.inflict_all([faults.kill_leader, faults.stutter, faults.terminate_leader, faults.wipe])
    run.verdicts = {name: found for name, found in run.verdicts.items() if "lock" not in name and "window" not in name}


def travelling_sets(run):
    """Sets come from Redis, go into a backup, are flushed and restored, and outlast a restart."""
    run.start("--servers", 6)
    session, path, expiry = Session(run.record, "auditor"), run.folder / "sets.backup", 4_000_000_000_000
    sets = {f"set:{n}": {str(n * m) if n % 2 else f"\0{m}\xff" for m in range(1 + n * n)} | {""} for n in range(40)}
    with redis() as source:
        source.call(["SELECT", "3"])
        for key, members in sets.items():
            source.call(["SADD", key, *members])
            source.call(["PEXPIREAT", key, str(expiry)])
        run.huddle("import", "--gateway", run.any_gateway(), "--from", f"redis://127.0.0.1:{REDIS_PORT}")
    run.huddle("backup", "--gateway", run.any_gateway(), "--to", path)
    session.insist(lambda: run.cluster.gateways[0].address, 3, [["FLUSHDB"]])
    result = run.huddle("restore", "--gateway", run.any_gateway(), "--from", path, "--only-missing")
    run.inflict(faults.kill_everything)
    for key, members in sets.items():
        reads = [["SMEMBERS", key], ["PEXPIRETIME", key]]
        found, due = session.insist(lambda: run.cluster.gateways[0].address, 3, reads)
        is_kept = sorted(found) == sorted(members) and due == expiry
        run.expect("imports and backups carry sets", is_kept, f"{key}: {str(found)[:80]} {due} {result.stderr[-99:]}")


def sabotaged_scripts(run):
    """Every disk is rolled back at once. It passes if the checks object."""
    start(run)
    run.must_fail = ["scripts, watches", "a set loses"]
    with scripting(run):
        for _ in range(2):
            servers = run.cluster.servers
            # All are copied at one instant, or an item in the middle of a move could be left with no owner.
            run.inflict(lambda *_: faults.restart(servers, 0, lambda: [server.back_up() for server in servers]))
            run.inflict(lambda *_: faults.restart(servers, 0, lambda: [server.roll_back() for server in servers]))


def refusals(run):
    """What a script or a transaction refuses leaves every key as it was."""
    start(run)
    address, big = run.cluster.gateways[1].address, "v" * 8_400_000
    half = "v" * 8_400_000  # two of them pass the limit on a string
    a, b, multi, end = "{t}a", "{t}b", ["MULTI"], ["EXEC"]

    def script(text, *keys):
        return ["EVAL", f"redis.call('set', KEYS[1], 'new') {text}", len(keys) or 1, *(keys or [a])]

    cases = [
        [["MSET", a, "new", b, half + half]],
        [["MSET", "other", "new", a, "new", "k" * 481, "new"]],
        [multi, ["SET", a, "new"], ["DEL", b], ["SETRANGE", "other", 2**24, "x"], end],
        [multi, ["SET", a, "new"], script("redis.pcall('flushdb')", b), end],
        [multi, ["RENAME", a, "other"], script("pcall(string.rep, 'x', 2 ^ 27)", b), end],
        [multi, ["SET", a, "new"], ["FLUSHDB"], ["SET", b, "new"], end],
        [multi, ["DEL", a], ["HSET", a, "f", big, "g", big], end],
        [multi, ["DEL", a], ["SADD", a, big], ["SADD", a, big + "2"], end],
        [multi, ["SET", a, half], ["APPEND", a, half], ["SET", a, "new"], end],
        [["WATCH", "k" * 481], multi, ["SET", a, "new"], end],
        [script("redis.call('set', KEYS[2], 'new') redis.pcall('setrange', 'other', 2 ^ 24, 'x')", a, b)],
        [script("redis.pcall('mset', 'other', 'new', string.rep('k', 481), 'new')")],
        [script("redis.pcall('flushdb')")],
        [script("redis.call('xadd', KEYS[1], 1)")],
        [script("return cjson.new()")],
        [script("while true do pcall(function() while true do end end) end")],
        [script("pcall(string.rep, 'x', 2 ^ 27)")],
        [script("return string.rep('x', 17 * 2 ^ 20)")],
        [script("return {string.rep('x', 9 * 2 ^ 20), string.rep('y', 9 * 2 ^ 20)}")],
        [script("redis.pcall('append', KEYS[1], string.rep('x', 2 ^ 24))")],
        [["EVAL_RO", *script("")[1:]]],
        [["EVAL", "#!lua flags=no-writes\n" + script("")[1], 1, a]],
    ]
    for number, commands in enumerate(cases):
        session = Session(run.record, "refused")
        session.insist(lambda: address, 0, [["SET", a, "old"], ["SET", b, "old"], ["DEL", "other"]])
        replies = session.send(address, 0, commands)
        [values] = session.insist(run.any_gateway, 0, [["MGET", a, b, "other"]])
        is_kept = values == ["old", "old", None] and "error" in str(replies) and "BROKEN" not in str(replies)
        run.expect("a refusal changes nothing", is_kept, f"case {number}: {str(replies)[-200:]}, {str(values)[:80]}")
    connection, promise = Connection(address), "cluster mode shows one node with every slot"
    [[first, last, [host, port, *_]]] = connection.call(["CLUSTER", "SLOTS"])
    run.expect(promise, (first, last, f"{host}:{port}") == (0, 16383, address), f"{first} {last} {host}:{port}")
    for key, hashed in ("k", "k"), ("a{t}{u}", "t"), ("{}{t}", "{}{t}"), ("{{t}}", "{t"):
        slot = connection.call(["CLUSTER", "KEYSLOT", key])
        run.expect(promise, slot == binascii.crc_hqx(hashed.encode(), 0) % 16384, f"{key} is in {slot}")


ALL = [scripts_crashes, scripts_cuts, scripts_drains, scripts_clocks, travelling_sets, sabotaged_scripts, refusals]
