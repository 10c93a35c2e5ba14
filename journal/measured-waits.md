# Can routers steer by the waits that servers measure?

In 0.8, [cutoffs](cutoffs.md) have replaced the windows and the pacing.

**The problem.** Every controller [went by delay](overload.md#what-servers-should-measure), which can't tell a queue from distance or a lock. One full cell also cut the limit for all of a router's queries, and only a fixed bound held writes back.

## What we built

| part | rule | where |
|---|---|---|
| the wait | each reply says how long its connection's latest request had been on the server's machine | `crates/server/src/arrivals.rs` |
| refusals | `Blocked` is for locks, peers and drains, and `Overloaded` only for full queues | `crates/wire/src/data.rs` |
| windows | each cell has one for queries and one for commits. They narrow while most replies report over 10 and 50 ms, to no less than 48 small visits and 64 commits | `crates/router/src/overload/window.rs` |
| turns | an operation begins only when all its first cells have room. After two thirds of its deadline it ends unsent, so a write is refused before it is proposed | `turns.rs` there |
| patience | nothing is hedged before eight times the median wait, and full servers are asked for witnesses, not checks | `usual_wait.rs` there |
| the limit on bytes | goes by the delay that those waits don't explain, for the network and the router's own thread | `limit.rs` there |
| shedding | lag counts only while the thread, the memory, a window or the client's link is full | `crates/gateway/src/fullness.rs` |

That replaced the gateway's guess at a stall, and the limit's counts of refusals and of busy servers.

The kernel knows only when a socket's *latest* bytes came, which says nothing while a router keeps sending. So each request carries a stamp, and the last of a read dates the others.
With 24 servers on one core, reads took 16 ms, and the servers reported 14 of those.

A gateway still refuses no write for its age, because the manual promises that. So at four times the capacity, writes alone still fill the servers.

## Figures

    taskset -c 0-5 checks/faults/overload.py PROGRAM gateway_surge server_surge

The six cores were reserved, but the machine was very busy, and one program's capacity varied by nearly two times. The runs didn't alternate. These are all that we made, and no answer was wrong.

| build | `server_surge`, % of capacity (80 to 120 passes) | `gateway_surge` |
|---|---|---|
| `a37e8629` | 125, 142, **70** | 81, **60** and not recovered, **76**; **77** under a profiler |
| windows at 25 ms, with a floor of 32 | 126, **46**, 197, and one that we didn't keep | |
| at 50 ms and 64, with witnesses and patience | 80 | |
| at 10 ms and 48, as kept | 104 | **59**; void under a profiler |
| the same, with the crowds' pacing back | 203 | **61**, and recovered only after 13 s |

**So this doesn't help a full gateway,** whose servers report no wait. Its profile is flat: refusals take about 3%, it serves twice the writes, and 24 to 31% of queries ask again to be a snapshot, against 17%.

We also offered those 24 servers a fixed 3,200 queries a second. A closed loop gets about 1,600.

| the window's wait and floor | answered a second, in each run |
|---|---|
| no windows (`a37e8629`) | 206, 743 |
| 25 ms and 32 | 270 |
| with more patience, and a limit that allows for no wait | 412 |
| with more patience, and checks or witnesses | 1,359; 1,606 |
| with witnesses, and a limit that allows for any wait | 664, 731 |
| 8 ms, and 8 or 16 | 535, 708, 686 |
| 50 ms and 64 | 469, 1,124; 543 with only two commits at once |
| 100 ms and 256, which never narrows | 695, 1,056; 491, 1,598 with checks |
| always 32 | 1,079 |

The noise is as large as the differences, so we chose by the traces. At mean waits of 20 ms, leaders refused a hundred reads a second, hedges followed, and queries took three to seven rounds. At 12 ms there was no refusal, and they took under two.

## What failed

- **Small windows.** Servers on shared cores answer more for each wake-up when more is asked at once, and writes take what reads give up.
- **Replacing the crowds' pacing** (`starvation.rs`) with windows that end in a pause. The scripted crowds passed. But we then left cold clusters one or two of their six cores for 10 s:

| | 96 servers, 120 gateways, 800 a second | 210 servers, 180 gateways, 400 a second |
|---|---|---|
| pacing (`a37e8629`) | back after 6 s | back after 9 s |
| pauses of up to 1.5 s | answered most, up to 13 s late | **not back after 33 s** |
| up to 3 s, from waits of 10 ms | | **not back** |
| and refusing at once while starved | | **not back** |
| pacing and windows, as kept | | 346 a second after 12 s, then **down to 88**, and 342 at the end |

  Windows of one query still let 15,000 requests a second through, since a cold query asks about 150 times, and only its first step takes a turn. The pacing counts every request, and slow handshakes too.
  So it stays, and a crowd still takes sudden distance for a jam. Not tried: letting it begin only where servers report waits.
