# 600. An import from an empty Huddle fails with "no database is selected"

**Fixed.** A model that followed the manual as a user found it.

**How it showed.** It failed for a source without keys, and succeeded once that had one.

**Cause.** The tool finds the databases by selecting each until one is refused. After that a gateway answers nothing until the next `SELECT`, and with no key to copy there was none. The finder suspected `INFO`, which plays no part.

**Fix.** The search ends by selecting its first database again.

**Test.** `test_a_flush_of_keys_with_short_lives_fails_an_export_to_another_huddle`, in `.ci/stock/test_false_successes.py`, begins with such an import.

**Cost.** One command.
