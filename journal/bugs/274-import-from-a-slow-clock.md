# 274. An import or export drops live keys if Redis's clock is wrong

**Fixed.** A model trying earlier testers' leads found it.

**How it showed.** With Redis ten minutes behind, no session with 300 s left was copied, and the exit code was 0.

**Cause.** Expiries travel as times of day, and nothing compared the two clocks.

**Fix.** Each batch with an expiry measures Redis's clock, as `PEXPIRETIME` less `PTTL` or by `TIME`. Over a second
from the cluster's, the tool fails before it writes that batch. Shifting the expiries would make every second run,
and `verify`, find differences.

**Test.** `test_a_redis_with_a_wrong_clock_is_refused_once_a_key_has_an_expiry`, in
`.ci/stock/test_doubtful_copies.py`.

**Cost.** One more round trip for each such batch. An export needs `+time`.
