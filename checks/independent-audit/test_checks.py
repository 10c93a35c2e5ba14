#!/usr/bin/env python3
"""Tries the checks on histories that are known to be bad, and on good ones that look like them."""

import itertools
import random
import unittest

from aftermath import busy_servers, is_whole, overspent, undercounted
from bounds import busiest_window
from check import Audit, out_of_order
from linearize import ANY, IS, IS_NOT, KEEP, Step, first_impossible, passes
from observer import compare
from record import name_of, value_of
from scenarios.move_orders import misreported_moves


def history(*lines):
    """Each line is (start, end, command, reply); a reply that begins with '-' is an error."""
    return Audit(
        {"start": start, "end": end, "command": command.split(), "final": start >= 100}
        | {"census": start >= 200}
        | ({"error": reply[1:]} if str(reply).startswith("-") else {"reply": reply})
        for start, end, command, reply in lines
    )


def is_linearizable(*lines):
    return not any(map(first_impossible, history(*lines).steps.values()))


def status(items=0, held=0, budget=2):
    servers, cells = [{"id": 0, "bytes": held}], [{"id": 0, "items": items}]
    return {"capacity": 100, "move_budget": budget, "moves": 0, "servers": servers, "cells": cells}


def by_brute_force(steps):
    """Tries every order of the steps, with and without each unknown one."""

    def works(order):
        value = None
        for at, step in enumerate(order):
            if not passes(step, value) or any((later.end or 1e9) < step.start for later in order[at:]):
                return False
            value = value if step.result == KEEP else step.result
        return True

    choices = itertools.product(*[[step] if step.end else [step, None] for step in steps])
    return any(works(order) for choice in choices for order in itertools.permutations(filter(None, choice)))


A, B = (0, 1, "SET k a", "OK"), (2, 3, "SET k b", "OK")
MAYBE_B, SLOW_B = (2, 3, "SET k b", "-UNKNOWN k"), (2, 9, "SET k b", "OK")

BAD = {
    "stale read": [A, B, (4, 5, "GET k", "a")],
    "lost write": [A, (4, 5, "MGET j k", [None, None])],
    "false MISSING": [A, (4, 5, "HUDDLE.FETCH j k", "-UNAVAILABLE j MISSING k")],
    "absent key left unnamed": [(4, 5, "HUDDLE.FETCH j k", "-MISSING j")],
    "read from the future": [(0, 1, "GET k", "b"), MAYBE_B],
    "new and then old": [A, SLOW_B, (3, 4, "GET k", "b"), (5, 6, "GET k", "a")],
    "deleted value returns": [A, (2, 3, "DEL k", 1), (4, 5, "EXISTS k", 1)],
    "deleted twice": [A, (2, 5, "DEL k", 1), (2, 5, "DEL k", 1)],
    "two winners of NX": [(0, 2, "SET k a NX", "OK"), (0, 2, "SET k b NX", "OK")],
    "two winners of IFEQ": [A, (2, 4, "SET k b IFEQ a", "OK"), (2, 4, "SET k c IFEQ a", "OK")],
    "IFEQ wrongly refused": [A, (2, 4, "SET k b IFEQ a", None)],
    "UNAVAILABLE but applied": [(2, 3, "SET k b", "-UNAVAILABLE k"), (4, 5, "GET k", "b")],
    "FULL but applied": [(2, 3, "MSET j a k b", "-FULL k"), (4, 5, "GET k", "b")],
    "unnamed key of MSET unwritten": [(2, 3, "MSET j a k b", "-FULL k"), (4, 5, "GET j", None)],
    "resent write": [MAYBE_B, (4, 5, "GET k", "b"), (6, 7, "SET k c", "OK"), (8, 9, "GET k", "b")],
}
GOOD = {
    "old and then new": [A, SLOW_B, (3, 4, "GET k", "a"), (5, 6, "GET k", "b")],
    "unknown write lands late": [A, MAYBE_B, (4, 5, "GET k", "a"), (8, 9, "GET k", "b")],
    "unseen write explains a refusal": [MAYBE_B, (4, 5, "SET k c NX", None)],
    "unknown delete": [A, (2, 3, "DEL k", "-UNKNOWN k"), (4, 5, "GET k", "a"), (6, 7, "GET k", None)],
}


