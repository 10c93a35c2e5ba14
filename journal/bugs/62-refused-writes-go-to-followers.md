# 62. Refused writes are sent to followers again and again

**Partly fixed.** Found by the reviews and tests of 0.4.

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
| A leader took the silence that it had caused itself for a cut, and handed over. | A long turn excuses a silence. After one, one router's must last 4 s (`cell/src/reachability.rs`). | there |
| A flood fills the leader's table before its followers', and it handed over after 1 s. | That second counts from the checkpoint's last *stride*: 4,096 pairs or 4 MiB. It ends after 1.25 s in any case. | `leases/leader.rs` in `replica` |

It also tried a router's windows beside a paused leader, and the throttles beside a follower that is slow or keeps restarting, but only by reading. It found nothing there.
A second review found that strides let a leader whose own table was slow stop its cell for 10 s. So they now earn only a quarter of a second, which leaves time for the handover (`replication::…alone_crawls…` in `replica`).

**The audit's floods.** `huge_writes` and `huge_writes_and_faults` still failed now and then. We timed each checkpoint, page and long turn, and noted the reason for each election.
A checkpoint of 50,000 small values takes a second, most of it in its sync, since each lies on another page. Large values fill a table in a third of that.

| cause | fix | test |
|---|---|---|
| A leader can't tell such a sync from a hung disk, and handed over once its table was full. | Large writes are throttled while a table is *crowded*, with 16 MiB unsynced, so it doesn't fill. Followers report their slow checkpoints. A leader hands over for a crowded table only if neither has one, and for a full one unless both have stalled (`replica/src/catch_up/slow_tables.rs`). | `slow_tables.rs` in `replica` |
| A follower whose table was full for half a second fell behind the 16 MiB of log. It then needed the whole table, with no fault, or just after it had copied it. | A follower's crowded table throttles too. For a follower that answers, the leader keeps as much log as the table is large, up to 256 MiB. | the same |
| A table travelled at 256 KiB for each round trip. | Pages grow to 2 MiB while none is asked for twice. A copy of about 2,000 pages now has about 450. | the same |
| A router couldn't tell a write that waits from a leader that it can't hear. So a flooded leader waited for 4 s of silence. | After 1 s the router asks for a sign of life, which is answered at once (`router/src/router/sweep.rs`). Only a long turn now excuses a silence of 2 s. | `stalls::…writes_wait_for_room` and `heavy_writes.rs` in `node` |
| A gateway that was paused for 2 s reported that as a silence, and deposed every leader that it was writing to. | A silence that a router notices late begins then. | `writing.rs` in `router` |

Both scenarios have since passed on a disk and in memory, also at a load average of 290 on 32 cores. `huge_writes` failed twice on the disk, when every server's syncs took up to 15 and 27 s.
Those elections are why a leader now stays while both followers' checkpoints stall too.

**Review.** A third review hung one disk beside 40 MB/s of writes, on real processes. The longer log had caused three faults. Each has a test in `slow_tables.rs` in `replica`.

| fault | fix |
|---|---|
| After a leader's disk hung, large writes got 1 MiB a second for as long as we watched. The new leader sent it a page a ping, and took that for its pace. | A follower whose log has hung for 3 s doesn't ask to be waited for. |
| The log took the room that the leader's disk keeps for a copy, and new keys got `FULL` for 3.2 s. | The log is long only while the disk has 256 MiB more than it needs (`store/src/table/space.rs`). |
| With 512 MiB of log, the leader took 1.5 GiB of memory, where the guide allows 1 GB. | It keeps half as much, and took 0.9 GiB. |

The audit's two floods weren't run again after these. Tables were copied rightly to and from real programs of 0.3 and 0.4, under writes.

**What is left.** `huge_writes_and_faults` failed in two of six runs on one disk, which its six servers shared with other work. The flood alone writes 600 MB/s there.
In both, every server's syncs rose to between 3 and 13 s, and the server that was copying the table was ready after 67 s, where 60 s are allowed. With syncs of under a second it takes 5 to 20 s.
The throttle doesn't help there: the 1 MiB a second that always passes may be 20,000 small values, each of which rewrites a page. We haven't tried charging a write for its keys.

**That is a limit.** With no writer at all, an emptied replica needs five syncs in turn, whether they take 1, 3 or 13 s (`catching_up_takes_five_syncs_in_turn_however_slow_they_are`). At 13 s that is 65 s, near the 67 that we saw.
A harder throttle could only make the syncs quicker, and a cell can't slow the others that share its disk. It would also worsen [161](161-slow-follower-starves-writers.md). The flood wasn't run again for this.

**Cost.** Version 7 has two new messages, `Behind` and `SlowCheckpoint`. While a server catches up, a flood of writes gets a quarter to a half of its usual rate, and what doesn't fit its deadline fails. A follower that is
always slower than the load sets its cell's pace ([bug 161](161-slow-follower-starves-writers.md)). One that stops applying slows it for 3 s more. About 1 MiB a second of small writes, and as much of large ones, always passes.
One gateway sends a cell at most 8 MiB for each round trip and sync.
A write of many keys takes more entries. A leader that has just had a turn of over 0.2 s waits for 4 s of one router's silence, not 2. One whose checkpoint is slow but moving may keep a full table for 1.25 s, not 1.
A flood that outruns the disks has 16 MiB of each table in memory, not 32. A follower whose table hangs slows large writes for 1 s. A leader whose table hangs beside slow ones
hands over up to a second after their checkpoints end, plus the usual time; large writes are throttled meanwhile, and small ones pass. A follower that lags or hangs costs its leader up to 256 MiB of log, and over twice that of memory.

