"""Shows that the judges beside judge.py accept sound records, and reject doctored ones."""

import kinds_judge
import losses
import services_judge
from atomic_judge import AtomicJudge, Event
from atomic_load import ACCOUNTS, PEGS, SETS, TWINS
from judge import Tally
from record import short


def event(client, start, end, commands, *replies):
    """`x` and `y` stand for two lists. A transaction needs only the reply of its `EXEC`."""
    names = {"x": b"list:x", "y": b"list:y", "''": b""}
    words = [[names.get(word, word.encode()) for word in command.split()] for command in commands.split(";")]
    return Event(client, "g0", start, end, words, ["OK"] * (len(words) - len(replies)) + list(replies))


def last(x, y):
    return event("final", 90, 91, "MGET x y", [x, y])


def both(reply):
    return event("a", 0, 9, "MULTI;APPEND x a,;APPEND y a,;EXEC", reply)


def each(name, keys, reply):
    return event("b", 1, 2, ";".join(["MULTI", *(f"{name} {key.decode()}" for key in keys), "EXEC"]), reply)


WHOLE = [both([2, 2]), last(b"a,", b"a,")]
IN_TURN = [event("a", 2, 3, "APPEND x a,", 2), event("b", 4, 5, "APPEND y b,", 2), last(b"a,", b"b,")]
PIPELINED = [event("a", 0, 9, "APPEND x a,;APPEND y b,", 2, 2), last(b"a,", b"b,")]
IN_DOUBT = [event("a", 0, 1, "APPEND x a,", "-UNKNOWN list:x"), last(b"b,a,", None)]
WATCH = [event("watcher", 0, 1, "WATCH x;MGET x", [None]), event("a", 2, 3, "APPEND x a,", 2)]

SOUND = [
    [*WHOLE, event("b", 1, 2, "MGET x y", [None, None]), event("b", 3, 4, "GET x;GET y", b"a,", b"a,")],
    [both("-UNKNOWN list:x list:y"), last(None, None)],
    [*IN_DOUBT, event("b", 2, 3, "APPEND x b,", 2)],
    [*WATCH, event("watcher", 4, 5, "MULTI;APPEND y b,;EXEC", None), last(b"a,", None)],
    [each("GET", ACCOUNTS, [b"99", b"101"] * 6), each("PEXPIRE", [b"lease:1", b"lease:2"], [0, 0])],
]
DOCTORED = [
    ("no_part", [*WHOLE, event("b", 1, 2, "MGET x y", [b"a,", None])]),
    ("no_part", [*WHOLE, event("b", 1, 2, "GET x;GET y;GET z", b"a,", None, "-UNAVAILABLE z")]),
    ("no_part", [*WHOLE, event("b", 1, 2, "BACKUP x y", [None, b"a,"])]),
    ("serial", [*WHOLE, event("b", 10, 11, "MGET x", [None])]),
    ("serial", [*IN_TURN, event("c", 1, 6, "MGET x y", [None, b"b,"])]),
    ("serial", [*WHOLE, event("b", 10, 11, "BACKUP x y", [None, None])]),
    ("serial", [*WHOLE, event("b", 1, 2, "GET x", b"a,"), event("c", 3, 4, "GET y", None)]),
    ("serial", [*WHOLE, event("b", 1, 2, "GET x", b"q,")]),
    ("serial", [both([2, 4]), last(b"a,", b"a,")]),
    ("serial", [*IN_TURN, event("c", 1, 6, "GET x;GET y", None, b"b,")]),
    ("serial", [*IN_TURN, event("c", 1, 6, "MULTI;GET x;GET y;EXEC", [None, b"b,"])]),
    ("serial", [*PIPELINED, event("b", 1, 2, "GET y", b"b,"), event("b", 3, 4, "GET x", None)]),
    ("serial", [*IN_DOUBT, event("a", 2, 3, "APPEND x b,", 2)]),
    ("serial", [*WATCH, event("watcher", 4, 5, "MULTI;APPEND y b,;EXEC", [2]), last(b"a,", b"b,")]),
    (
        "serial",
        [
            event("a", 0, 9, "EVAL text 0 y '' x a,", [b"", 2]),
            event("b", 0, 9, "EVAL text 0 x '' y b,", [b"", 2]),
            last(b"a,", b"b,"),
        ],
    ),
    (
        "serial",
        [
            event("a", 0, 1, "APPEND x a,;APPEND y b,", "-UNKNOWN list:x", 2),
            event("b", 2, 3, "GET x", None),
            last(b"a,", b"b,"),
        ],
    ),
    ("durable", [both([2, 2]), last(None, None)]),
    ("once", [both([2, 2]), last(b"a,a,", b"a,")]),
    ("not_applied", [both("-UNAVAILABLE list:x list:y"), last(b"a,", b"a,")]),
    ("atomic", [both("-UNKNOWN list:x list:y"), last(b"a,", None)]),
    ("whole", [both([2, "-UNAVAILABLE list:y"])]),
    ("short_errors", [both("-UNKNOWN" + " list:x" * 40)]),
    ("rules", [each("GET", ACCOUNTS, [b"99"] + [b"100"] * 11)]),
    ("rules", [each("GET", PEGS, [b"ring"] * 2 + [None] * 4)]),
    ("rules", [each("GET", TWINS, [b"v"] * 4 + [None])]),
    ("rules", [each("SMEMBERS", SETS, [[b"0"], [b"1"], [], []])]),
    ("expire_together", [each("PEXPIRE", [b"lease:1", b"lease:2"], [1, 0])]),
]

