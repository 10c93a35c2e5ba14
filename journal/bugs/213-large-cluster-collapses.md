# 213. A cluster of 399 servers collapses far below its target

**Open.** No wrong answer was seen. [The run on separate machines](../runs/0.6-scale.md#the-first-limit) found it, and has the figures.

**How it showed.** The leader of one cell became full, probably by revoking a best-seller's copies at most servers for each write. Nearly every holder was then fenced, elections followed, and reads scattered as under hashing.
Offered 60,000 queries a second for five minutes, the cluster failed 37% of them.

**What we would try.** A limit on an item's holders, and one on the fences that a leader may order at once. [Bug 75's](../overload.md) thousand servers suggest the same of the messages that each fence costs.

**One stage is now shown in virtual time.** A leader whose 300 holders all answer one revocation 400 ms late fences all 300. `a_leader_that_hears_all_its_holders_late_does_not_fence_them_all` is expected to fail. It doesn't show that this is what made the large cluster collapse.

`scripts/machines.py` repeats the run, and `scripts/thousand.py --rows tenth` shows a like collapse on one machine.