**What failed.** A window for each of a gateway's threads. The clients of the more crowded thread waited longer than the others, and 16 of 328 writes failed.
Logging heavy writes one at a time while pings are slow prevented none of those elections.
Throttling for 3 s beside a follower's crowded table let a hung disk slow a flood, which a test forbids.

## In 0.7

With [bug 161's](161-slow-follower-starves-writers.md#in-07) fix, `huge_writes` and `huge_writes_and_faults` passed once each, on five cores and a shared disk. Nothing was changed for syncs that take many seconds, so both stay excused.

`an_emptied_replica_returns_within_a_minute_though_each_sync_takes_13_s`, in `slow_disks.rs` in `replica`, is expected to fail. It has ten small writes a second.
Without them the replica was back within the minute, so the 65 s above are too high: that test counts a sync that has only begun. No cure was tried.

### Large writes on slow disks

`large_writes_fail_with_no_fault` failed once in CI on another machine, beside some fifty clusters that shared its disk. We don't have its text.
We suspected the latest changes to the throttles. That was wrong: `e6164481`, from before them, has the same waits.

The leader's link takes 12 of its writes a second, so each of 16 writers waits for 1.35 s of a deadline of 3 s. We timed every write, and slowed all three servers' syncs with `checks/harness/shim.c`.
Each figure is one run of 30 s, at a load average of 100 to 250 on 32 cores. A wait of 2.95 s is a failure.

| each sync takes | median wait, s | longest wait, s | failed writes | the same with the trial below |
|---|---|---|---|---|
| its usual time | 1.34 to 1.35 | 1.6 to 2.4, in six runs | 0 | 1.36; 2.7; 0 |
| 20 to 60 ms | 1.36 | 1.7 | 0 | |
| 50 to 150 ms | 2.26, 2.28 | 2.99, 2.99 | 10, 10 | 1.84, 1.94; 2.5, 2.95; 0, 2 |
| 100 to 200 ms | 2.95 | 3.0 | 145 of 162 | 2.88; 3.0; 71 of 172 |
| no time, but all hang for 0.6 s every 5 s | 1.35 | 2.1 | 0 | |
| the same, for 1.2 s | 1.39, 1.37 | 2.97, 2.6 | 3, 0 | 1.37; 2.95; 1 |

So a busy machine leaves it a margin, and others' syncs don't. [Bug 161's](161-slow-follower-starves-writers.md) `slow_follower_fails_large_writes` is alike: its longest wait is 1.2 to 1.4 s, but 60 to 99 writes failed with syncs of 50 to 150 ms.

**Cause.** A leader keeps 4 MiB unapplied, and its link is idle while those are synced. A log file is 2 MiB, so nearly every such batch [begins a new one, which takes four syncs](../slow-disks.md), and first waits for the batch before it.

**What failed.** A trial let a leader take up to 4 MiB more while a follower held the earlier entries and only their syncs were missing. With syncs of 50 to 150 ms, a fifth more writes passed, but one run of two still failed, and small writes waited for 1.0 s instead of 0.75.
The gateway's window of 8 MiB is then the next bound. That gained too little to be kept.

**Not tried.** Larger log files would save most of those syncs, but change every server's need for disk space. No change can carry this load through a hang of 1.7 s on two disks, since that and the link's 1.35 s are over the deadline.

Both cases are about a cell whose disks are sound, so CI now runs them while no other case writes. `large_writes_keep_a_link_busy_on_slow_disks`, in `slow_disks.rs` in `replica`, is expected to fail.

### The throttle outlasted its reason

Even with its data in memory, that case's longest wait was 1.6 to 2.5 s in 30 runs, and over 2.2 s in half of them. We put each write's end beside the servers' changes of readiness.
Before each of the longest waits, no write ended for half a second *after* a follower had caught up.

**Cause.** The two followers share the leader's link unevenly, so one loses its lease, and the leader throttles for it. That lasted for 0.6 s from the last judgement, even if the follower had its lease again. The link was then idle,
and the burst that followed left the other follower behind.

**Fix.** The grant of a lease ends that throttle (`replica/src/replica/proposals.rs`). In 24 runs the longest wait was then 1.6 to 2.3 s, and over 2.2 s in two. In 18 of a debug build it was 1.7 to 2.4 s.
Six more of those shared six cores with five heavier clusters, and five of those failed, all within the same few seconds. In turns with a build without the fix, the cases of bug 161 and `rebuild_beside_large_writes` had the same waits, and all passed.

**Test.** `the_throttle_ends_as_soon_as_such_a_follower_has_its_lease`, in `heavy_loads.rs` in `replica`. **Cost.** We measured none.
