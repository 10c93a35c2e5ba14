# 81. A `TTL` can be above what was set

**Fixed.** Found during the work on other fixes.

**How it showed.** With followers 25 s ahead and behind, `TTL` just after `SET k v EX 30` gave 5, 30 and 55.

**Cause.** The replica that answered subtracted its own time of day from the leader's expiry.

**Fix.** Only the leader answers `TTL` and `PTTL`, as in bug 13.

**Test.** `a_time_to_live_is_by_the_leaders_clock`, in `crates/node/tests/cluster/items.rs`.

**Cost.** They lose follower reads, and wait out an election. So do the reads that share their request: those of the same query in
the same cell.

**Review.** As for bug 13.
