# 374. A recovery that 0.6 left half committed can't be finished after the upgrade

**Fixed.** A model testing the operator's tools found it.

**How it showed.** Some servers had entered the new generation, and the others stayed locked for good. No new plan could be drawn while they answered.

**Cause.** A server took only a charter of its own program's format.

**Fix.** It takes one of any format that it reads. The new coordinator then raises the map's format, as after any upgrade.

**Test.** `torn_entries::a_commit_that_an_earlier_release_began_is_finished`. The case `salvages/upgrade_wedges_an_interrupted_recovery` needs the program of 0.6, so CI leaves it out.

**Cost.** None.
