# 161. One slow follower makes large writes fail, though the other two servers are sound

**Partly fixed.** Found by a tester of the core. It came with [bug 62](62-refused-writes-go-to-followers.md)'s fix.

**How it showed.** 32 clients each wrote ten times a second, to a hash of 20,000 fields or with `SET`s of 200 KB. One follower then got little CPU, or 4 MB/s on its peer port.
In 30 s about 150 writes failed, and a client went up to 9.3 s without a success. Killing that follower instead failed none.

**Cause.** A leader holds its writers to half the pace of any follower that is behind and makes progress, however slow that is. Most writes then wait until they were refused.

**What failed.** We lifted the throttle for a quarter of each second (`b1794fb`). In its author's runs no write then failed, and a client's longest wait was 1.1 s. We undid it, because a tester of the fix found two faults.

- It brought bug 62 back. On links of 50 Mbit/s that the load filled to 97%, the whole load passed in those openings. A sound, restarted server wasn't ready after 110 s, where it had taken 28 s. That leaves a cell one fault from an outage.
- It cured only a part. With 200 clients that each changed a wide hash once a second, about 500 writes still failed in 30 s, on a busy machine.

Openings in the throttle for a copy of the table starved no writer, but the copy never ended ([bug 63](63-rebuild-beside-small-changes.md)).

Then we left behind a follower that took over twice as long as its leader for the same entries: nothing was throttled for it, and it got no read lease (`64d5df5`). No write failed in any of the cases above, and a sound server still caught up.
We undid that too, because a tester of the fix showed that it was worse than the bug.

- The follower fell off the log, and copied the table again and again. Stopping the leader then stopped the cell for a whole copy: 26 s with 300 MB, where it had mostly been 0.9 s.
- The leader kept its log for those copies, and took 1.4 GiB, against 81 MiB before and the 1 GB that the guide promises.

So under a load that a follower can't take, either the writers wait or the cell has no server to spare. We keep the first.

**Not tried.** Bound an opening by a share of what the sound follower takes, or give a slow follower's seat to a spare.

**Test.** `a_follower_that_applies_slowly_starves_no_writer` and three of those after it, in `heavy_loads.rs` in `replica`, are expected to fail.

## In 0.6

