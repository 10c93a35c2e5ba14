# 374. A recovery that 0.6 left half committed can't be finished after the upgrade

**Fixed.** A model testing the operator's tools found it.

**How it showed.** Some servers had entered the new generation, and the others stayed locked for good. No new plan could be drawn while they answered.

**Cause.** A server took only a charter of its own program's format.

**Fix.** It takes one of any format that it reads. The new coordinator then raises the map's format, as after any upgrade.

**Test.** `torn_entries::a_commit_that_an_earlier_release_began_is_finished`. On real processes, `fixtures::states::a_recovery_that_0_7_left_half_committed_is_finished` opens folders that 0.7 left so.

**Cost.** None.
