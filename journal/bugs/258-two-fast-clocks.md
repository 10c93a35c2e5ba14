# 258. Two fast clocks delete keys early, under a leader whose clock is right

**Partly fixed.** The journal admitted it, and a model that read the journal listed it as a loss.

**Cause.** The median won, whatever had happened before.

**Fix.** Each server remembers the time that it last believed. Two clocks that have leapt away from every such memory don't overrule a third that goes on from one. The time is then in doubt until the clocks agree, and nothing is deleted that may be alive.
The same holds for two slow clocks, and if the right clock is a follower's.

**Test.** `two_clocks_that_leap_dont_overrule_the_third`, in `crates/node/tests/cluster/wrong_clocks.rs`.

**What is left.** Two clocks still win if no running server has seen them leap: they were wrong when all three started, or they drifted by under 2%. They also win if the third was silent already.
Every message is then the same as if the third clock were the wrong one. Since one wrong clock must not make keys expire late, no rule inside a cell can serve both. Clocks of other cells could break the tie.
`two_clocks_that_were_fast_from_the_start_delete_nothing_early` is expected to fail.

**Cost.** If all three clocks were wrong, and only two are set right, commands that depend on the difference fail until the third is set or replaced.
