# Replacing a server that runs, but slowly

**The problem.** Among 400 machines, some disk or link is slow on most days. Its cell then has no server to spare: large writes are throttled for it ([161](bugs/161-slow-follower-starves-writers.md)), a stop waits for it
([437](bugs/437-stop-beside-a-slow-link-fails-writes.md)), and it may win the lead again ([74](bugs/74-leader-loses-packets.md)). That lasted until an operator noticed. But a replacement copies a whole cell, which is the last thing that an overloaded cluster needs.

## What counts as slow

| evidence | why, or why not |
|---|---|
| the heartbeat's `ready` | It needs no new field. But a server that is being rebuilt is unready for an hour, one that applies slowly is ready, and one that is full of reads looks like one with a bad disk. |
| a threshold on the time of a sync | It differs a hundredfold between sound kinds of disk, and misses links and CPUs. |
| **each server's own verdict, against its peers'** | Built. The other two lost by argument. |

A server that has joined its cell says in each heartbeat that it is *sound*, *full* or *slow* (`cell/src/health`). It is slow if a sync has taken 0.2 s since the last heartbeat. Otherwise it is full if its cutoff holds reads back, it is 90% busy, or it leads and both of its links
are backed up. Otherwise it is slow if it lags or has no lease, which a follower on a lossy link has not.

The coordinator keeps one bit for each of the last 60 seconds (`coordinator/src/slow_servers.rs`). It plans a [succession](former-holders.md) only if all of these hold.

| rule | what it prevents | planted bug |
|---|---|---|
| The server was slow in 24 of them, and in each sixth of the minute. | A hiccup, or catching up after a restart, costs no seat. | `KeepSlowServer` |
| Both peers were sound, and so not full, in 54. | In a flood, one of three sound servers is always the last. | `ReplaceBesideSlowPeers`, `TakeFullForSlow` |
| At most two servers are slow, or one for ten cells. | A zone's network would use up the spares, and be loaded by the copies. | none |
| No other server of that cell was replaced so within an hour. | If the load is the cause, the spares would be tried one after another. | none |
| The spare leaves the cell in as many domains. | The cell is never the weaker. The slow server also keeps its seat until the copy is made. | `ReplaceIntoCrowdedDomain` |

One seat moves at a time. The former holder gets no running server's seat until it has restarted. It stays a host of the coordinator, if it was one.

**What failed.** At first a heartbeat spoke only of its own instant. But the end of a slow sync makes a server ready, which sends a heartbeat. So in two of ten simulated drills a disk that took over a second seemed sound most of the time.

**What it doesn't do.** For that first minute, and without a spare, those three bugs and [62](bugs/62-refused-writes-go-to-followers.md) are as they were. A server that is slow
from its start and never joins is not judged. A new leader of the coordinator starts the minute and the hour again.

On real processes, with a leader whose syncs took 0.5 s, its seat had moved after 59 s, and the longest of the small writes took 0.03 s. That is one run.

**A bad link wasn't replaced in our only trials of it.** The drills and that run all have slow disks. [A script](runs/slow-link-with-a-spare.py) gave one cell a spare and a bad link for 150 s, once for each row, at a load average of 200 on 32 cores.

| the fault | bugs | what clients saw | why the seat stayed |
|---|---|---|---|
| A follower's link takes 4 MB/s, and 60 or 32 clients write 200 KB. | 161, 437 | 7 of about 6,000 large writes failed, and none of 5,000. Small ones waited for up to 0.7 s. | In a rerun of the first, the leader was busy all the time, since that counts waiting for a core. So it was *full*, and the rule held back as it should. An idle machine is untried. |
| The leader loses 35% of its packets, both ways. | 74 | It lost the lead within 3 s, no write failed, and the longest gap was 0.6 s. | By reading: a silence of 3 s empties a server's record, and its heartbeats cross the same link. So it is never slow for a whole minute, and may never be silent for five. |

So replacement is shown to end only 161, and only for a disk. It can't end 62, whose flood slows all three servers. For 74, the record would have to count a silence as slow if the same process comes back.
We didn't build that, since a pause or a cut of the coordinator must not then cost a seat.

**Test.** `cargo run --profile checked -p huddle-fault-sim -- --daily`, and `daily/slow_server_is_replaced` in `checks/finds`.
