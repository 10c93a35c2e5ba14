# 437. Stopping a leader beside a slow follower fails large writes

**Partly fixed.** A model testing bug 161's fix, which caused it, found it. That fix is kept, because without it such a stop can leave the cell without any writes.

**How it showed.** A follower's peer port takes 4 MB/s, and the leader gets `SIGTERM`. In 7 of 8 runs, 19 to 30 large writes failed. Before that fix none did, in 6 runs.
If all three servers were stopped then, the two sound ones also waited 11 to 13 s for the slow one, which had exited.

**Cause.** We counted each second's writes on real processes, and found four.

- While a server waited, *no* large write passed, though 1 MiB a second is promised. The throttle's bucket was charged for all that had passed through openings, so it owed most of a minute.
- Even that rate is a quarter of what the link took, and writers would have run out of time.
- After the stop, the leader put 4 MiB on the only link that its lease depended on. Its pings were late, it stepped down, and the slow server was elected. That was the gap of 3 to 5.6 s in [bug 161's cases](161-slow-follower-starves-writers.md#the-stop).
- Nothing told the leader that the slow follower was stopping too, so it waited for 5 s of silence.

**Fix.** From when a server waits until it is back, the leader goes at the slow follower's pace (`replica/src/catch_up/relief.rs`). What that one may lack shrinks by 1 MiB a second, down to a page more than it takes in 0.1 s, and writers get the rest of its link.
The bucket's debt is bounded. A follower that is stopping says so. One that is catching up keeps its place in the log through a stall, and a waiting follower outlasts a hiccup of its leader.

Below, each client writes 200 KB, waits, and pauses for 0.5 s, beside a link of 4 MB/s that takes 19 such writes a second. Each row is one run on a busy machine, and the leader is stopped.

| 30 clients | the stop takes, s | large writes a second meanwhile | failed, until 8 s later | longest gap of small writes, s |
|---|---|---|---|---|
| no wait (`a37e8629`) | 1.5 | | 89 | over 8 |
| `e6164481` | 7.4 | 0 | 78 | 1.2 |
| paced, shrinking by 0.5 MiB a second | 52 | 14 | 222 | 0.2 |
| by 0.3, and writes may wait 2.5 s | 89 | 17 | 87 | 0.3 |
| **by 1, and writes may wait 2.5 s** | 28 | 13 | 35 | 0.2 |

A write that the cell refuses after 1.5 s comes back at the end of the same queue, and so fails. Hence the longer wait. In the tester's case, 1 and 2 of about 500 writes then failed. Stopping all three took 5.2 s, where it had taken 12.3.

**What failed.** We first let every large write wait 2.5 s. With 60 clients, none then succeeded: each had already waited in its gateway's window, and was served just after its deadline. So the longer wait holds only at such a pace, and only for a queue of under 7 MiB.
With 6 MiB, the writes that had run out of time pushed it over that, and 132 to 149 of the 30 clients' failed. With 7, 30 and 44 did, and 60 clients still got about 7 writes a second.
A slow shrinking also exposed the follower for longer. Once a ping took over a second, the leader trimmed its log, and the copy of the table outlasted the two minutes.

**A regression.** That bound was at first a fixed 512 KiB. A model testing the fix showed that a plain rolling restart met it too: the leader's word that a follower was needed outlived the other's catching up by 5 s.
With syncs of 20 ms, 58 of 362 writes of 1 MB then failed, until the stopped server was back. Now the leader takes its word back, and the bound grows with what the follower takes (`disks/rolling_restart_keeps_a_sound_cell_paced`).

**Test.** `paced_stops.rs` in `replica`. `disks/stop_beside_a_slow_link_fails_writes` in `checks/finds` depends on rates, so CI leaves it out.

**Cost.** One more message. Under such a load a stop takes up to 90 s. Until that server is back, its cell has only that much on the way to the slow follower, which also slows large writes to one that is over 0.1 s away.

**What is left.** Writers that ask for more than the slow link takes must wait, and some run out of time: with 30 clients, those that write one key together, and with 60, most.
A follower that needs the whole table still leaves writers only 1 MiB a second. `nor_do_twice_as_many` is expected to fail.
