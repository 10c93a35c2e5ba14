# 94. A gateway of 0.3 calls a set a hash

**Fixed in part.**

**How it showed.** Through a gateway of 0.3, `TYPE` of a set gives `hash`, and `SCAN ... TYPE hash` lists it.

**Cause.** 0.3 knows no sets, so `item/src/draft.rs` answered `Projection::KindBefore0_4` with the nearest kind.

**Fix.** `TYPE` of a set now gives `WRONGTYPE` there. `SCAN ... TYPE hash` still lists it: that program filters by itself, and asks
servers the same for every scan. After an error it would leave the key out of `SCAN`, `KEYS` and `DBSIZE`, which is worse. The only
right answer left is to refuse all of its scans once a set exists.

**Test.** `a_set_is_no_hash_even_to_a_router_that_knows_no_sets`, in `crates/item/src/tests.rs`, and `old_gateway_calls_a_set_a_hash` in
[`admitted.py`](../../checks/faults/0.4/admitted.py). `a_scan_by_a_router_that_knows_no_sets_is_not_told_that_one_is_a_hash` shows what
is left, and is expected to fail.

**Cost.** Through a gateway of 0.3, `EXISTS` or `TOUCH` of one set gives `WRONGTYPE` too, since it asks as `TYPE` does.

**Review.** A review reran the case, and found no way to tell that program's filtered scans from its others.
