#!/usr/bin/env python3
"""Tries the checks of counters, expiry, scans, flushes and transactions on bad records, and on good ones like them."""

import math
import unittest

from check_structures import counters, expiries, flushes, scans, unlike_redis
from structures import LISTED, STABLE

UNKNOWN, REFUSED = {"error": "UNKNOWN k"}, {"error": "UNAVAILABLE k"}


def line(kind, at, *replies, **notes):
    return {"kind": kind, "start": at, "end": at + 0.1, "replies": list(replies), "database": LISTED, **notes}


def additions(key, results, total):
    """One addition after another, with the tokens `a;`, `b;` and so on, and then a read."""
    adds = [line("add", at, result, key=key, token="abc"[at] + ";") for at, result in enumerate(results)]
    return [*adds, line("total", 9, total, key=key)]


def lease(prolonged, *reads):
    """The key expires at 5. A command at 4.5 prolongs it to 8, or tries to."""
    writes = [line("lease", 0, "OK", key="k", until=5), line("prolong", 4.5, prolonged, key="k", until=8)]
    return writes + [line("leases", at, [value], commands=[["MGET", "k"]]) for at, value in reads]


class Checks(unittest.TestCase):
    def tell_apart(self, check, good, bad):
        for lines in good:
            self.assertFalse(check(lines), lines)
        for lines in bad:
            self.assertTrue(check(lines), lines)

    def test_counters(self):
        good = [("count", [1, UNKNOWN], "2"), ("count", [1, UNKNOWN], "1"), ("log", [2, UNKNOWN, 4], "a;c;b;")]
        good += [("tally", [[1, 1], UNKNOWN], ["a;", "1", "total", "1"])]
        bad = [
            ("count", [1, 1], "2"), ("count", [1, 2], "1"), ("count", [1, UNKNOWN], "3"), ("count", [1, REFUSED], "2"),
            ("log", [UNKNOWN, UNKNOWN], "a;a;"), ("log", [2, UNKNOWN], "b;"), ("log", [REFUSED, UNKNOWN], "a;"),
            ("tally", [[1, 1], UNKNOWN], ["a;", "1", "b;", "1", "total", "1"]),
            ("tally", [UNKNOWN, UNKNOWN], ["a;", "2", "total", "2"]),
        ]  # fmt: skip
        self.tell_apart(counters, [additions(*case) for case in good], [additions(*case) for case in bad])

    def test_expiries(self):
        good = [lease(REFUSED, (4, "k"), (6, None)), lease(1, (6, "k"), (9, None)), lease(UNKNOWN, (6, None))]
        bad = [lease(REFUSED, (6, "k")), lease(REFUSED, (3, None)), lease(1, (6, None)), lease(1, (9, "k")), lease(0)]
        self.tell_apart(expiries, good, bad + [lease(UNKNOWN, (6, None), (7, "k"))])

    def test_expiries_on_any_clocks(self):
        good, bad = [lease(REFUSED, (3, None)), lease(REFUSED, (9, "k"))], [lease(REFUSED, (3, None), (4, "k"))]
        self.tell_apart(lambda lines: expiries(lines, math.inf), good, bad + [lease(0, (6, "k"))])

    def test_replies_without_an_order(self):
        def after(read, reply):
            return [line("imitate", 0, 2, reply, commands=[["HSET", "k", "a", "1", "b", "2"], [read, "k"]])]

        good = [after("HGETALL", ["b", "2", "a", "1"]), after("HKEYS", ["b", "a"]), after("TTL", -1)]
        bad = [after("HGETALL", ["b", "1", "a", "2"]), after("HKEYS", ["a"]), after("TTL", 5), after("TTL", -2)]
        self.tell_apart(unlike_redis, good, bad)

    def test_scans(self):
        keys = STABLE[LISTED]
        good = [[line("scan", 0, keys=keys + ["churn:1"])], [line("list", 0, keys, len(keys))]]
        bad = [[line("scan", 0, keys=wrong)] for wrong in (keys[1:], keys + keys[:1], keys + ["gone:1"], [])]
        self.tell_apart(scans, good, bad + [[line("list", 0, keys, len(keys) + 1)], [line("list", 0, [], REFUSED)]])

    def test_flushes(self):
        self.tell_apart(
            flushes, [[line("flush", 0, [None], expected=[None])]], [[line("flush", 0, ["v"], expected=[None])]]
        )

    def test_transactions(self):
        def after(outcome, value):
            commands = [["MULTI"], ["INCR", "j"], ["INCR", "k"], ["EXEC"]]
            first = line("imitate", 0, "OK", "QUEUED", "QUEUED", outcome, commands=commands)
            return [first, line("imitate", 1, "1", value, commands=[["GET", "j"], ["GET", "k"]])]

        good, bad = (
            [after([1, 1], "1"), after(REFUSED, None)],
            [after([1, 1], None), after(REFUSED, "1"), after([1, 2], "1")],
        )
        self.tell_apart(unlike_redis, good, bad)


if __name__ == "__main__":
    unittest.main()
