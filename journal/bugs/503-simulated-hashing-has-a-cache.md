# 503. `simulate --policy hash` reports a small part of hashing's fan-out

**Fixed.** A model found it while checking [bug 497](497-simulate-judges-by-the-format.md)'s fix.

**How it showed.** For 5,000 queries of 17 keys on 24 servers, it said "with hashing, a query touches 0.2 servers". A live cluster with `--placement hash` touched 6.7. For `builtin:tallow,scale=0.1` it said 0.7, and not 8.0.

**Cause.** The modelled hashing is a rival whose gateways cache whatever they read most, which live ones don't. That hardly mattered while a trace got one copy for 200,000 keys.
In 0.7 only captures got a gateway's 10,000, and so this error. The fix of 497 gave them to every format.

**Fix.** With `--policy hash`, `--copies` is 0 unless it is given. Giving it still models hashing with a cache, as the recorded comparisons do.

**Test.** `hashing_has_no_cache_unless_it_is_given_one`, in `huddle/tests/cluster/what_if.rs`.
