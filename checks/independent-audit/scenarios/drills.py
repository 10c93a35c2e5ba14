"""Short scenarios, each of which sets up one dangerous moment on purpose instead of waiting for it.

`short.py` runs each on a sound build, and again with the planted bugs that it must expose. A drill doesn't know which
of the two it is given, and its record is judged by the same checks as any other.
"""

import contextlib
import signal
import threading
import time

import cuts
import faults
import shim
from beside import beside, gauges, write_all
from check_structures import counters, scans
from cluster import wait_for
from load import insist
from record import Client, keys_by_word, lines_of
from structures import COUNTERS, STABLE, Session, prepare_scans, scanner

CELLS = 2
ROUNDS = 4  # of a drill that must act within a lease or a deadline, which a busy machine may miss once
MARKING_SECONDS = 0.7  # guessed: every connection that is in use sends something in this time
WAIT_SECONDS = 60
RECOVERY_SECONDS = 30  # whether it recovers at all: `one_down` checks the 2 s, which needs a quiet machine
NEWS_DELAY_SECONDS = 0.1  # guessed: far longer than a read takes, and well within a lease


class Drill:
    """A small cluster with little other load. Its client writes through one gateway, and reads through another."""

    def __init__(self, run, *arguments):
        run.start("--servers", 3 * CELLS, "--server-arg=--replace-after=0", *arguments, threads=2)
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


def severed(*rules, **options):
    """Connections are marked first, so that not even one more packet gets through."""
    return cuts.losing(*rules, after_seconds=MARKING_SECONDS, **options)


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


def write_and_read(drill, key, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        drill.write(key)
        drill.read(key)


def drill_follower_reads(run, only_leader=False):
    """A follower is asked for a key as soon as a write to it has been acknowledged, and before it can hear of that.

    The news of the commit is delayed, and the read is not.
    """
    drill = Drill(run)
    drill.start_load()
    key, other = drill.keys_by_cell()[0][:2]
    for _ in range(ROUNDS):
        follower, servers = run.cluster.cells()[0][1], run.cluster.servers
        servers = run.cluster.cells()[0][:1] if only_leader else servers
        links = cuts.cut([follower], servers), cuts.cut(servers, [follower])
        with reading_only_from(drill, follower, other), cuts.delaying(*links, seconds=NEWS_DELAY_SECONDS):
            write_and_read(drill, key, seconds=2)
        drill.mended()


def drill_late_leader(run):
    """The same, but only the leader's news is delayed. So the follower's check passes before it can apply the write."""
    drill_follower_reads(run, only_leader=True)


def drill_follower_races(run):
    """The same without a delay, thousands of times. A read then overtakes the news only by chance."""
    drill = Drill(run)
    drill.start_load()
    key, other = drill.keys_by_cell()[0][:2]
    for _ in range(ROUNDS):
        with reading_only_from(drill, run.cluster.cells()[0][1], other):
            write_and_read(drill, key, seconds=12)
        drill.mended()


def drill_stranded(run):
    """A follower, or a leader, is cut off from its cell. Its key is written, and it is asked for that key at once."""
    drill = Drill(run)
    drill.start_load()
    key, other = drill.keys_by_cell()[0][:2]
    for seat in [1] * ROUNDS + [0]:
        server, servers = run.cluster.cells()[0][seat], run.cluster.servers
        rules = cuts.cut([server], servers), cuts.cut([*servers, drill.writing], [server])
        with reading_only_from(drill, server, other), severed(*rules):
            drill.write_surely(key)
            drill.read(key)
        drill.mended()


def drill_unrevoked_copy(run):
    """A server that has a copy gets no revocations. The key is written, and read from that server at once."""
    drill = Drill(run, "--placement", "hash")
    drill.start_load()
    keys, own = drill.keys_by_cell()[:2]
    owners, holder = drill.cluster.cells()[0], drill.cluster.cells()[1][1]

    def is_lent():
        before = holder.metric("huddle_server_bundle_hits_total")
        insist(drill.client, drill.writing.address, "HUDDLE.BUNDLE", drill.cluster.servers.index(holder), *keys, *own)
        for _ in range(20):
            drill.client.call(drill.reading.address, "MGET", *keys, *own)
        return holder.metric("huddle_server_bundle_hits_total") > before

    def renew_copy():
        """The connection for revocations can be silent for seconds. Only if it is used is it marked, and so cut."""
        drill.write_surely(keys[0])
        run.expect("copies were really in use", wait_for(is_lent, WAIT_SECONDS), "no copy was granted")

    for _ in range(ROUNDS):
        with severed(cuts.cut(owners, [holder]), while_marking=renew_copy):
            drill.write_surely(keys[0])
            for _ in range(5):
                drill.client.call(drill.reading.address, "MGET", *keys, *own)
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


@contextlib.contextmanager
def killed(_cluster, servers):
    faults.stop_all(servers)
    yield
    for server in servers:
        server.start()


@contextlib.contextmanager
def frozen(_cluster, servers):
    for server in servers:
        server.send(signal.SIGSTOP)
    yield
    for server in servers:
        server.send(signal.SIGCONT)


def cut_off(cluster, servers):
    return severed(cuts.cut(servers, cluster.servers), cuts.cut(cluster.servers + cluster.gateways, servers))


def drill_two_down(run, ways=(killed,)):
    """Two servers of a cell are killed. A read must fail, and name exactly that cell's keys."""
    drill = Drill(run)
    drill.start_load()
    insist(drill.client, drill.writing.address, "HUDDLE.ADMIN", "PAUSE")
    lost, reachable = drill.keys_by_cell()
    for down in ways:
        with down(run.cluster, run.cluster.cells()[0][:2]):
            time.sleep(1.5)  # the survivor may rightly answer until its lease has run out
            for verb in "MGET", "HUDDLE.FETCH":
                line = drill.client.call(drill.reading.address, verb, *lost, *reachable)
                named = (keys_by_word(line.get("error", ""), [*lost, *reachable]) or {}).get("UNAVAILABLE", [])
                run.expect("two servers down: exactly their keys fail", set(named) == set(lost), str(line))
            line = insist(drill.client, drill.reading.address, "MGET", *reachable)
            run.expect("two servers down: other cells go on", "reply" in line, str(line))
        drill.mended()


def drill_two_silent(run):
    """The same with two that are frozen, and with two that are cut off."""
    drill_two_down(run, ways=(frozen, cut_off))


def drill_one_down(run):
    """A leader is killed, frozen or cut off. Its cell must take a write and answer a read without it."""
    drill = Drill(run)
    drill.start_load()
    insist(drill.client, drill.writing.address, "HUDDLE.ADMIN", "PAUSE")
    key = drill.keys_by_cell()[0][0]
    for down in killed, frozen, cut_off:
        with down(run.cluster, run.cluster.cells()[0][:1]):
            serves = wait_for(lambda: "reply" in drill.write(key) and "reply" in drill.read(key), RECOVERY_SECONDS)
            run.expect("one server down: its cell serves", serves, down.__name__)
        drill.mended()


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


ALL = [
    drill_budget, drill_follower_races, drill_stranded, drill_follower_reads, drill_moves,
    drill_lost_replies, drill_old_disk, drill_unsynced, drill_one_down, drill_two_down, drill_two_silent,
    drill_capacity, drill_scans, drill_late_leader, drill_unrevoked_copy,
]  # fmt: skip