class Checks(unittest.TestCase):
    def test_known_histories(self):
        for name, lines in (BAD | GOOD).items():
            self.assertEqual(is_linearizable(*lines), name in GOOD, name)

    def test_agrees_with_brute_force(self):
        rng, good = random.Random(1), 0
        for _ in range(3000):
            steps = []
            for n in range(5):
                start, operand = rng.uniform(0, 4), rng.choice([None, None, "v0", "v1"])
                end, result = start + rng.uniform(0, 4), rng.choice([KEEP, None, f"v{n}", f"v{n}"])
                test = rng.choice([ANY, IS, IS_NOT])
                if test == IS_NOT and operand:
                    operand = None  # clients only compare with values that they have read
                unknown = test == ANY and result != KEEP and rng.random() < 0.5
                steps.append(Step(start, None if unknown else end, test, operand, result))
            expected = by_brute_force(steps)
            good += expected
            self.assertEqual(first_impossible(steps) is None, expected, steps)
        self.assertTrue(300 < good < 2700, good)

    def test_pipeline_order(self):
        def piped(*pairs):
            line = {"start": 1, "end": 2, "piped": True}
            return out_of_order(line | {"command": words.split(), "reply": reply} for words, reply in pairs)

        a, b = ("SET piped:k a", "OK"), ("SET piped:k b", "OK")
        self.assertFalse(piped(a, ("GET piped:k", "a"), b, ("GET piped:k", "b")))
        self.assertTrue(piped(a, b, ("GET piped:k", "a")))
        self.assertTrue(piped(a, ("GET piped:k", "b"), b))

    def test_damaged_or_misplaced_value(self):
        value = value_of("k", "w.1.40")
        self.assertEqual(name_of("k", value), "w.1.40")
        for key, wrong in ("k", value[:-1]), ("k", value[:-1] + "?"), ("j", value):
            self.assertIn("DAMAGED", name_of(key, wrong))

    def test_malformed_replies(self):
        for reply in ["a"], "-ERR oops", "-UNAVAILABLE", "-UNAVAILABLE other", "-UNKNOWN k":
            self.assertTrue(history((0, 1, "MGET j k", reply)).malformed, reply)
        self.assertTrue(history((0, 1, "HUDDLE.FETCH k", [1, [None]])).malformed)

    def test_unread_key(self):
        self.assertTrue(history(A, (100, 101, "HUDDLE.STATUS", status())).read_back())

    def test_two_owners(self):
        self.assertTrue(history((100, 101, "HUDDLE.LOCATE k", [0]), (102, 103, "HUDDLE.LOCATE k", [1])).one_owner())
        for items in 0, 1, 2:
            census = history(A, (200, 201, "HUDDLE.LOCATE k", [0]), (202, 203, "HUDDLE.STATUS", status(items)))
            self.assertEqual(bool(census.one_owner()), items != 1)

    def test_over_capacity(self):
        self.assertTrue(history((0, 1, "HUDDLE.STATUS", status(held=101))).capacity())
        hidden = [(100, 101, "MGET k", ["w.1.90"]), (100, 101, "HUDDLE.LOCATE k", [0])]
        self.assertTrue(history(*hidden, (102, 103, "HUDDLE.STATUS", status())).capacity())

    def test_over_budget(self):
        limit = (0, 1, "HUDDLE.STATUS", status())
        self.assertTrue(history(limit, (0, 1, "HUDDLE.MOVE 1 j k", 2), (58, 59, "HUDDLE.MOVE 0 k", 1)).budget())
        self.assertTrue(history(limit, *[(n, n + 0.5, "HUDDLE.LOCATE k", [n % 2]) for n in range(4)]).budget())
        self.assertEqual(busiest_window([(0, 1, 2), (59, 61, 1)]), 2)

    def test_lowered_capacity(self):
        first, held = (0, 1, "HUDDLE.STATUS", status()), (2, 3, "HELD 0", 90)
        for reply, is_breach in ("OK", True), ("-ERR no", False), ("-UNKNOWN", False):
            self.assertEqual(
                bool(history(first, held, (4, 5, "HUDDLE.ADMIN CAPACITY 80", reply)).capacity()), is_breach
            )
        lower, higher = (1, 1.5, "HUDDLE.ADMIN CAPACITY 80", "OK"), (2.5, 9, "HUDDLE.ADMIN CAPACITY 95", "OK")
        self.assertTrue(history(first, lower, held).capacity())
        self.assertFalse(history(first, lower, higher, held).capacity())
        self.assertTrue(history(first, (4, 5, "HUDDLE.ADMIN CAPACITY 100", "-ERR no")).capacity())

    def test_lowered_budget(self):
        moved = (0, 1, "HUDDLE.STATUS", status()), (2, 3, "HUDDLE.MOVE 1 j k", 2)
        pending = (4, 5, "HUDDLE.ADMIN BUDGET 1", "PENDING")
        self.assertTrue(history(*moved, (4, 5, "HUDDLE.ADMIN BUDGET 1", "OK")).budget())
        self.assertTrue(history(*moved, pending, (60, 61, "HUDDLE.STATUS", status(budget=1))).budget())
        self.assertFalse(history(*moved, pending, (62, 63, "HUDDLE.STATUS", status(budget=1))).budget())

    def test_misreported_move(self):
        def breaches(outcome, owners):
            return misreported_moves([
                {"command": ["HUDDLE.LOCATE", "j", "k"], "reply": [0, 0]},
                {"command": ["HUDDLE.MOVE", "1", "j", "k"], **outcome},
                {"command": ["HUDDLE.LOCATE", "j", "k"], "reply": owners},
            ])  # fmt: skip

        for outcome, good, bad in (
            ({"reply": 1}, [0, 1], [1, 1]),
            ({"reply": 2}, [1, 1], [0, 1]),
            ({"error": "UNAVAILABLE"}, [0, 0], [0, 1]),
            ({"error": "UNKNOWN"}, [0, 1], [0, 2]),
        ):
            self.assertFalse(breaches(outcome, good))
            self.assertTrue(breaches(outcome, bad))

    def test_an_eviction_excuses_only_a_way_home(self):
        def lines(owners):
            return [
                {"command": ["HUDDLE.LOCATE", "j", "k"], "reply": [0, 2]},
                {"command": ["HUDDLE.MOVE", "1", "j", "k"], "reply": 2},
                {"command": ["HUDDLE.LOCATE", "j", "k"], "reply": [1, 1]},
                {"command": ["HUDDLE.LOCATE", "j", "k"], "reply": owners},
            ]

        self.assertFalse(misreported_moves(lines([1, 2]), evicts=True))
        self.assertTrue(misreported_moves(lines([2, 1]), evicts=True))
        self.assertTrue(misreported_moves(lines([1, 2])))

    def test_uncounted_server(self):
        captured = [(1.1, 7000, b"..fan:3:0"), (1.2, 7003, b"fan:3:1.."), (1.3, 7006, b"fan:30:1")]
        self.assertTrue(compare([(1, 3, 1)], captured))
        self.assertFalse(compare([(1, 3, 2)], captured))

    def test_a_cut_excuses_only_servers_that_were_not_seen(self):
        captured = [(1.1, 7000, b"fan:3:0"), (1.2, 7003, b"fan:3:1")]
        self.assertTrue(compare([(1, 3, 3)], captured))
        self.assertFalse(compare([(1, 3, 3)], captured, may_be_fewer={0}))
        self.assertTrue(compare([(1, 3, 1)], captured, may_be_fewer={0}))
        self.assertTrue(compare([(0, 4, 1), (1, 3, 3)], captured, may_be_fewer={0}))


