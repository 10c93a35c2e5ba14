"""How the reply to a transaction is read, since a wrong reading would hide a refused write that was applied."""

import unittest

from hasty import fate


class Fates(unittest.TestCase):
    def test_a_key_that_an_error_leaves_out_was_written(self):
        self.assertEqual(fate("k", {"error": "UNAVAILABLE a b (overloaded)"}), "written")
        self.assertEqual(fate("k", [{"error": "UNAVAILABLE a"}, 7]), "written")

    def test_any_other_failure_stands(self):
        for text in "UNAVAILABLE a k (overloaded)", "UNKNOWN k UNAVAILABLE a", "EXECABORT discarded", "BROKEN":
            self.assertEqual(fate("k", {"error": text}), {"error": text})
        self.assertEqual(fate("k", [["v"], {"error": "UNKNOWN k"}]), {"error": "UNKNOWN k"})
        self.assertIsNone(fate("k", None))
