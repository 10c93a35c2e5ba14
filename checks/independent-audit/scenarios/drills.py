"""Short scenarios, each of which sets up one dangerous moment on purpose instead of waiting for it.

`short.py` runs each on a sound build, and again with the planted bugs that it must expose. A drill doesn't know which
of the two it is given, and its record is judged by the same checks as any other.
"""

import contextlib
import signal
import threading
import time
from types import SimpleNamespace

import cuts
import faults
import shim
from beside import beside, gauges, write_all
from check_structures import counters, scans
from cluster import wait_for
from load import insist
from observer import Observer, group_keys
from record import Client, keys_by_word, lines_of
from structures import COUNTERS, STABLE, Session, prepare_scans, scanner

CELLS = 2
ROUNDS = 4  # of a drill that must act within a lease or a deadline, which a busy machine may miss once
MARKING_SECONDS = 0.7  # guessed: every connection that is in use sends something in this time
WAIT_SECONDS = 60
REDIRECTED_GROUPS = 64
# Behind a lost packet, TCP holds back a gateway's later requests, so a capture can't tell that they were sent.
GATEWAY_CUTS = [cuts.isolate_gateway, cuts.leader_from_gateways, cuts.lossy]


class Drill:
    """A small cluster with little other load. Its client writes through one gateway, and reads through another."""

    def __init__(self, run, *arguments):
        run.start("--servers", 3 * CELLS, "--server-arg=--replace-after=0", *arguments, threads=2, copies=None)
        self.run, self.cluster, self.client = run, run.cluster, Client(run.record, "drill")
        self.reading, self.writing = run.cluster.gateways[1:]

    def start_load(self):
        """The load also samples the status, and reads every recorded key back at the end."""
        self.run.start_load("--clients", "0", "--think", "0.5", "--cells", str(CELLS), census=False)

    def keys_by_cell(self, size=40):
        keys = [f"drill:{n}" for n in range(40)]
        write_all(self.run, self.client, keys, size)
        owners = self.cluster.call("HUDDLE.LOCATE", *keys)
        return [[key for key, owner in zip(keys, owners) if owner == cell] for cell in range(CELLS)]

    def write(self, key):
        return self.client.call(self.writing.address, "SET", key, self.client.fresh(40))

    def write_surely(self, key):
        is_written = wait_for(lambda: "reply" in self.write(key), WAIT_SECONDS)
        self.run.expect("a majority takes a write", is_written, key)

    def read(self, key):
        return self.client.call(self.reading.address, "GET", key)

    def mended(self):
        self.run.count("faults")
        self.run.await_everyone("a drill")


@contextlib.contextmanager
def severed(*rules):
    """Cuts that may be nested. Connections are marked first, so that not even one more packet gets through."""
    mark = str(next(cuts.MARKS))
    table, marks = f"table ip drill{mark}", "; ".join(rules).replace("MARK", mark)
    cuts.nft(f"{table} {{ chain leaving {{ type filter hook output priority 0; {marks}; }}; }}")
    try:
        time.sleep(MARKING_SECONDS)
        cuts.nft(f"{table} {{ chain arriving {{ type filter hook input priority 0; ct mark {mark} drop; }}; }}")
        yield
    finally:
        cuts.nft(f"delete {table}")


def drill_unsynced(run):
    """Every sync hangs while keys are written, and then every server is killed."""
    drill = Drill(run)
    shim.install(run)
    drill.start_load()
    keys = drill.keys_by_cell()[0]
    shim.set_syncs(run.cluster.servers, shim.HANG)
    for key in keys[:2]:  # a kill leaves unsynced writes in the kernel's cache, so the reply itself is judged
        line = drill.write(key)
        run.expect("no write is acknowledged before a sync (1)", "reply" not in line, str(line))
    faults.restart(run.cluster.servers, 0, lambda: shim.set_syncs(run.cluster.servers, shim.WORK))
    drill.mended()


def drill_old_disk(run):
    """A write reaches only two servers. One forgets it, and meets the third while the other is frozen."""
    drill = Drill(run)
    drill.start_load()
    key, (keeper, forgetter, laggard) = drill.keys_by_cell()[0][0], run.cluster.cells()[0]
    forgetter.back_up()
    laggard.stop()
    drill.write_surely(key)
    keeper.send(signal.SIGSTOP)
    faults.restart([forgetter, laggard], 0, forgetter.roll_back)
    wait_for(lambda: "reply" in drill.read(key), 10)
    keeper.send(signal.SIGCONT)
    drill.mended()


@contextlib.contextmanager
def reading_only_from(drill, server, key):
    """The reading gateway loses the cell's other two servers, and learns that from a client that keeps asking."""

    def asker(client, _gateway, _rng):
        client.call(drill.reading.address, "GET", key)
        time.sleep(0.02)

    others = [other for other in drill.cluster.cells()[0] if other is not server]
    with beside(drill.run, asker), severed(cuts.cut([drill.reading], others)):
        wait_for(lambda: "reply" in drill.read(key), 10)
        yield


