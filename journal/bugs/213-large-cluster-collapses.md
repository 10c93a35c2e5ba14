# 213. A cluster of 399 servers collapses far below its target

**Partly fixed.** No wrong answer was seen. [The run on separate machines](../runs/0.6-scale.md#the-first-limit) found it, and has the figures.

**How it showed.** The leader of one cell became full, probably by revoking a best-seller's copies at most servers for each write. Nearly every holder was then fenced, elections followed, and reads scattered as under hashing.
Offered 60,000 queries a second for five minutes, the cluster failed 37% of them.

**Cause,** as far as counts in virtual time show it. Nothing limited an item's holders, a slow leader fenced them all, every cell followed it, and every owner asked every panel.

**Fix.** [Each of those stages has a bound](../fence-storms.md).

**Test.** The node's `fence_storms::`, `a_leader_that_hears_all_its_holders_late_does_not_fence_them_all`, and `grantor::tests` in `copies`.
What is left has `a_slow_spell_leaves_no_convoy_of_queries`, which is expected to fail: a snapshot repeats without limit while writes overtake it.
[Stamps](../stamps.md) cure that, but are still off. With them, `nor_does_it_if_the_counter_dies` is expected to fail.

**Cost.** Once more than 16 holders have fallen silent within 10 s, a write to their keys waits about a second, and longer at a leader that is short of CPU. An item that is very often written has fewer copies.

**What is left.** [0.7 collapsed too](../runs/0.7-scale.md), by repeated rounds, and [`checks/large-run`](../large-run.md) shows that on one machine. In 0.6's run, the hot read group failed most reads with hardly any fences, so that may have a second cause.

In virtual time, a cell whose requests wait for 150 ms costs only the queries that need it. At 400 ms it also cuts the router's limit on bytes, which all queries share, and reads of other cells are refused.
That may be the second cause. `so_does_one_that_is_jammed`, in the router's `windows.rs`, is expected to fail. The limit counts such waits on purpose, since [windows alone didn't hold a crowd back](../measured-waits.md#what-failed).

**In 0.8,** [cutoffs](../cutoffs.md) have replaced that control. `so_does_one_that_is_jammed` and `nor_does_it_if_the_counter_dies` now pass. A loud group hasn't been run at the full size since.
