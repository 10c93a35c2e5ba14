# 94. A gateway of 0.3 calls a set a hash

**Fixed.** Found by the check of the promises.

**How it showed.** Through a gateway of 0.3, `TYPE` of a set gave `hash`, and `SCAN ... TYPE hash` listed it.

**Cause.** 0.3 knows no sets, so `item/src/draft.rs` answered `Projection::KindBefore0_4` with the nearest kind.

**Fix.** `TYPE` of a set now gives `WRONGTYPE` there. That program filters its scans by itself, and asks servers the same for every one. After an error it would leave the key
out of `SCAN`, `KEYS` and `DBSIZE`. So servers give it no answer for a set (`crates/item/src/lib.rs`), and a scan that meets one ends as `UNAVAILABLE`, naming that key.

**Test.** `a_set_is_no_hash_even_to_a_router_that_knows_no_sets` and `a_scan_by_a_router_that_knows_no_sets_is_not_told_that_one_is_a_hash`, in `crates/item/src/tests.rs`, and
`old_gateway_calls_a_set_a_hash` in [`admitted.py`](../../checks/faults/admitted.py).

**Cost.** Through a gateway of 0.3, `SCAN`, `KEYS` and a small cluster's `DBSIZE` fail after a deadline if they meet a set, even without `TYPE`. `EXISTS` or `TOUCH` of one set gives `WRONGTYPE`, since it asks
as `TYPE` does. No set exists until the servers' upgrade is complete and a later gateway has written one.

**Review.** A review read the fix, and found no wrong answer left.
