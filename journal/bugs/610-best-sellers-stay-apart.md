# 610. Written best-sellers gather only by luck

**Open.** Nothing is lost, and no answer is wrong. A model that listed the eased tests found it.

**How it showed.** `written_best_sellers_neither_ping_pong_nor_spend` allows a fan-out of 3.0, and ran only seed 1 of `contended`. Hashing gives 12.9.

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| fan-out in the second half | 2.0 | 2.4 | **3.1** | **3.1** | 2.9 | 2.4 |

**Cause.** The best-sellers either gather in the first seconds, or [stay apart](../crowded-rents.md). We didn't trace why they don't gather later.

**What was tried.** With seed 3, `simulate` names the move budget, and one of 10,000 in place of 300 gives 2.3. But the run spends under a tenth of the smaller one, so that is only a lead. No change to the policy was tried.

**Tests.** `written_best_sellers_gather_whatever_the_seed`, in `tools/placement-sim/tests/workloads/hard.rs`, is expected to fail. With all six seeds no item goes back and forth, and the budget and the read limit hold.