def drill_follower_reads(run):
    """A follower is asked for a key as soon as a write to it has been acknowledged."""
    drill = Drill(run, "--copies", 0)
    drill.start_load()
    key, other = drill.keys_by_cell()[0][:2]
    for _ in range(ROUNDS):
        with reading_only_from(drill, run.cluster.cells()[0][1], other):
            # The read must overtake the news of the commit, which is rare on a quiet machine.
            end = time.monotonic() + 12
            while time.monotonic() < end:
                drill.write(key)
                drill.read(key)
        drill.mended()


def drill_stranded(run):
    """A follower, or a leader, is cut off from its cell. Its key is written, and it is asked for that key at once."""
    drill = Drill(run, "--copies", 0)
    drill.start_load()
    key, other = drill.keys_by_cell()[0][:2]
    for seat in [1] * ROUNDS + [0]:
        server, servers = run.cluster.cells()[0][seat], run.cluster.servers
        rules = cuts.cut([server], servers), cuts.cut([*servers, drill.writing], [server])
        with reading_only_from(drill, server, other), severed(*rules):
            drill.write_surely(key)
            drill.read(key)
        drill.mended()


def drill_stale_copy(run):
    """A gateway that has a copy is cut off. The key is written, and that gateway is asked for it at once."""
    drill = Drill(run)
    drill.start_load()
    shared, sets = "drill:shared", [[f"drill:{first}:{n}" for n in range(8)] for first in range(12)]
    for number, keys in enumerate(sets):
        write_all(run, drill.client, [shared, *keys], 40)
        insist(drill.client, drill.writing.address, "HUDDLE.MOVE", number % CELLS, *keys)
    insist(drill.client, drill.writing.address, "HUDDLE.ADMIN", "PAUSE")

    def sharer(client, _gateway, rng):
        client.call(drill.reading.address, "MGET", shared, *rng.choice(sets))
        time.sleep(0.005)

    def has_copy():
        return "reply" in drill.read(shared) and drill.client.call(drill.reading.address, "HUDDLE.LAST")["reply"] == 0

    with beside(run, sharer, sharer):
        for _ in range(ROUNDS):
            run.expect("copies were really in use", wait_for(has_copy, WAIT_SECONDS), "no copy was granted")
            with severed(cuts.cut([drill.reading], run.cluster.servers)):
                drill.write_surely(shared)
                drill.read(shared)
            drill.mended()


def drill_moves(run):
    """Keys are moved to and fro without a rest, while some of them are written and read."""
    drill = Drill(run, "--move-budget", 1_000_000)
    drill.start_load()
    keys = sum(drill.keys_by_cell(), [])

    def shuttler(client, gateway, rng):
        client.call(gateway(), "HUDDLE.MOVE", rng.randrange(CELLS), *rng.sample(keys, 8))

    def rewriter(client, gateway, rng):
        client.call(gateway(), "SET", rng.choice(keys[::4]), client.fresh(40))
        client.call(gateway(), "MGET", *keys[::4])

    with beside(run, *[shuttler] * 6, rewriter, rewriter):
        time.sleep(15)


def drill_budget(run):
    """Moves are ordered for most of a minute, although a small budget is spent at once."""
    drill = Drill(run, "--move-budget", 100)
    drill.start_load()
    keys = sum(drill.keys_by_cell(), [])

    def spender(client, gateway, rng):
        client.call(gateway(), "HUDDLE.MOVE", rng.randrange(CELLS), *rng.sample(keys, 10))
        time.sleep(0.05)

    with beside(run, spender, spender):
        run.expect("items moved", wait_for(lambda: run.cluster.status()["moves"] >= 50, 2 * WAIT_SECONDS), "too few")
        time.sleep(50)


def drill_capacity(run):
    """More is ordered into one cell than it can hold."""
    drill = Drill(run, "--capacity", 500_000)
    drill.start_load()
    keys = sum(drill.keys_by_cell(size=12_000), [])
    with beside(run, *gauges(run)):
        for cell in range(CELLS):
            for _ in range(ROUNDS):
                drill.client.call(drill.writing.address, "HUDDLE.MOVE", cell, *keys)
                time.sleep(0.5)


def drill_two_down(run):
    """Two servers of a cell are killed. A read must fail, and name exactly that cell's keys."""
    drill = Drill(run, "--copies", 0)
    drill.start_load()
    insist(drill.client, drill.writing.address, "HUDDLE.ADMIN", "PAUSE")
    lost, reachable = drill.keys_by_cell()

    def ask():
        time.sleep(1.5)  # the survivor may rightly answer until its lease has run out
        for verb in "MGET", "HUDDLE.FETCH":
            line = drill.client.call(drill.reading.address, verb, *lost, *reachable)
            named = (keys_by_word(line.get("error", "")) or {}).get("UNAVAILABLE", [])
            run.expect("two servers down: exactly their keys fail", set(named) == set(lost), str(line))
        line = insist(drill.client, drill.reading.address, "MGET", *reachable)
        run.expect("two servers down: other cells go on", "reply" in line, str(line))

    faults.restart(run.cluster.cells()[0][:2], 0, ask)
    drill.mended()


