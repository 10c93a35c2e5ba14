# 62. Refused writes are sent to followers again and again

**Fixed.**

**How it showed.** With large writes and no fault, writes failed, and an emptied or paused server never caught up. The audit's `huge_writes_and_faults` and the check's `flood` failed too.

**Cause.** There were three.
- A router took a leader's `Overloaded` for its failure, and tried the followers with the whole payload. Nothing ordered the writes that waited, so some lost every race.
- Each page of a transfer waits for the leader to finish an entry. Beside entries of 4,096 keys, a table travelled at 5 MB/s.
- Nothing slowed the writers for a follower that received or applied entries no faster than its leader made more.

**Fix.**
- Such a write goes only to the leader. A gateway keeps at most 8 MiB of large writes on their way to a cell, oldest first, and one at a time after a refusal (`router/src/write_windows.rs`).
  The leader lets a write wait for room, and no longer refuses it at once ([bug 56](56-wide-set-stops-a-cell.md)).
- A leader that heavy writes have kept busy for 0.25 s gives a transfer a break of 0.75 s from them (`replica/src/catch_up/throttle.rs`).
- A follower that is a second behind says how far it has applied. Until it is level, the leader takes one entry for every two that it applies (`lag.rs`).
  It also throttles for one that lacks over 1 MiB, and has asked for a lease in vain for half a second.

**Test.** `writing.rs` in `router` (a busy leader; oldest first), `siblings.rs` there, and `heavy_loads.rs` in `replica`. The cases `large_writes_fail_with_no_fault` and `rebuild_beside_large_writes` pass.
In `flood`, on a crowded machine, a server caught up 11 and 21 s after pauses of 3.5 and 10 s, and 7 s after it was emptied.

**Not shown.** The audit's `huge_writes` and `huge_writes_and_faults` have not passed. We ran them only with a debug build, on 32 cores with a load average of 50 to 900. The paused leader now caught up,
but leases kept lapsing, so the six servers were never seen ready at once, and the later faults weren't reached. With no fault, each cell had 16 to 18 elections, and 9 to 19 without this fix.
Run both on a quiet machine.

**Cost.** Version 7 has a new message, `Behind`. While a server catches up, a flood of writes gets a quarter to a half of its usual rate, and what doesn't fit its deadline fails. A follower that is
always slower than the load sets its cell's pace. One that stops applying slows it for 3 s more. About 1 MiB a second of small writes, and as much of large ones, always passes.
One gateway sends a cell at most 8 MiB for each round trip and sync.

**What failed.** A window for each of a gateway's threads. The clients of the more crowded thread waited longer than the others, and 16 of 328 writes failed.
Logging heavy writes one at a time while pings are slow prevented none of those elections.
