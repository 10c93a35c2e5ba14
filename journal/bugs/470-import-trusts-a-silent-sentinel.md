# 470. An import from a replaced primary exits with 0 if its Sentinels are slow

**Fixed.** A model reading the tests of imports for races found it. It is a gap in [bug 269's fix](269-follow-stays-on-the-old-primary.md).

**How it showed.** A Sentinel knew of a failover, and was paused. An import from the old primary exited with 0, and Huddle lacked what had been written to the new one. `verify` and `export` share the check.

**Cause.** The tool listened to the Sentinels for 3 s, and each speaks every 2 s. If it heard none, it took that for "no failover".

**Fix.** It waits up to 15 s for the first to speak, and otherwise fails.

**Test.** The end of `test_a_primary_that_a_sentinel_has_replaced_does_not_count`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** The tools fail while all subscribers of `__sentinel__:hello` are silent, as when the only Sentinel's machine has just vanished.
