"""Judges the record of `scripting.py`. Each check takes the lines of one key, and yields what is wrong."""

import bisect
import itertools
from collections import Counter, defaultdict

from scripting import WINDOW_MILLIS

ROUNDING_SECONDS = 0.002  # expiries are in whole milliseconds
DONE, REFUSED, UNKNOWN = "done", "refused", "unknown"


def outcome(line):
    reply = line["replies"][-1]
    if isinstance(reply, dict):
        return UNKNOWN if reply["error"].startswith(("UNKNOWN", "BROKEN")) else REFUSED
    return REFUSED if reply is None and line["commands"][-1] == ["EXEC"] else DONE


def of_kind(lines, *kinds):
    return [line for line in lines if line["kind"] in kinds]


def chronicles(lines):
    """The last value gives the order of all writes. Every reply must fit it, and so must real time."""
    reads = [line for line in of_kind(lines, "chronicle") if outcome(line) == DONE]
    if not (writes := of_kind(lines, "extend")):
        return
    last = max(reads, key=lambda line: line["start"])["replies"][0] or ""
    tokens = [token + ";" for token in last.split(";")[:-1]]
    ends = dict(zip(tokens, itertools.accumulate(map(len, tokens))))
    if len(ends) != len(tokens) or "".join(tokens) != last or set(ends) - {line["token"] for line in writes}:
        yield f"a token is doubled or made up in {last[:300]}"
    events = []  # (start, end, the length that it left or saw, whether it wrote)
    for line in writes:
        token, how, reply = line["token"], outcome(line), line["replies"][-1]
        if token in ends and (how == REFUSED or line["way"] == "overstep"):
            yield f"applied, though refused: {line}"
        elif how == DONE and token not in ends:
            yield f"lost, or acknowledged beyond a limit: {line}"
        elif token in ends:
            said = {"watch": line.get("at"), "script": reply if how == DONE else None}.get(line["way"])
            if (
                said not in (None, ends[token] - len(token))
                or (line["way"], how) == ("append", DONE)
                and reply != ends[token]
            ):
                yield f"not atomic, since its token ends at {ends[token]}: {line}"
            events.append((line["start"], line["end"] if how == DONE else float("inf"), ends[token], True))
    for line in reads:
        value = line["replies"][0] or ""
        if not last.startswith(value) or value[-1:] not in ";":
            yield f"a value that never was: {line}"
        events.append((line["start"], line["end"], len(value), False))
    events.sort(key=lambda event: event[1])
    times, longest = [event[1] for event in events], list(itertools.accumulate((event[2] for event in events), max))
    for start, _, length, is_write in events:
        if (earlier := bisect.bisect_left(times, start)) and length < longest[earlier - 1] + is_write:
            yield f"at {start} the length was {length}, after {longest[earlier - 1]} had been seen"


def locks(lines):
    """A lock is certainly held from its reply until its time to live could be over, or its release is sent."""
    spans = {}
    for line in sorted(of_kind(lines, "acquire", "renew", "release"), key=lambda line: line["start"]):
        token, [reply], lasts = line["token"], line["replies"], line["millis"] / 1000 - ROUNDING_SECONDS
        if line["kind"] == "acquire":
            spans |= {token: [line["end"], line["start"] + lasts]} if reply == "OK" else {}
        elif reply == 0 and line["end"] < spans[token][1]:
            yield f"lost before its time: {line}"
        elif line["kind"] == "renew" and reply == 1:
            spans[token][1] = line["start"] + lasts
        elif line["kind"] == "release" and outcome(line) != REFUSED:
            spans[token][1] = line["start"] if reply == 1 else min(spans[token][1], line["start"])
    held = sorted((since, until, token) for token, (since, until) in spans.items() if since < until)
    yield from (f"held twice: {one}, {other}" for one, other in itertools.pairwise(held) if other[0] < one[1])


def windows(lines):
    """Each window has an expiry, lasts its time, loses and doubles no token, and never comes back."""
    lines, members = of_kind(lines, "window"), defaultdict(list)
    sent = {line["token"]: line for line in lines}
    for line in lines:
        if outcome(line) == DONE:
            value, left = line["replies"][0]
            members[value.split(";")[0] + ";"].append(line)
            if not 0 <= left <= WINDOW_MILLIS or not value.endswith(line["token"]):
                yield f"a wrong reply: {line}"
    seen, spans = Counter(), []
    for first, own in members.items():
        values = sorted((line["replies"][0][0] for line in own), key=len)
        yield from (f"{b} doesn't follow {a}" for a, b in itertools.pairwise(values) if not b.startswith(a))
        seen.update(token + ";" for token in values[-1].split(";")[:-1])
        ends_after = sent[first]["start"] + WINDOW_MILLIS / 1000 - ROUNDING_SECONDS
        spans.append((min(line["end"] for line in own), max(ends_after, *(line["start"] for line in own)), first))
    yield from (f"{token} counted {n} times" for token, n in seen.items() if n > (outcome(sent[token]) != REFUSED))
    spans = sorted(span for span in spans if span[0] < span[1])
    yield from (f"two windows at once: {a}, {b}" for a, b in itertools.pairwise(spans) if b[0] < a[1])


def doubts(lines):
    yield from (str(line) for line in of_kind(lines, "doubt") if outcome(line) == DONE)


def pools(lines):
    """A token leaves at most once, and only a take of unknown outcome may have swallowed one."""
    puts, takes = {line["token"]: outcome(line) for line in of_kind(lines, "put")}, of_kind(lines, "take")
    found = Counter(line["replies"][0] for line in takes if isinstance(line["replies"][0], str))
    for line in [line for line in of_kind(lines, "pool") if outcome(line) == DONE][-1:]:
        found.update(line["replies"][0])
    yield from (f"{token} found {n} times" for token, n in found.items() if n > (puts.get(token, REFUSED) != REFUSED))
    missing = [token for token, how in puts.items() if how == DONE and token not in found]
    if len(missing) > sum(outcome(line) == UNKNOWN for line in takes):
        yield f"lost: {missing}"


CHECKS = {
    "scripts, watches and transactions are atomic, at most once, and whole or nothing": chronicles,
    "a lock is never held twice, nor lost early": locks,
    "a script's window expires on time, and counts each call once": windows,
    "a watched transaction doesn't run after a change, even back": doubts,
    "a set loses and doubles no member": pools,
}


def verdicts_on(lines):
    by_key = defaultdict(list)
    for line in lines:
        by_key[line.get("key")].append(line)
    return {
        promise: [f"{key}: {breach}"[:900] for key, own in by_key.items() for breach in check(own)]
        for promise, check in CHECKS.items()
    }
