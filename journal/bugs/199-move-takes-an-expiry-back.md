# 199. A key that has just expired moves to a cell whose clock is behind, and a query is torn

**Fixed.** Found by asking where else [bug 197](197-follower-dates-an-expiry-early.md) could be. No release made this promise.

**How it showed.** Two keys had one expiry. One expired in a cell that was 800 ms ahead, and its placeholder or its slot then moved. A query found only the other.

**Cause.** The new owner called the key absent as of its own time, at which the other key still lived.

**Fix.** The target waits until its clock has passed that expiry by the 20 ms that its servers may differ, unless it is over a second ahead. A placeholder's own expiry shows when it was made, and the target waits before it asks for the Release.
Slots wait before the Settle, for the latest expiry that the source has deleted, and aren't served meanwhile. Waiting before their Release would never end, since their keys go on expiring.
Logging the source's time at the target would need no wait, but would change stored entries, and commits would have to read it too.

**Limit.** The source keeps that expiry in memory only, as for bug 197.

**Tests.** The two named `…_moves_to_a_slower_cell_without_tearing_a_query`, in `crates/node/tests/cluster/commits/expiry.rs`.
