"""Judges the records of the clients in kinds.py, which use lists, sorted sets, hashes and sets."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

from atomic_judge import Event, fate
from atomic_load import Command, family
from judge import Tally
from record import failed, named, short

TOKEN_BYTES = 24
BOARDS, TABLES, QUEUES = family(b"board", 2), family(b"table", 2), family(b"queue", 2)
NAMES = [b"%04d" % number * 20 for number in range(600)]
READS = set(
    b"LRANGE LLEN LINDEX LPOS ZRANGE ZCARD ZRANK ZSCORE ZCOUNT HGETALL HLEN HMGET SMEMBERS SCARD SMISMEMBER".split()
)


def element(token: bytes) -> bytes:
    """Seventeen of these take over 16 KiB."""
    return token * 42


def is_lost(reply: Any) -> bool:
    """Whether this is silence or one of Huddle's own errors, and so no reply that Redis could give."""
    return failed(reply) and (reply[0] == "!" or named(reply) is not None)


def as_appends(event: Event) -> Event:
    """Pushes and ranges as the `APPEND`s and `GET`s of tokens that atomic_judge.py knows."""

    def token(recorded: Any) -> bytes:
        return recorded[0] if type(recorded) is tuple and short(element(recorded[0])) == recorded else b"damaged,"

    def command(words: Command) -> Command:
        if words[0] in (b"RPUSH", b"EVAL"):
            return [b"APPEND", words[-2], token(words[-1])]
        return [b"GET", words[1]] if words[0] in (b"LRANGE", b"ZRANGE") else words

    def reply(words: Command, given: Any) -> Any:
        if type(given) is list and words[0] == b"EXEC":
            return [reply(*pair) for pair in zip(event.commands[1:-1], given, strict=True)]
        if type(given) is list:
            whole = b"".join(map(token, given))
            return whole if event.client.startswith("final") else short(whole)
        return given * TOKEN_BYTES if type(given) is int else given

    replies = [reply(*pair) for pair in zip(event.commands, event.replies, strict=True)]
    return event._replace(commands=list(map(command, event.commands)), replies=replies)


def judge_totals(events: Iterable[Event], tally: Tally) -> None:
    """Boards and tables have every name, and their figures add up to 0. Each name is in one of the queues."""
    for event in events:
        name, reply = event.commands[-2 if len(event.commands) > 1 else 0][0], event.replies[-1]
        if is_lost(reply):
            continue
        if failed(reply) or (type(reply) is list and any(map(failed, reply))):
            tally.breach("totals", f"{event}: {name!r} got {reply}")
        elif name == b"HGETALL":
            total = sum(int(figure) for pairs in reply for figure in pairs[1::2])
            is_whole = all(sorted(pairs[::2]) == NAMES for pairs in reply)
            tally.expect("totals", is_whole and not total, f"{event}: total {total}, sizes {list(map(len, reply))}")
        elif name == b"LRANGE":
            tally.expect("totals", sorted(sum(reply, [])) == NAMES, f"{event}: queues of {list(map(len, reply))}")


def comparable(command: Command, reply: Any) -> Any:
    if failed(reply):
        return reply.split()[0]
    if command[0] == b"HGETALL":
        return sorted(zip(reply[::2], reply[1::2], strict=True))
    return sorted(reply) if command[0] == b"SMEMBERS" else reply


def judge_by_redis(events: Iterable[Event], redis: Callable[..., Any], tally: Tally) -> None:
    """Each key has one client, so Redis must give the same replies. A key is left after an unknown outcome."""
    left: set[bytes] = set()
    for event in events:
        commands: Sequence[Command] = event.commands
        replies = event.replies
        if commands[0][0] == b"MULTI":
            commands = commands[1:-1]
            replies = replies[-1] if type(replies[-1]) is list else [replies[-1]] * len(commands)
        for command, reply in zip(commands, replies, strict=True):
            keys = {word for word in command[1:] if word.startswith(b"own:")}
            if keys & left or (is_lost(reply) and fate(reply) == "maybe" and command[0] not in READS):
                left |= keys
            elif not is_lost(reply):
                expected, found = comparable(command, redis(*command)), comparable(command, reply)
                if found != expected:
                    tally.breach("as_redis", f"{event}: {str(command)[:150]} gave {str(found)[:120]}, not {expected}")
                    left |= keys
                tally.count("as_redis")
                if type(reply) is list and sum(len(it) for it in reply if type(it) is bytes) > 16 << 10:
                    tally.count(f"+large_{command[0].decode().lower()}")