# A key is written at 1, 3 and 7, and recovered from 10 to 11. Each row has when its disk was complete, and two reads.
WRITES = [event("a", start, start + 1, f"SET r:1 v{start}", "OK") for start in (1, 3, 7)]
SOUND_LOSSES = [(5, b"v3", b"v3"), (5, b"v7", b"v7"), (None, None, None), (float("inf"), b"v7", b"v7")]
DOCTORED_LOSSES = [(5, b"v1", b"v1"), (5, None, None), (5, b"v7", b"v3"), (None, b"v7", b"v7"), (99, b"v3", b"v3")]


def objections(record):
    judge = AtomicJudge(tally := Tally(), lambda gateway, start, end: False)
    for it in record:
        judge.feed(it)
    judge.finish()
    return {check for check, entry in tally.checks.items() if entry[1]}


def objects_to_loss(complete_at, first, second):
    reads = [event("b", 12, 13, "GET r:1", first), event("b", 14, 15, "GET r:1", second)]
    losses.judge(WRITES + reads, losses.Loss(10, 11, complete_at), tally := Tally())
    return any(entry[1] for entry in tally.checks.values())


def by_redis(record, tally):
    kinds_judge.judge_by_redis(record, lambda *command: 1, tally)


def by_appends(record, tally):
    for check in objections(map(kinds_judge.as_appends, record)):
        tally.breach(check, "")


def in_turn(*steps):
    return [event("a", 2 * place, 2 * place + 1, *step) for place, step in enumerate(steps)]


def pushed(last_value):
    return [Event("a", "g0", 0, 1, [[b"RPUSH", b"list:x", ELEMENT]], [1]), event("final", 2, 3, "LRANGE x", last_value)]


def heard(*hearings):
    sent = in_turn(*((f"PUBLISH news {message}", 1) for message in "123"))
    return sent + [event("b", -1, 9, "SUBSCRIBE news", messages.split()) for messages in hearings]


ELEMENT, NAMES = short(kinds_judge.element(b"a,".rjust(kinds_judge.TOKEN_BYTES))), kinds_judge.NAMES
ZEROS = [word for name in NAMES for word in (name, b"0")]
EXPIRING = ("SET k v GET EX 9", None)
# Each has a judge, the check that must object if any may, and a record.
OTHERS = [
    (by_redis, None, in_turn(("LLEN own:1", 1), ("LPOP own:1", "!closed"), ("LLEN own:1", 0))),
    (by_redis, "as_redis", in_turn(("LPOP own:1", "-UNAVAILABLE own:1"), ("MULTI;LLEN own:1;EXEC", [0]))),
    (by_appends, None, pushed([ELEMENT])),
    (by_appends, "durable", pushed([(*ELEMENT[:2], 0)])),
    (by_appends, "once", pushed([ELEMENT] * 2)),
    (kinds_judge.judge_totals, None, [each("LRANGE", SETS, [NAMES[9:], NAMES[:9]]), each("HGETALL", SETS, [ZEROS])]),
    (kinds_judge.judge_totals, "totals", [each("LRANGE", SETS, [NAMES[8:], NAMES[:9]])]),
    (kinds_judge.judge_totals, "totals", [each("HGETALL", SETS, [[*ZEROS[:-1], b"1"]])]),
    (services_judge.judge_eviction, None, in_turn(EXPIRING, ("PERSIST k", 0), ("GET k", None))),
    (services_judge.judge_eviction, "never_evicted", in_turn(EXPIRING, ("PERSIST k", 1), ("GET k", None))),
    (services_judge.judge_eviction, "never_evicted", in_turn(EXPIRING, ("SET k w GET", b"v"), ("GET k", None))),
    (services_judge.judge_eviction, "evicted_stays_away", in_turn(EXPIRING, ("GET k", None), ("GET k", b"v"))),
    (services_judge.judge_messages, None, heard(b"1 2 3", b"1")),
    (services_judge.judge_messages, "heard_once", heard(b"1 2 2")),
    (services_judge.judge_messages, "one_order", heard(b"1 3 2")),
    (services_judge.judge_messages, "no_gap", heard(b"1 3")),
]


def main():
    for judge, check, record in OTHERS:
        judge(record, tally := Tally())
        found = {name for name, entry in tally.checks.items() if entry[1]}
        assert check in found if check else not found, f"{found} object to {record}, and `{check}` should"
    for record in SOUND:
        assert not objections(record), f"{objections(record)} reject {record}"
    for check, record in DOCTORED:
        assert check in objections(record), f"`{check}` accepts {record}"
    for case in SOUND_LOSSES + DOCTORED_LOSSES:
        assert objects_to_loss(*case) == (case in DOCTORED_LOSSES), case
    count = len(DOCTORED + DOCTORED_LOSSES) + sum(bool(check) for _, check, _ in OTHERS)
    print(f"The other judges reject {count} more.", flush=True)
