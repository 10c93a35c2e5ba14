"""Judges the records of services.py: of keys that may be evicted, and of published messages."""

import itertools
from collections.abc import Iterable

from atomic_judge import Event, fate
from judge import Tally
from record import failed


def judge_eviction(events: Iterable[Event], tally: Tally) -> None:
    """Each key has one client. It may vanish only while it has an expiry, and then stays away."""
    values: dict[bytes, object] = {}
    expiring: set[bytes] = set()
    left: set[bytes] = set()
    for event in events:
        (name, key, *words), reply = event.commands[0], event.replies[0]
        if name != b"GET" and fate(reply) == "maybe":
            left.add(key)
        if name == b"SET":  # The scenario's cells always have much to evict.
            tally.expect("makes_room", not str(reply).startswith("-FULL"), f"{event}: {reply}")
        if failed(reply) or key in left:
            continue
        if name == b"PERSIST":
            tally.expect("evicted_stays_away", not reply or key in expiring, f"{event}: {key!r} had an expiry again")
            if key in expiring:
                tally.count("+persisted" if reply else "+evicted")
                values[key] = values[key] if reply else None
            expiring.discard(key)
            continue
        if reply is None and key in expiring:  # A `SET` has the option `GET`, so it is a read too.
            tally.count("+evicted")
            expiring.remove(key)
        else:
            check = (
                "evicted_stays_away" if values.get(key) is None else "latest" if key in expiring else "never_evicted"
            )
            tally.expect(check, reply == values.get(key), f"{event}: {key!r} was {reply}, not {values.get(key)}")
        values[key] = words[0] if name == b"SET" else reply
        if name == b"SET":
            (expiring.add if b"EX" in words else expiring.discard)(key)


def judge_messages(events: Iterable[Event], tally: Tally) -> None:
    """A `SUBSCRIBE` is recorded from its confirmation to its connection's end, with all that it heard as its reply."""
    record = list(events)
    published = {it.commands[0][2]: it for it in record if it.commands[0][0] == b"PUBLISH"}
    successors: dict[bytes, bytes] = {}
    for event in (it for it in record if it.commands[0][0] == b"SUBSCRIBE" and it.replies[0]):
        heard, distinct = event.replies[0], set(event.replies[0])
        is_sound = len(distinct) == len(heard) and distinct <= published.keys()
        if not tally.expect("heard_once", is_sound, f"{event} heard a message twice, or one that nobody sent"):
            continue
        for first, second in itertools.pairwise(heard):
            is_late = not failed(published[second].replies[0]) and published[second].end < published[first].start
            is_same = successors.setdefault(first, second) == second
            tally.expect("one_order", is_same and not is_late, f"{event} heard {second!r} straight after {first!r}")
        for message, it in published.items():
            if not failed(it.replies[0]) and event.start < it.start and it.end < published[heard[-1]].start:
                tally.expect("no_gap", message in distinct, f"{event} missed {message!r}, and heard later ones")