@contextlib.contextmanager
def observed(run, observer):
    try:
        yield observer
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)


class RedirectObserver(Observer):
    """Moves each group through one gateway, and then reads it through another."""

    def probe(self):
        _, reading, writing = self.gateways
        for group in range(REDIRECTED_GROUPS):
            keys = group_keys(group)
            self.commands.append((time.time(), group, None))
            self.client.call(writing, "MSET", *[word for key in keys for word in (key, self.client.fresh(40))])
            self.client.call(writing, "HUDDLE.MOVE", group % self.cells, *keys)
        time.sleep(0.5)  # so that no late hedge of those is counted below
        for group in range(REDIRECTED_GROUPS):
            self.commands.append((time.time(), group, self.read(reading, "MGET", group_keys(group))))


def count_redirects(run):
    with observed(run, RedirectObserver(run.cluster, run.folder, CELLS)) as observer:
        observer.thread.join()
    run.expect("fan-out was really counted", observer.counts["fan-out probes answered"], str(observer.counts))


def drill_no_hints(run):
    """Fan-out is counted from a capture, at a gateway that keeps no hints, and so is redirected."""
    Drill(run, "--gateway-arg=--hint-bytes=0").start_load()
    count_redirects(run)


def drill_stale_hints(run):
    """The same with the default hints, at a gateway whose feeds are cut."""
    drill = Drill(run)
    drill.start_load()
    feeds = [SimpleNamespace(address=it.peer_address, peer_address=it.peer_address) for it in run.cluster.servers]
    with severed(cuts.cut([drill.reading], feeds)):
        count_redirects(run)


def drill_scans(run):
    """Keys are listed after they have moved from their homes."""
    Drill(run).start_load()
    session = Session(run.record, "drill")
    prepare_scans(session, run.any_gateway)
    for database, keys in STABLE.items():
        session.insist(run.any_gateway, database, [["HUDDLE.MOVE", 0, *keys[:50]], ["HUDDLE.MOVE", 1, *keys[50:100]]])
    for _ in range(ROUNDS):
        scanner(session, run.any_gateway, run.rng)
    run.verdicts["SCAN, KEYS and DBSIZE have each lasting key once"] = scans(lines_of(run.record / "structures"))


def drill_lost_replies(run):
    """A leader is killed after it has sent additions to its frozen followers, which then wake and commit them."""
    drill = Drill(run)
    drill.start_load()
    keys = [f"count:{n}" for n in range(16)]  # some in each cell
    sessions = {key: Session(run.record, f"adder{n}") for n, key in enumerate(keys)}

    def add(key):
        sessions[key].send(drill.writing.address, COUNTERS, [["INCR", key]], "add", key=key)

    for _ in range(ROUNDS):
        for key in keys:
            add(key)
        leader, *followers = run.cluster.cells()[0]
        adders = [threading.Thread(target=add, args=[key]) for key in keys]
        for server in followers:
            server.send(signal.SIGSTOP)
        for thread in adders:
            thread.start()
        time.sleep(0.15)
        leader.send(signal.SIGKILL)
        for server in followers:
            server.send(signal.SIGCONT)
        for thread in adders:
            thread.join()
        faults.restart([leader], 0)
        drill.mended()
    for key in keys:
        sessions[key].insist(run.any_gateway, COUNTERS, [["GET", key]], "total", key=key)
    run.verdicts["an addition counts once"] = counters(lines_of(run.record / "structures"))


def brief_chaos(run):
    """Faults and partitions under the usual load, while fan-out is counted. Then the gateways' own links are cut."""
    run.start("--servers", 10, threads=2)
    run.start_load("--clients", "4", "--cells", "3")
    with observed(run, Observer(run.cluster, run.folder, cells=3)):
        run.inflict_all(faults.ALL + [cut for cut in cuts.ALL if cut not in GATEWAY_CUTS])
    for cut in GATEWAY_CUTS:
        run.inflict(cut)


def brief_bad_disks(run):
    """Disks are emptied, damaged and rolled back, with full cells and a tiny budget."""
    run.start("--servers", 3 * CELLS, "--capacity", 300_000, "--move-budget", 60, threads=2)
    run.start_load("--clients", "4", "--cells", str(CELLS), "--write-once", "0.01")
    with beside(run, *gauges(run)):
        run.inflict_all([faults.wipe, faults.corrupt, faults.roll_back])


ALL = [
    drill_budget, brief_chaos, brief_bad_disks, drill_stranded, drill_stale_copy, drill_follower_reads, drill_moves,
    drill_lost_replies, drill_old_disk, drill_unsynced, drill_two_down, drill_capacity, drill_no_hints,
    drill_stale_hints, drill_scans,
]  # fmt: skip