def mended(moves=0, health="healthy", open_moves=0, staged_bytes=0):
    return {
        "moves": moves,
        "move_budget": 100,
        "coordinator": {"up": True},
        "cells": [{"servers": [0, 1, 2], "health": health, "leader": 0, "bytes": 50}],
        "servers": [{"id": 0, "open_moves": open_moves, "staged_bytes": staged_bytes}],
    }


class Aftermath(unittest.TestCase):
    def test_a_cell_that_stays_degraded(self):
        self.assertTrue(is_whole(mended()))
        self.assertFalse(is_whole(mended(health="degraded")))

    def test_a_move_that_never_ends(self):
        self.assertTrue(busy_servers([mended(open_moves=1), mended(staged_bytes=9), mended(health="degraded")]))
        self.assertFalse(busy_servers([mended(open_moves=1), mended()]))

    def test_bytes_that_no_cell_counts(self):
        self.assertTrue(undercounted({"a": "w.1.40", "b": "w.2.40"}, mended()))
        self.assertFalse(undercounted({"a": "w.1.40", "b": None}, mended()))

    def test_the_count_of_moves(self):
        def statuses(*readings):
            return [{"start": at, "end": at + 0.1, "reply": status} for at, status in readings]

        self.assertTrue(overspent(statuses((0, mended(0)), (59, mended(101)))))
        self.assertFalse(overspent(statuses((0, mended(0)), (30, mended(100)), (61, mended(200)))))
        self.assertFalse(overspent(statuses((0, mended(0, "degraded")), (1, mended(101)))))


if __name__ == "__main__":
    unittest.main()
