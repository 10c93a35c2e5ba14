# 179. A restarted pair doesn't serve if its excluded third reaches only one of them

**Open.** Found by a tester of the core, on real processes. 0.4 serves at once.

**How it showed.** A is excluded, and B and C are killed. All three start, and only the link between A and C is cut. The cell is down until C hears A, also if A dies meanwhile. No answer is wrong.

**Cause.** From the code: during [the pair's wait](../rejoining.md#eras), B hears A and C, and begins A's readmission. C hasn't joined yet. Its record no longer says that A is excluded, so it needs A's answer.
[Exclusion](../exclusion.md) accepts that wait after a crash in the midst of a readmission. The pair's wait has widened that moment to seconds.

**No fix has been tried.** To try: while either partner is still asking, neither begins a readmission unless both have heard the third.

**Test.** `forks::a_restarted_pair_serves_though_…` in `crates/replica/tests/group` is expected to fail.
