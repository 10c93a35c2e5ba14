# 228. A plain `MGET` shows a later write without an earlier one

**Fixed.** It was a wrong answer, which the manual admitted. A model testing reads through a gateway that was often paused saw it in 3% of them.

**Cause.** To spare it a second round, an `MGET`, a `HUDDLE.FETCH` and the library's `fetch` asked again only after writes of several keys.

**Fix.** Every query follows the one rule of [snapshots](../snapshots.md), and the other is deleted.

**Tests.** `an_mget_or_a_fetch_never_shows_a_later_write_without_an_earlier_one`, on real processes. The judges of the simulation and of the promises no longer excuse any read.

**Cost.** A query that meets a write of which its gateway hadn't heard asks its other cells again. When that rule was first tried, it doubled the p99 and left the median as it was.
