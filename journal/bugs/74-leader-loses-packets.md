# 74. A leader that loses large packets stops writes for up to 3.5 s

**Open.**

**How it showed.** Writes of 2 KB stopped for 2.5 s through every gateway, against a promise of 2 s.

**Cause.** Any request at all counts as a sign that routers reach it, so it waits 2 s before it hands over (`cell/src/reachability.rs`).

**Fix.** None yet. An idea: hand over sooner when two routers complain.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `leader_that_gets_no_large_packets`.

**Cost.** None so far.
