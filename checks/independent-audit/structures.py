"""Recording clients for everything beyond plain strings. `check_structures.py` judges their record.

A line is one batch, sent at once: {"kind", "start", "end", "database", "commands", "replies", ...notes}.
A reply is a value, {"error": text}, or {"error": "BROKEN"} if none came. Times are the time of day, as expiries are.
"""

import json
import time

from load import query
from record import Connection, GatewayError

COUNTERS, COMPARED, SCANNED, LISTED, FLUSHED = 1, (2, 3), 5, 6, range(7, 15)  # databases; the catalogue has 4 and 15
STABLE = {SCANNED: [f"stable:{n}" for n in range(300)], LISTED: [f"stable:{n}" for n in range(250, 400)]}
GONE = [f"gone:{n}" for n in range(40)]
CHURN = [f"churn:{n}" for n in range(40)]
LEASE_SECONDS = 2
CELLS = list(range(4))  # where keys are moved to; a scenario that changes the cells may keep it up to date


class Session:
    """One sequential client, with a connection for each gateway and database. It never sends a command twice."""

    def __init__(self, folder, name):
        self.name, self.serial, self.connections, self.memory = name, 0, {}, {}
        (folder / "structures").mkdir(exist_ok=True)
        self.log = open(folder / "structures" / f"{name}.jsonl", "a", buffering=1)

    def token(self):
        self.serial += 1
        return f"{self.name}.{self.serial};"

    def send(self, gateway, database, commands, kind=None, **notes):
        """Returns the replies. Only a batch with a kind is written down."""
        commands, replies, place = [list(map(str, words)) for words in commands], [], (gateway, database)
        try:
            if place not in self.connections:
                connection = Connection(gateway)
                connection.call(["SELECT", str(database)])
                if self.memory.get("speaks RESP3"):
                    connection.call(["HELLO", "3"])
                self.connections[place] = connection
        except OSError:
            time.sleep(0.05)
            return [{"error": "UNAVAILABLE (not sent)"}] * len(commands)
        start = time.time()
        try:
            self.connections[place].send_all(commands)
            replies.extend(self.connections[place].read_keeping_errors() for _ in commands)
        except (OSError, GatewayError):
            del self.connections[place]
            replies += [{"error": "BROKEN"}] * (len(commands) - len(replies))
        if kind:
            line = {"kind": kind, "start": start, "end": time.time(), "database": database, "client": self.name}
            print(json.dumps(line | {"commands": commands, "replies": replies} | notes), file=self.log)
        return replies

    def insist(self, gateway, database, commands, kind=None, **notes):
        """Only for what is safe to repeat."""
        end = time.monotonic() + 60
        while any(map(is_error, replies := self.send(gateway(), database, commands, kind, **notes))):
            if time.monotonic() > end:
                raise RuntimeError(f"{commands[0][:3]} failed for a minute: {str(replies)[:200]}")
            time.sleep(0.1)
        return replies


def is_error(reply):
    return isinstance(reply, dict)


def counter_keys(period):
    """They change every 3 s, so that their values stay short."""
    return [f"{shape}:{period}:{n}" for shape in ("count", "log", "tally") for n in range(2)]


def counter(session, gateway, rng):
    """Several clients add to one key: by INCR, by APPEND, or by a MULTI that raises a total and adds a field."""
    key, token = rng.choice(counter_keys(int(time.time() / 3))), session.token()
    tally = [["MULTI"], ["HINCRBY", key, token, 1], ["HINCRBY", key, "total", 1], ["EXEC"]]
    write, read = {
        "count": ([["INCR", key]], "GET"),
        "log": ([["APPEND", key, token]], "GET"),
        "tally": (tally, "HGETALL"),
    }[key.split(":")[0]]
    if rng.random() < 0.5:
        session.send(gateway(), COUNTERS, write, "add", key=key, token=token)
    else:
        session.send(gateway(), COUNTERS, [[read, key]], "total", key=key)
    time.sleep(0.02)


def lease_keys(period):
    return [f"lease:{period}:{n}" for n in range(4)]


