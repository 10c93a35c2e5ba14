"""Recording clients whose scripts use the time, and the checks of their record. Each takes the lines of one key."""

import itertools
import time
from collections import defaultdict

from check_scripting import DONE, of_kind, outcome
from scripting import current
from structures import CELLS

LIFE_MILLIS = 60_000
STEPS_BACK_MAX = 3  # a stamped key lives for 3 s and isn't moved, so it has few leaders
STAMP = """local now = redis.call('time') local micros = string.format('%.0f', now[1] * 1e6 + now[2])
    return {redis.call('append', KEYS[1], '.'), micros}"""
KEEP = "local left = redis.call('pttl', KEYS[1]) return left > 0 and redis.call('set', KEYS[1], 1, 'px', left)"
SAVE = "return redis.call('set', KEYS[1], 1, 'pxat', ARGV[1])"


def stamper(session, gateway, rng):
    """Learns the time, and its script's place among those on the key."""
    key = rng.choice(current("stamp"))
    session.send(gateway(), 0, [["EVAL", STAMP, 1, key]] * rng.choice([1, 1, 5]), "stamp", key=key)
    time.sleep(0.01)


def keeper(session, gateway, rng):
    """Writes a key again with the time to live that it has."""
    key = rng.choice(current("kept"))
    commands = [["SET", key, 1, "NX", "PX", 60 * LIFE_MILLIS], ["EVAL", KEEP, 1, key], ["PEXPIRETIME", key]]
    session.send(gateway(), 0, commands, "keep", key=key)
    if rng.random() < 0.05:
        session.send(gateway(), 0, [["HUDDLE.MOVE", rng.choice(CELLS), key]])
    time.sleep(0.02)


def saver(session, gateway, _rng):
    """Saves a new key for a minute, and asks how long it has left."""
    key, until = f"saved:{session.token()}", int(time.time() * 1000) + LIFE_MILLIS
    session.send(gateway(), 0, [["EVAL", SAVE, 1, key, until], ["PTTL", key]], "save", key=key, until=until)
    time.sleep(0.02)


def stamps(lines, error_millis):
    """No two scripts see one time. It steps back only with a new leader, and is never further off than a leader's."""
    seen = []
    for line in of_kind(lines, "stamp"):
        for place, micros in (reply for reply in line["replies"] if isinstance(reply, list)):
            seen.append((place, int(micros)))
            if not line["start"] * 1000 - error_millis <= int(micros) / 1000 <= line["end"] * 1000 + error_millis:
                yield f"by a wrong clock: {line}"
    times = [micros for _, micros in sorted(seen)]
    yield from (f"two scripts saw {a}" for a, b in itertools.pairwise(times) if a == b)
    if (steps := sum(b < a for a, b in itertools.pairwise(times))) > STEPS_BACK_MAX:
        yield f"the time went back {steps} times in {len(times)} scripts"


def keeps(lines, _error_millis):
    expiries = {line["replies"][-1] for line in of_kind(lines, "keep") if outcome(line) == DONE} - {-2}
    if len(expiries) > 1:
        yield f"its expiry went from {min(expiries)} to {max(expiries)}"


def saves(lines, error_millis):
    for line in of_kind(lines, "save"):
        least, most = (line["until"] - line[at] * 1000 for at in ("end", "start"))
        saved, left = line["replies"]
        if saved == "OK" and outcome(line) == DONE and not least - error_millis <= left <= most + error_millis:
            yield f"lost, or by a wrong clock: {line}"


STEPS = [stamper, stamper, stamper, keeper, keeper, saver]
CHECKS = {
    "each script has its own time, by its leader's clock": stamps,
    "a time to live that is written back doesn't change": keeps,
    "a script's expiry is saved, and counted down by its leader's clock": saves,
}


def verdicts_on(lines, error_millis):
    """No leader's time of day was off by more than `error_millis`."""
    by_key = defaultdict(list)
    for line in lines:
        by_key[line.get("key")].append(line)
    return {
        promise: [f"{key}: {breach}"[:900] for key, own in by_key.items() for breach in check(own, error_millis)]
        for promise, check in CHECKS.items()
    }
