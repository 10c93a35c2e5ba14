# 56. Small writes to a wide set stop a cell's writes

**Open.**

**How it showed.** 2,000 small `SADD`s to a set of 130,000 members stopped all of its cell's writes for 30 s after the clients had left. Restarts didn't help.

**Cause.** A leader bounds its unapplied entries by their bytes, but an entry costs what its item does.

**Fix.** None yet. An idea: count the named items' sizes at admission.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `small_writes_to_a_wide_set_stop_a_cell`.

**Cost.** None so far.
