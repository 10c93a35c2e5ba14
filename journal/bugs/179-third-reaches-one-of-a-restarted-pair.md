# 179. A restarted pair doesn't serve if its excluded third reaches only one of them

**Fixed.** Found by a tester of the core, on real processes. 0.4 serves at once.

**How it showed.** A is excluded, and B and C are killed. All three start, and only the link between A and C is cut. The cell is down until C hears A, also if A dies meanwhile. No answer is wrong.

**Cause.** From the code: during [the pair's wait](../rejoining.md#eras), B hears A and C, and begins A's readmission. C hasn't joined yet. Its record no longer says that A is excluded, so it needs A's answer.
[Exclusion](../exclusion.md) accepts that wait after a crash in the midst of a readmission. The pair's wait has widened that moment to seconds.

**Fix.** A replica that has known no leader since it started puts a readmission off, once, for up to two leases (`put_off_readmission` in `crates/replica/src/exclusion.rs`).
B has both answers, so it joins at once, and C then joins by B's. The wait is bounded, because a partner with much to fetch must not keep the other two from serving.

A partner that needs longer to make its plan is still left waiting for the third, as is one that restarts beside a running leader. That is the wait of any restart beside a server that isn't excluded.

**Test.** `forks::a_restarted_pair_serves_though_…` in `crates/replica/tests/group`. On real processes the pair now serves within a second, and in 3.8 s during an upgrade.

**Cost.** Such a readmission begins up to 1.2 s later. If a partner dies in that time, the other two wait for it. No new message or field.
