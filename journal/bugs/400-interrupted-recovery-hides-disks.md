# 400. After an interrupted recovery, a later one calls a cell lost beside a sound disk

**Fixed.** A model reading the code suspected it, and a model working on recoveries showed it in virtual time.

**How it showed.** A recovery was interrupted, and run again. A cell later lost its disks, but for one of an earlier generation. The plan called the cell lost. That disk was either of the generation which the second run began, or had taken only the interrupted plan.

**Cause.** A disk is used only if the cluster went on from its generation. That was ruled out whenever two ancestors had one count, which an interrupted run always causes. And a disk was judged by its folder's generation, even if that had never written to it.

**Fix.** Another ancestor with the same count does no harm if the disk's generation descends from it. A recovery that goes on from the interrupted run instead now skips a count, so that it can't be mistaken for that case. A disk without an entry of its own generation also counts as one of the generation before.

**The option that lost,** on paper: each map could name its line of descent. Maps of 0.6 would still need the present rule.

**Tests.** `old_generations::a_disk_of_a_generation_that_followed_an_interrupted_run_is_salvaged`, and the two after it.

**Cost.** After a recovery that skips a count, no disk from before it is used, except those of the first generation. That takes a `--keep` that names a server of the interrupted run.
