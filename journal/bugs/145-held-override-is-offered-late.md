# 145. An override that waited for the upgrade is offered to a peer that has since served, and writes are lost

**Fixed.** Found by the simulation: seed 6504160 with `--wide --repairs`.
The option is gone. [`huddle recover`](../generations.md) finds the cell whole if its two servers answer, and otherwise gives them up by name. Their disks never join the new generation. The rest of this file is the record of 0.5's partial fix.

**How it showed.** The override on A waits for the upgrade's end. B and C then join by their own answers, and save writes while A is cut off, so that its override hasn't lapsed.
B is restored from a backup. It went on with A alone, by the override, and without those writes.

**Cause.** The override is offered only to the first process of each peer, once both have had it. But no process was noted while it was held back, so B's later one counted as its first.

**Fix.** Each peer's process is noted during that time too. The offer passes to a later one only while both have shown empty disks, and neither has pulled anything: two empty disks can't join without the override.
Once a process has been refused it, it passes no more.
A tester of the core found that it still passed while the other peer had never greeted, though that one can serve unheard. Now it then passes on only from an empty disk.
And a cell's override lapses if A sees a witness's [milestone](../rejoining.md#milestones) rise: a server that has answered it before now knows of a later entry than A had heard of.

**Still open.** The two may serve before either has shown A a disk with data, and A may see no milestone rise. It asks each second, and a witness that knows no more than A doesn't answer, so its first news never counts.
There is none in a cluster of three, and the coordinator's own override doesn't watch for one.
A then hears the same as from an old or empty disk beside a dead server, for which the override is meant.
`overrides::nor_does_it_if_neither_had_greeted` is expected to fail.

**Why no rule can close it.** B is backed up, and A is then cut off from every server.

1. B and C save `w`. C dies, B is restored, and the operator gives A the override, which gives `w` up. The cut ends.
2. The operator gives A the override. B and C save `w`. C dies, and B is restored. The cut ends.

A's disk and command are the same in both, B's backup is, and so is each message that A gets, to the millisecond (`overrides::writes_before_the_override_and_unheard_ones_after_it_look_the_same`).
Witnesses have the same milestone too. Only the order of two events that no server saw both of differs, and we compare no clocks. In the first the cell must serve, so it does in the second.
A time limit would only shorten the second: the override must wait for some peer, and `w` fits into any wait.

**Test.** `overrides::an_override_that_was_held_back_…` and those after it, in `crates/replica/tests/group`. `left_behind::an_override_lapses_…` and the one after it, in `crates/node/tests/cluster`.

**Cost.** The override must be given again if both peers had greeted it, and both restart before the cell serves. Restarts during the wait don't count while both are known to be empty.
So it must if one peer had greeted it during the wait, wasn't known to be empty, and restarts.
And so it must after a milestone has risen, even if the witness had only heard late of an earlier write. The log and the status say so.

**What failed.** At first the offer passed to each peer's latest process during the wait. A peer that had served, and was restored before the wait ended, then used it. Its hello is the same as after a restart for the upgrade,
so the rule now goes by what came before that hello.
