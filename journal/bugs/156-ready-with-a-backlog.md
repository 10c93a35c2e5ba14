# 156. A server is ready with seconds of applying left, and is then made leader

**Fixed.** Found by a tester of the core.

**How it showed.** On real processes. While 48 clients wrote one wide hash, servers were restarted one by one, each after the last one's `/ready`. One was ready with 17,879 of 22,788 entries applied,
and was handed the lead. The cell took no write for over 3 s, and writes failed. A killed leader could do the same.

**Cause.** Being ready meant having a read lease. That needs only what the leader had applied when the run of leases began. Elections went by the log alone.

**Fix.** A follower already knew when it was behind, for [the throttle](../../crates/replica/src/catch_up/lag.rs). It now isn't ready until it has made that up. While it has a backlog, it also doesn't campaign
for two leases after its last ping, so that the other follower goes first. It still votes.

**Test.** `heavy_loads::a_follower_is_behind_until_…` and `a_follower_with_a_backlog_…`, in `crates/replica/tests/group`.

**Cost.** `/ready` passes later, and fails while a follower is over a second behind. `huddle status` counts it likewise. If only the follower with the backlog has the whole log, it must still lead,
and the cell waits until it has applied that. Its election may then come up to 1.2 s later, while it goes on applying.
