"""Judges the record of `structures.py`. Each check takes its lines, and returns the breaches."""

import bisect
import contextlib
import itertools
import math
import subprocess
from collections import Counter, defaultdict

from cluster import wait_for
from record import Connection, keys_by_word
from structures import GONE, LISTED, STABLE, is_error

REDIS_PORT = 18999
ROUNDING_SECONDS = 0.002  # expiries are whole milliseconds


def is_refused(reply):
    return is_error(reply) and reply["error"].startswith(("UNAVAILABLE", "FULL"))


def is_failure(reply):
    return is_refused(reply) or is_error(reply) and reply["error"].startswith(("UNKNOWN", "BROKEN"))


def by_key(lines, *kinds):
    groups = defaultdict(list)
    for line in lines:
        if line["kind"] in kinds:
            groups[line["key"]].append(line)
    return groups.items()


def observed(key, line):
    """How many additions a reply shows, or how many bytes for a log; and the tokens, if it shows them."""
    reply, shape = line["replies"][-1], key.split(":")[0]
    if line["kind"] == "add":
        return reply[1] if shape == "tally" else reply, None
    if shape == "count":
        return int(reply or 0), None
    if shape == "log":
        return len(reply or ""), [token + ";" for token in (reply or "").split(";")[:-1]]
    fields = dict(zip(reply[::2], map(int, reply[1::2])))
    return fields.pop("total", 0), [token for token, count in fields.items() for _ in range(count)]


def misadded(key, lines):
    """A total never falls, holds each acknowledged addition once, and holds nothing else but unknown ones."""
    adds = [line for line in lines if line["kind"] == "add" and not is_refused(line["replies"][-1])]
    answered = sorted((line for line in lines if not is_error(line["replies"][-1])), key=lambda line: line["end"])
    ends, seen = [line["end"] for line in answered], [observed(key, line) for line in answered]
    highest = [0, *itertools.accumulate((total for total, _ in seen), max)]

    def weight(add):
        return len(add["token"]) if key.startswith("log") else 1

    for line, (total, tokens) in zip(answered, seen):
        earlier, possible = bisect.bisect_left(ends, line["start"]), [add for add in adds if add["start"] < line["end"]]
        least = highest[earlier] + (weight(line) if line["kind"] == "add" else 0)
        if not least <= total <= sum(map(weight, possible)):
            yield f"{key}: {total} is not between {least} and {sum(map(weight, possible))}: {line}"
        if tokens is not None:
            certain = {add["token"] for add in answered[:earlier] if add["kind"] == "add"}
            is_whole = len(tokens) == len(set(tokens)) and (key.startswith("log") or total == len(tokens))
            if not (is_whole and certain <= set(tokens) <= {add["token"] for add in possible}):
                yield f"{key}: an addition is lost, repeated, partial or was refused: {line}"
    results = Counter(total for line, (total, _) in zip(answered, seen) if line["kind"] == "add")
    yield from (f"{key}: {count} additions returned {total}" for total, count in results.items() if count > 1)
    yield from (
        f"{key}: {line}" for line in lines if is_error(line["replies"][-1]) and not is_failure(line["replies"][-1])
    )


def counters(lines):
    return [breach for key, group in by_key(lines, "add", "total") for breach in misadded(key, group)]


def expiries(lines, clock_error_seconds=0):
    """A key is there until its expiry, gone after it, and never comes back. Only the last holds on any clocks."""
    margin = ROUNDING_SECONDS + clock_error_seconds
    reads, breaches = defaultdict(list), []
    for line in lines:
        if line["kind"] == "leases" and not is_error(line["replies"][0]):
            for key, value in zip(line["commands"][0][1:], line["replies"][0]):
                reads[key].append((line["start"], line["end"], value))
    for key, writes in by_key(lines, "lease", "prolong"):
        lease = next((line for line in writes if line["kind"] == "lease"), None)
        if not lease or lease["replies"] != ["OK"]:
            continue
        prolonged = [line for line in writes if line["kind"] == "prolong" and not is_refused(line["replies"][0])]
        earliest = max([lease["until"]] + [line["until"] for line in prolonged if line["replies"] == [1]])
        latest = max([lease["until"]] + [line["until"] for line in prolonged if line["replies"] != [0]])
        own = [read for read in reads[key] if read[0] > lease["end"]]
        own += [
            (line["start"], line["end"], None)
            for line in prolonged
            if line["replies"] == [0] and line["start"] > lease["end"]
        ]
        first_gone = min((end for _, end, value in own if value is None), default=math.inf)
        if first_gone < earliest - margin:
            breaches.append(f"{key} was gone at {first_gone}, but lasts until {earliest}: {writes}")
        for start, _, value in own:
            if value is not None and (value != key or start > min(first_gone, latest + margin)):
                breaches.append(f"{key} was {value} at {start}; it lasts until {latest}, and was gone at {first_gone}")
    return breaches


