# 187. A drain never ends while one key is kept set with a short expiry

**Fixed.** Found by a tester of the core.

**How it showed.** On real processes, with syncs of 20 ms and no fault. Three clients looped on `SET k v PX 60`, and the cell's drain kept that item for as long as they ran.

**Cause.** The freeze of [bug 137](137-drain-beside-a-busy-item.md) stopped only clients' writes. The last write before it expired between the offer and the Release, and the leader's delete undid the move. Each retry met the same timing.

**Fix.** The leader doesn't delete a frozen item, neither in a sweep nor for a reader (`crates/cell/src/expiry.rs`). The item moves though it is due, as one always could, and its new cell deletes it. No replica serves it meanwhile.

**Test.** `a_drain_moves_an_item_that_is_kept_set_with_a_short_expiry` and the test after it, in `crates/node/tests/cluster/drains.rs`.

**Cost.** A read of a frozen item that is due waits as its writes do, for up to 2 s. So may the sweep of that cell, behind 128 such items.