No write waits for [a follower whose link loses packets](../lossy-links.md#a-followers-link) to hold it. The throttle for one that falls far behind is unchanged, and so are those tests.

We expected [the end of writes' wait for the slower follower](../witnesses.md#what-leases-are-left-for) to close this bug. It didn't, since the cause is the throttle. But a follower that has fallen off the log no longer throttles its leader as one
that is merely behind, and the test of a rebuild over a slow link now passes. Three tests are still expected to fail.

**Ordinary writes no longer notice.** At 70% of the peak, a follower that runs for 5 ms in 100, syncs in 200 ms or loses packets changes their p99 by [0.65 to 1.57 times](../faults-at-the-peak.md). In 0.5 it was up to 16 times.

**The rest is a limit,** which those three tests show. Their writers send more than one server can take, for good. Then the backlog grows without bound, or that server drops out, or the writers wait.
We tried the second above, and it was worse: the cell looked whole, but its leader's stop cost a whole copy. A spare could take the seat, where there is one. That is left to the operator, since the spare must catch up under the same flood.

## In 0.7

**Fix.** Once a write has waited for a second, an *opening* lets all through that are waiting (`replica/src/catch_up/openings.rs`). It differs from the two cures that were undone.

- Openings take at most a third of the time, counted until their entries are applied. So a server that is as fast as the others still gains on them.
- Between openings the throttle holds. A follower that can take one write a second from each writer stays in step, and only a slower one is left behind.
- The log that a copy pins is at most 256 MiB, where it was 512.

**What failed.** Telling a queue by offers within 5 ms of each other: an idle replica's clock moves in steps of 100 ms. Counting time in which the throttle was off as waiting: a sound follower then got needless openings, and one later second had only a fifth of the usual rate.

**Test.** The three tests above pass unchanged. In `slow_follower_fails_large_writes`, 151 writes failed before the fix, and none after it. The cases of bugs 62 and 63 passed once each. The run on links of 50 Mbit/s wasn't measured again.

**Cost.** Writers are still slowed, and a load of over a third of what the two sound servers take can still be refused. If the leader stops while a follower has been left behind, the cell waits until that one has caught up.

**What is left.** A model testing the openings (`0e1a7dd2`) stored 200 MB, and had 200 clients each write 100 KB a second, on a very busy machine. One follower got 32 Mbit/s for 70 s, and then the leader got SIGTERM.

| | With openings | Before them (`30f53588`) | No slow follower |
|---|---|---|---|
| Failed writes | 1,639 of 6,118, and 889 of 8,444 | about 70% | 0 of 14,028 |
| Time without a write after the stop | over 93, over 83 and over 42 s (each run ended first) | 8.2, 5.7 and 6.4 s | 1.0 s |
| The leader's peak memory | 665 and 666 MiB | 330 to 358 MiB | |

So fewer writes fail, but the leader takes twice the memory, and a long outage after its stop seems likelier. That outage isn't new: in 0.6 it lasted 6.5 s and over 42 s.
The likely cause is that openings push the follower off the log, which is why `64d5df5` was undone.

`nor_does_one_under_half_the_load_that_the_others_can_take`, in `heavy_loads.rs`, is expected to fail. It shows the starved writers, but not the outage or the memory.

### The stop

**Cause.** `SIGTERM` ended a server within 5 s, whatever its cell needed. With the leader or the sound follower gone, nothing commits until the slow follower has the whole log.

**Fix.** Either server now serves on while the third is far behind and moving, for at most two minutes (`replica/src/catch_up/relief.rs`, `node/src/stopping.rs`).
Until it has gone the throttle is shut, with no openings, so the follower catches up. The lead then goes to the sound follower.

**What failed.** At first the lead went to the follower with the longest log. That was often the slow one, which had just acknowledged, and writes then stopped for 8.4 s.
Preferring the sound one only in a tie left 6.7 and 7.5 s in two of six runs.

**Test.** `relief.rs` in `replica`, and the cases `stop_beside_a_slow_follower` and `sound_follower_stops_beside_a_slow_one`. Before the fix, neither case saw a write in the 8 s that it watches after the stop.

**Cost.** Two new messages. In those cases a stop took 18 to 84 s. We suspect a copy of the table in the long ones, and didn't trace them. Meanwhile large writes get 1 MiB a second, as do small ones, and the rest are refused.
A process that is started in the same folder waits only 7 s for the old one.

**What is left.** A crash can't wait, so it still stops such a cell until the follower has caught up. So does a stop after two minutes, or after 5 s in which the follower showed no progress.
After the stop the slow link sets the cell's pace, and at first small writes waited for up to 2.9 s. The starved writers are unchanged.
In one of eight runs that stopped the sound follower, on a very busy machine, writes stopped for 5.6 s.

### The gaps after a stop

Both were [traced with bug 437](437-stop-beside-a-slow-link-fails-writes.md): the leader filled its last link, and lost its lease. Small writes now stop for 0.2 to 0.4 s, and both cases allow 2 s, where they had allowed 5.
On a disk that builds shared, the gap reached 1.9 s, so they keep their data in memory.

One run still waited out the two minutes, and then had no write for 8 s. We take it that the follower had needed a copy of the table, and that copy was slow for a reason of its own.
A follower asks for a page again after 100 ms. On a slow link the second copy made the next page late too, so **every page crossed twice:** 136 were sent for 68.
A page now isn't repeated for as long as it would take at 1 MiB a second (`replica/src/catch_up/sender.rs`). With a follower that had been paused off the log, the stop then took 42 s, against 103 s, in one run each.

**Test.** `a_slow_link_carries_each_page_of_a_table_once`. **Cost.** A large page that is really lost is repeated only after that time, and not after 0.1 s.
