# 258. Two fast clocks delete keys early, under a leader whose clock is right

**Partly fixed.** The journal admitted it, and a model that read the journal listed it as a loss. Most of what is left can't be fixed.

**Cause.** The median of a cell's three clocks won, whatever had happened before, and whatever other clocks showed.

**Fix.** A time is in doubt, so that nothing is deleted which may be alive, in two cases.

- *The clocks have leapt to it,* and the cell's third clock hasn't. If that one is silent, the time that the two remember stands in for it. Each server saves such a dispute in its folder, so a restart doesn't settle it.
- *At least as many clocks agree on another.* Each server also asks six [outside its cell](../a-cells-time.md#clocks-outside-the-cell). That notices two or three clocks that were wrong at their start, or that drift together.

**What failed.** The first fix let the silent server's last reading cast the doubt. That was dropped after 7 s, and when it was kept, after the next step of the reader's own clock. Models testing the fix showed both.

**Tests.** `two_clocks_that_leap_dont_overrule_the_third`, and those that call `outlives`, in `crates/node/tests/cluster/wrong_clocks.rs`. The case is `record/leapt_clocks_win_after_a_second_step`.

**Cost.** Six more questions and answers for each server every 2 s. A cell that starts as a whole waits up to 0.3 s for a silent server's clock.
In a cluster of one cell with a dead server, a right step of the other two clocks leaves the time in doubt until the third is back or replaced. If the clocks of two lone cells start or drift over a second apart, both are in doubt.

## What is left, and why no system could do better

Keys still go early if most of the nine clocks that a cell hears are wrong, two of its own among them, and no clock of that cell was seen to stay behind as they leapt.

Take a cluster of three servers, which are switched off at noon with a key that expires at one. They start again, and two clocks show two o'clock while the third shows noon.

1. Perhaps no time has passed, and two clocks are fast. The key must stay.
2. Perhaps two hours have passed, and the third machine has no battery. That is one wrong clock, so the key must go, and new times to live must work.

Every disk, clock reading and message is the same in both runs, so any program does the same in both. It could refuse in both, but one wrong clock would then stop all expiring keys, which the promises rule out.
The same holds for a drift, since the monotonic clock drifts with the time of day. And if all clocks leap together, nothing tells that from a wrong time being set right.

The argument doesn't cover a large cluster in which only three neighbouring cells are wrong together. Each could hear more clocks than nine, at a cost in messages, and we haven't tried that.

`nothing_goes_early_if_most_clocks_of_the_cluster_were_fast_from_the_start` is expected to fail.