def leaser(session, gateway, rng):
    """Makes keys that expire together, and tries to prolong two of them at the last moment."""
    period = int(time.time() / LEASE_SECONDS) + 1
    keys, deadline = lease_keys(period), (period + 0.75) * LEASE_SECONDS
    for key in keys:
        session.send(gateway(), 0, [["SET", key, key, "PXAT", int(deadline * 1000)]], "lease", key=key, until=deadline)
    time.sleep(max(0, period * LEASE_SECONDS + 0.01 - time.time()))


def prolonger(session, gateway, rng):
    period = int(time.time() / LEASE_SECONDS + 0.25)
    deadline, key = (period + 0.75) * LEASE_SECONDS, rng.choice(lease_keys(period)[:2])
    time.sleep(max(0, deadline - rng.choice([0, 0.001, 0.003, 0.01, 0.05, 0.3]) - time.time()))
    command, until = rng.choice(
        [(["PERSIST", key], 1e18), (["PEXPIREAT", key, int(deadline + 1.5) * 1000], int(deadline + 1.5))]
    )
    session.send(gateway(), 0, [command], "prolong", key=key, until=until)
    time.sleep(max(0, deadline + 0.01 - time.time()))


def lease_reader(session, gateway, rng):
    """Reads them beside many different sets, so that gateways may keep copies of them."""
    period = int(time.time() / LEASE_SECONDS)
    keys = lease_keys(period) + rng.sample(lease_keys(period - rng.choice([1, 1, 2, 5])), 2)
    session.send(gateway(), 0, [["MGET", *keys], ["EXISTS", *query(rng)]], "leases")
    time.sleep(0.005)


def random_command(rng, key, token):
    field, later = rng.choice("abn"), 4_000_000_000_000 + rng.randrange(10**6)
    return rng.choice([
        ["SET", key, token], ["SET", key, 7, "KEEPTTL"], ["SET", key, token, "NX", "PXAT", later], ["GET", key],
        ["SET", key, token, "XX", "GET"], ["GETDEL", key], ["GETEX", key, "PERSIST"], ["APPEND", key, "1"],
        ["SETRANGE", key, 2, "9"], ["STRLEN", key], ["INCRBY", key, 3], ["DECR", key], ["DEL", key], ["DEL", key],
        ["HSET", key, "a", token, "b", token], ["HSETNX", key, field, 1], ["HINCRBY", key, "n", 2], ["HLEN", key],
        ["HDEL", key, field, "a"], ["HMGET", key, "a", "b", "n"], ["HMGET", key, "a", "b", "n"], ["TYPE", key],
        ["PEXPIREAT", key, later, *rng.choice([[], ["GT"], ["NX"]])], ["PEXPIREAT", key, 1], ["PERSIST", key],
        ["PEXPIRETIME", key], ["EXISTS", key], ["GET", key],
    ])  # fmt: skip


def rarer_command(rng, key, token):
    """The commands that `random_command` leaves out. No expiry here is near, and none is compared with another."""
    field, day = rng.choice("abn"), 86_400
    return rng.choice([
        ["SETNX", key, token], ["SETEX", key, day, token], ["PSETEX", key, day * 1000, 5], ["GETSET", key, 1.5],
        ["MSET", key, token], ["MGET", key], ["GETRANGE", key, 1, -2], ["SUBSTR", key, 0, 3], ["INCR", key],
        ["DECRBY", key, 2], ["INCRBYFLOAT", key, 0.25], ["GETEX", key, "EX", day], ["UNLINK", key], ["UNLINK", key],
        ["UNLINK", key], ["TOUCH", key], ["HMSET", key, field, token, "n", 1], ["HGET", key, field], ["HGETALL", key],
        ["HEXISTS", key, field], ["HKEYS", key], ["HVALS", key], ["HSTRLEN", key, field], ["HSCAN", key, 0],
        ["HINCRBYFLOAT", key, field, 0.5], ["HRANDFIELD", key, 9], ["EXPIRE", key, day], ["EXPIRE", key, -1],
        ["PEXPIRE", key, day * 1000, "XX"], ["EXPIREAT", key, 4_000_000_000], ["TTL", key], ["PTTL", key],
        ["EXPIRETIME", key],
    ])  # fmt: skip


