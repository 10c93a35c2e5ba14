# 80. With no fault, one write to a loud set ran out of time

**Open.**

**How it showed.** Once, in the audit's `written_set_limited` with seed 4711, while a server waited for its core 89% of the time.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): the audit's `written_set_limited --seed 4711`. It shows the bug only now and then.

**Cost.** None so far.