def scans(lines):
    breaches = []
    for line in lines:
        keys = line["keys"] if line["kind"] == "scan" else line["replies"][0] if line["kind"] == "list" else {}
        if not is_error(keys):
            found, expected = (
                Counter(key for key in keys if not key.startswith("churn:")),
                Counter(STABLE[line["database"]]),
            )
            if found != expected:
                extra, deleted = list(found - expected), set(found) & set(GONE)
                breaches.append(
                    f"{line['kind']} at {line['end']}: lacks {list(expected - found)}, adds {extra} {deleted}"
                )
        if line["kind"] == "list" and not is_error(size := line["replies"][1]) and size != len(STABLE[LISTED]):
            breaches.append(f"DBSIZE at {line['end']} was {size}")
    return breaches


def flushes(lines):
    answered = [line for line in lines if line["kind"] == "flush" and not is_error(line["replies"][0])]
    return [str(line) for line in answered if line["replies"][0] != line["expected"]]


@contextlib.contextmanager
def redis():
    process = subprocess.Popen(["redis-server", "--port", str(REDIS_PORT), "--save", ""], stdout=subprocess.DEVNULL)
    connections = []

    def connect():
        with contextlib.suppress(OSError):
            connections.append(Connection(f"127.0.0.1:{REDIS_PORT}", log_in=False))
        return connections

    try:
        wait_for(connect, 30)
        yield connections[0]
    finally:
        process.kill()
        process.wait()


def applied(line):
    """The (command, reply) pairs that took effect. A reply is `...` where an error hid it."""
    commands, replies = line["commands"], line["replies"]
    if commands[0] != ["MULTI"]:
        first_unknown = next(
            (n for n, reply in enumerate(replies) if is_failure(reply) and not is_refused(reply)), None
        )
        return [pair for pair in zip(commands[:first_unknown], replies) if not is_refused(pair[1])]
    if not is_failure(replies[-1]):
        return list(
            zip(commands[1:-1], replies[-1] if isinstance(replies[-1], list) else itertools.repeat(replies[-1]))
        )
    every_key = [command[1] for command in commands[1:-1]]
    named = {key for keys in (keys_by_word(replies[-1]["error"], every_key) or {}).values() for key in keys}
    return [(command, ...) for command in commands[1:-1] if command[1] not in named]


def comparable(command, reply):
    """Leaves out of a reply what Redis doesn't define, or what depends on the moment of a replay."""
    verb = command[0]
    if is_error(reply):
        return reply
    if verb == "HSCAN":
        return reply[0], comparable(["HGETALL"], reply[1])
    if verb == "HGETALL":
        return sorted(zip(reply[::2], reply[1::2]))
    if verb in ("HKEYS", "HVALS", "HRANDFIELD"):
        return sorted(reply)
    return min(reply, 1) if verb in ("TTL", "PTTL", "EXPIRETIME") else reply


def unlike_redis(lines):
    """Gives Redis each client's commands one by one, leaving out those that Huddle refused."""
    breaches = []
    with redis() as connection:
        for line in lines:
            if line["kind"] == "imitate":
                pairs = applied(line)
                connection.send_all([["SELECT", str(line["database"])], *(command for command, _ in pairs)])
                connection.read()
                for command, reply in pairs:
                    expected = connection.read_keeping_errors()
                    if reply is not ... and comparable(command, expected) != comparable(command, reply):
                        breaches.append(f"{command} gave {reply}, but in Redis {expected}: {line}")
    return breaches


def verdicts_on(lines, clock_error_seconds=0):
    return {
        "an addition counts once, and a MULTI is atomic for its key": counters(lines),
        "a key expires on time, and never comes back": expiries(lines, clock_error_seconds),
        "SCAN, KEYS and DBSIZE have each lasting key once, and no absent one": scans(lines),
        "a flush deletes every key, and none that is written later": flushes(lines),
        "pipelines and transactions give Redis's replies, in each database": unlike_redis(lines),
    }