def rarer_imitator(session, gateway, rng):
    session.memory["speaks RESP3"] = True
    imitator(session, gateway, rng, rarer_command)


def imitator(session, gateway, rng, command_of=random_command):
    """Sends pipelines and transactions on keys of its own, the same names in two databases, for Redis to repeat."""
    pool = session.memory.setdefault("keys", [])
    pool += [f"own:{session.token()}" for _ in range(18 - len(pool))]
    database, keys = rng.choice(COMPARED), rng.sample(pool, 3)
    commands = [command_of(rng, rng.choice(keys), session.token()) for _ in range(rng.choice([1, 4, 16]))]
    commands = [["MULTI"], *commands, ["EXEC"]] if rng.random() < 0.4 else commands
    replies = session.send(gateway(), database, commands, "imitate")
    if any(is_error(reply) and reply["error"].startswith(("UNKNOWN", "BROKEN")) for reply in replies):
        pool[:] = [key for key in pool if key not in keys]  # such a write may still land, so they are left alone
    elif rng.random() < 0.15:
        session.send(gateway(), database, [["HUDDLE.MOVE", rng.choice(CELLS), *keys]])
    time.sleep(0.02)


def prepare_scans(session, gateway):
    for database, keys in STABLE.items():
        writes = [["HSET", key, "a", "b"] if n % 3 else ["SET", key, "v"] for n, key in enumerate(keys + GONE)]
        session.insist(gateway, database, writes + [["HUDDLE.MOVE", 1, *GONE]])
        session.insist(gateway, database, [["DEL", *GONE[:20]], *[["PEXPIRE", key, 1] for key in GONE[20:]]])
    time.sleep(0.1)


def scanner(session, gateway, rng, databases=STABLE):
    """Takes each page from any gateway."""
    cursor, keys, database = "0", [], rng.choice(list(databases))
    while True:
        [(cursor, page)] = session.insist(gateway, database, [["SCAN", cursor, "COUNT", rng.choice([5, 40, 300])]])
        keys += page
        if cursor == "0":
            break
    session.send(gateway(), database, [["PING"]], "scan", keys=keys)
    session.send(gateway(), LISTED, [["KEYS", "*"], ["DBSIZE"]], "list")
    time.sleep(0.1)


def flusher(session, gateway, rng):
    """After a flush that failed, it goes on to another database, since that flush may still be applied."""
    databases = session.memory.setdefault("databases", list(FLUSHED))
    keys, token = [f"flushed:{n}" for n in range(24)], session.token()
    if databases:
        written = session.send(gateway(), databases[0], [["MSET", *[word for key in keys for word in (key, token)]]])
        session.send(gateway(), databases[0], [["HUDDLE.MOVE", rng.choice(CELLS), *keys[:12]]])
        if written == ["OK"]:
            session.insist(gateway, databases[0], [["MGET", *keys]], "flush", expected=[token] * 24)
        if written == ["OK"] == session.send(gateway(), databases[0], [["FLUSHDB"]]):
            session.insist(gateway, databases[0], [["MGET", *keys]], "flush", expected=[None] * 24)
        else:
            databases.pop(0)
    time.sleep(1.5)


def stirrer(session, gateway, rng):
    """Keeps all these keys moving, and other keys coming and going."""
    database, keys = rng.choice([
        (COUNTERS, counter_keys(int(time.time() / 3))[rng.randrange(2) :: 2]),
        (0, lease_keys(int(time.time() / LEASE_SECONDS))[rng.randrange(2) :: 2]),
        *[(database, rng.sample(keys, 20)) for database, keys in STABLE.items()],
    ])  # fmt: skip
    session.send(gateway(), database, [["HUDDLE.MOVE", rng.choice(CELLS), *keys]])
    session.send(gateway(), SCANNED, [["SET", rng.choice(CHURN), "v", "PX", 500], ["DEL", rng.choice(CHURN)]])
    time.sleep(0.1)


STEPS = [counter] * 5 + [imitator] * 3 + [lease_reader, stirrer] * 2 + [leaser, prolonger, scanner, flusher]
