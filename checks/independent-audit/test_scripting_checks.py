"""Each check of `check_scripting.py` passes a good record, and objects to each bad one."""

import unittest

from check_scripting import chronicles, doubts, locks, pools, windows
from script_clocks import keeps, saves, stamps

LOST, REFUSED = {"error": "UNKNOWN k"}, {"error": "UNAVAILABLE k"}


def line(kind, start, reply, command="EVAL", **notes):
    return {"kind": kind, "start": start, "end": start + 0.01, "commands": [[command]], "replies": [reply], **notes}


def extend(start, token, reply, way="script", **notes):
    return line("extend", start, reply, "EXEC" if way == "watch" else "EVAL", token=token, way=way, **notes)


def read(start, value):
    return line("chronicle", start, value)


def lock(kind, start, token, reply):
    return line(kind, start, reply, token=token, millis=100)


def window(start, value, left=50):
    return line("window", start, [value, left], token=value[-2:])


class ScriptingChecks(unittest.TestCase):
    def judge(self, check, good, *bad):
        self.assertEqual(list(check(good)), [])
        for record in bad:
            self.assertTrue(list(check(record)), record)

    def test_chronicles(self):
        first = extend(0, "a;", 0)
        self.judge(
            chronicles,
            [first, extend(1, "b;", LOST), extend(2, "c;", 2), read(3, "a;c;"), read(4, "a;c;b;")],
            [first, read(1, None)],
            [first, read(1, "a;a;")],
            [first, read(1, None), read(2, "a;")],
            [read(-1, "a;"), first, read(1, "a;")],
            [first, extend(1, "b;", REFUSED), read(2, "a;b;")],
            [first, extend(1, "b;", LOST, "overstep"), read(2, "a;b;")],
            [first, extend(1, "b;", 0), read(2, "a;b;")],
            [first, extend(1, "b;", None, "watch", at=2), read(2, "a;b;")],
            [first, extend(1, "b;", ["OK"], "watch", at=0), read(2, "a;b;")],
        )

    def test_locks(self):
        first = lock("acquire", 0, "a", "OK")
        self.judge(
            locks,
            [first, lock("release", 0.02, "a", LOST), lock("acquire", 0.03, "b", "OK"), lock("acquire", 1, "c", "OK")],
            [first, lock("acquire", 0.05, "b", "OK")],
            [first, lock("renew", 0.08, "a", 1), lock("acquire", 0.12, "b", "OK")],
            [first, lock("acquire", 0.2, "b", "OK"), lock("release", 0.4, "a", 1)],
            [first, lock("release", 0.05, "a", 0)],
        )

    def test_windows(self):
        first = window(0, "a;")
        self.judge(
            windows,
            [first, window(0.1, "a;b;"), window(0.2, "c;")],
            [first, window(0.05, "b;")],
            [first, window(0.02, "a;b;"), window(0.04, "a;c;")],
            [first, window(0.2, "b;"), window(0.3, "a;c;")],
            [first, window(0.1, "a;b;b;")],
            [window(0, "a;", left=-1)],
        )

    def test_doubts(self):
        self.judge(doubts, [line("doubt", 0, None, "EXEC")], [line("doubt", 0, ["OK"], "EXEC")])

    def test_pools(self):
        put, empty = line("put", 0, 1, token="a;"), line("pool", 9, [])
        self.judge(
            pools,
            [put, line("take", 1, LOST), empty],
            [put, empty],
            [put, line("take", 1, "a;"), line("pool", 9, ["a;"])],
            [line("put", 0, REFUSED, token="a;"), line("pool", 9, ["a;"])],
        )

    def test_stamps(self):
        def seen(*times):
            return [line("stamp", 1, [place, str(1_000_000 + micros)]) for place, micros in enumerate(times)]

        self.judge(lambda lines: stamps(lines, 2), seen(1, 5, 3), seen(1, 1), seen(5, 4, 3, 2, 1), seen(200_000))

    def test_keeps(self):
        first = line("keep", 0, 5000)
        good = [first, line("keep", 1, REFUSED), line("keep", 2, 5000)]
        self.judge(lambda lines: keeps(lines, 2), good, [first, line("keep", 1, 5001)])

    def test_saves(self):
        def left(millis):
            return [line("save", 1, None, until=61_000) | {"replies": ["OK", millis]}]

        self.judge(lambda lines: saves(lines, 2), left(59_995), left(-2), left(60_200), left(59_800))
