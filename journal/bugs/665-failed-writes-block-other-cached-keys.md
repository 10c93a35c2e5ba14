# 665. Writes that have failed for a silent holder come to block other cached keys

**Open.** A model testing copies, fences and bans found it.

**How it shows.** During the outage of [bug 666](666-silent-gateway-and-two-servers-stop-writes.md), 300 clients keep writing the keys that must wait. After 1,500 such failures, a key whose only copy is on a healthy server can't be written either, even once those clients have gone.
With 800 or fewer it can. None of the failed writes was applied later.

**Cause, as read in the code.** `Waiting` in `cell/src/copies/waiting_changes.rs` keeps a write even after its router has cancelled it. At `CHANGES_MAX`, `revoke_for` refuses every write to an item that has any copy.

**The fix left to try.** No fix has been tried, for lack of time. Drop a waiting write when it is cancelled or its deadline has passed. Or apply the limit only to writes that must wait for that holder.

**Test.** `finds/bundles/failed_writes_block_other_cached_keys.py` is expected to fail. It runs 300 clients, and needs its three pauses to fall together, so it runs only before a release.
