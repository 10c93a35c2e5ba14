"""The judge of known bugs excuses a failure only where bugs.txt expects it, and only with its symptom alone."""

import unittest

from known_bugs import STATES, Row, objection, read_rows

LOST = "known: FAIL a_case: b'new' was confirmed, and GET gave b'old'\n0 of 1 cases pass\n"
SLOW = "hangs: FAIL a_case: no write succeeded for 3.1 s\n0 of 1 cases pass\n"
UNCOPIED = "\tBREACH x1\ta loud set was really copied\n\t\t\t6 copies, with cells 3% busy\n"
STALE = "\tBREACH x2\teach key is linearizable (1)\n\t\t\tk: an old value\n"


def excusing(exit_code, output, symptom="no write succeeded for", is_release=False):
    """The states in which this outcome is accepted."""
    return {state for state in STATES if not objection(Row(1, state, "a_case", symptom), exit_code, output, is_release)}


def accepts(name, output):
    (row,) = (row for row in read_rows() if row.name == name)
    return not objection(row, 1, output)


class Judge(unittest.TestCase):
    def test_a_pass_is_right_unless_the_bug_is_open(self):
        self.assertEqual(excusing(0, ""), set(STATES) - {"open", "heavy"})

    def test_the_symptom_is_excused_only_where_it_is_expected(self):
        self.assertEqual(excusing(1, SLOW), {"open", "heavy", "rare", "timed"})

    def test_a_miss_counts_before_a_release(self):
        self.assertEqual(excusing(1, SLOW, is_release=True), {"open", "heavy"})

    def test_a_hang_is_never_excused(self):
        self.assertEqual(excusing(None, SLOW), set())
        self.assertEqual(excusing(1, "hangs: NO VERDICT a_case: no end in 400 s\n"), set())
        self.assertEqual(excusing(1, "FAILED loud_sets  0 faults 1050 s\n"), set())

    def test_another_failure_is_never_excused(self):
        self.assertEqual(excusing(1, LOST), set())
        self.assertEqual(excusing(1, "Traceback: no write succeeded for\n"), set())

    def test_the_symptom_hides_no_other_breach(self):
        self.assertIn("rare", excusing(1, UNCOPIED, "really copied"))
        self.assertEqual(excusing(1, UNCOPIED + STALE, "really copied"), set())
        line = "two_down  84 s, scheduled up to 1.07 s late: BROKE script_deadline"
        self.assertIn("rare", excusing(1, line + " {'names': 3.1}", "BROKE script_deadline"))
        self.assertEqual(excusing(1, line + ", durable", "BROKE script_deadline"), set())
        self.assertEqual(excusing(1, line + "; DIDN'T FINISH: it left no result", "BROKE script_deadline"), set())

    def test_a_surge_may_be_slow_but_not_wrong(self):
        for line in "FAIL server_surge: capacity 9/s; goodput at 2x 50%", "void server_surge: capacity was understated":
            self.assertTrue(accepts("125-server_surge", f"{line}; 0 wrong answers"))
            self.assertFalse(accepts("125-server_surge", f"{line}; 10 wrong answers"))

    def test_only_an_open_bug_may_lose_a_write(self):
        for row in read_rows():
            self.assertTrue(row.state == "open" or objection(row, 1, LOST), row.name)
