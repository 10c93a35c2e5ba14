# 62. Refused writes are sent to followers again and again

**Fixed in part.**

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

**Review.** A review timed each turn and each ping in the audit's `huge_writes`, and found five more causes of its elections and lapsed leases.

| cause | fix | test |
|---|---|---|
| An entry of 4,096 keys took up to 70 ms of CPU. | A router puts at most 512 keys in a request. | `heavy_writes.rs` in `node` |
| Nothing leaves before its turn ends, so a ping and its answer waited for four such turns. | A full turn of over 10 ms is followed by one that applies nothing (`cell/src/applying.rs`). | the same |
| The node's thread freed a checkpoint's changes all at once, in up to 180 ms of CPU. | Another thread frees large ones (`store/src/table/freeing.rs`). | `layer.rs` in `store` |
| A leader took the silence that it had caused itself for a cut, and handed over. | A long turn excuses a silence. After one, or a wait for room, one router's must last 4 s (`cell/src/reachability.rs`). | there |
| A flood fills the leader's table before its followers', and it handed over after 1 s. | That second counts from the checkpoint's last *stride*: 4,096 pairs or 4 MiB. It ends after 1.25 s in any case. | `leases/leader.rs` in `replica` |

It also tried a router's windows beside a paused leader, and the throttles beside a follower that is slow or keeps restarting, but only by reading. It found nothing there.
A second review found that strides let a leader whose own table was slow stop its cell for 10 s. So they now earn only a quarter of a second, which leaves time for the handover (`replication::…alone_crawls…` in `replica`). The runs below are from before that.

**What is left.** Neither of the audit's scenarios has passed. We had only 32 cores with a load average of 80 to 190, where a server got about a fifth of a core, and one shared disk. Run both on a quiet machine.
- `huge_writes`: in the last runs, a leader handed over only when its table was full and its checkpoint made no stride for a second, as in its sync, or when its disk was far behind. That happened 2 and 10 times in a minute.
  It can't tell that from a hung disk, and must replace one within 2 s. Smaller checkpoints would shorten the sync.
- `huge_writes_and_faults`: one run reached all five faults, and recovered from four. A server that is away for 3.5 s of this flood needs the whole table, of about 1 GB. That travels at 256 KiB for each round trip,
  which took more than the 60 s allowed. Several pages in flight would help. Another run, in which checkpoints took over 10 s, never had all servers ready after its first fault.
  The last run recovered from all five kinds of fault, in 7 to 45 s. After the seventh fault, a gateway's pause, the six servers were never seen ready at once. We didn't trace that.
- A flooded leader that one router can't hear hands over after 4.5 s, where about 3 s are promised. `stalls::…writes_wait_for_room` in `node` shows that, and is expected to fail.

**Cost.** Version 7 has a new message, `Behind`. While a server catches up, a flood of writes gets a quarter to a half of its usual rate, and what doesn't fit its deadline fails. A follower that is
always slower than the load sets its cell's pace. One that stops applying slows it for 3 s more. About 1 MiB a second of small writes, and as much of large ones, always passes.
One gateway sends a cell at most 8 MiB for each round trip and sync.
A write of many keys takes more entries. An overloaded leader that one router can't reach hands over after 4 s, not 2. One whose checkpoint is slow but moving may keep a full table for 1.25 s, not 1.

**What failed.** A window for each of a gateway's threads. The clients of the more crowded thread waited longer than the others, and 16 of 328 writes failed.
Logging heavy writes one at a time while pings are slow prevented none of those elections.
