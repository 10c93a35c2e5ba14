# What sets the p99 when a set turns loud, and how do gateways' copies carry it?

**The problem.** On 48 one-core machines, 0.3's p99 on `bazaar` passed 20 ms at about 4,000 queries a second, with its servers
a third busy. On `flash` it was 444 ms at 19,000, with the median server at 28%. [Mirrors](mirrors.md) are the other answer to this.

All runs below have 48 servers, 12 gateways of four threads, values of 2 KB and an open loop. Each figure is one run. **Two runs of
one build can differ twofold in their p99,** so trust only large differences, and compare only within a table. Commit `fb4cf3c` has the
options behind the environment variables that are named here.

    scripts/peak.py ... 'builtin:bazaar,scale=0.3,hours=2 --rate 9000 --warmup 10 --seconds 22 --slow-ms 20 --env K_HOT=0.12'

## What the slowest 1% wait for

`--slow-ms` adds up the gateways' `SLOWLOG`. Of the queries over 20 ms, **86 to 94% waited longest for a leader,** and nine tenths of their time
went on that one reply. A profile of a leader's whole machine, at 5,000 queries a second, had nothing to tune:

| idle | the network's tunnel and its driver | the server's main thread | its log and table | its costliest function |
|---|---|---|---|---|
| 71% | 15% | 10% | 1% | 0.3% |

But a real-time process that only slept was kept waiting for 16 to 33 ms, up to five times in 15 s, on 6 of 16 leaders and on none of 32 followers.
These machines are frozen when they pass their share of a core within about 100 ms. **So the p99 is set by bursts at leaders, and not by means.**
In a leader's busiest quarter of a second it had two to four times its usual writes, and up to 4,500 visits a second where 400 were usual.

The burst was our own doing. A loud set gathers within 0.2 s, and brings one cell its reads, its writes and the revocations of its copies.

## What was chosen

1. **A gateway finds loud items itself** (`placement/src/loudness.rs`). An owner can't: a gathered set has no entries in its ledger. The
   gateway needs about eight reads, and counts nothing while the cluster is idle.
2. **A hot set waits to be copied before it may gather** (`placement/src/ledger/copying.rs`). Copied where it lies, its writes stay spread over all cells.
3. **A copy that has paid is refilled** after a write. Each read earns it a share of a visit, and each write costs two visits.
4. **First copies are fetched in the background too,** so no query goes to a leader for one. A query that asks four cells or more prefers followers.
5. **A follower waits 20 ms for a pending write,** not 5. A timeout sent a loud key's readers to a leader that was slow already.
6. **Cells balance from 45% of their CPU,** not 60%.

| `bazaar`, climbing; p99 in ms at | 6,100 a second | 9,600 | 13,100 | fan-out |
|---|---|---|---|---|
| no loud copies (`K_LOUD=100`) | 30 | 61 | 279 | 10.3 |
| loud copies, revoked (`K_REFILL=0`) | 69 | 104 | 499 | 10.1 |
| loud copies, refilled | 51 | 73 | 352 | 9.7 |

So copies alone gained nothing, and lost when they were only revoked. The gain came from not gathering:

| `bazaar` at 7,000 (`a733c9a`) | p99 | p99 of writes | fan-out |
|---|---|---|---|
| a hot set gathers (`K_STAY=0`) | 248 | 58 | 8.3 |
| **it waits to be copied** | **20** | 24 | 8.2 |

| `bazaar` at 9,000 | p99 | fan-out | a leader's visits a second |
|---|---|---|---|
| hot from 15% of a cell, copied from 10% | 156 | 7.0 | 395 |
| the same, with followers waiting 5 ms (`K_FWAIT=1`) | 471 | 7.1 | 405 |
| the same, with no background fills and no preference for followers (`K_FILL=0 K_WIDE=1000`) | 131 | 7.0 | 914 |
| hot from 7%, copied from 6% | 82 | 7.1 | 316 |
| **both from 5%, and balance from 42%** | **51** | 7.2 | 319 |
| both from 3% | 58 | 7.5 | 314 |
| hash placement, with loud copies | 41 | 10.6 | 690 |
| Redis behind twemproxy | 82 | | |

**Hashing with loud copies had the best p99 here.** On 16 cells, `bazaar`'s moves save about as much CPU as they cost. Choice 4 more than halved
a leader's visits, but did not lower the p99. We kept it because a query then no longer depends on a leader for something optional.

## Where it ended

[Three climbing runs each](runs/peak-48.txt), alternating with 0.3 and twemproxy; `scripts/peak_plot.py` prints the table. These are the
medians of the last rate before the p99 first passed the bound, in thousands a second, with the range.

| p99 within | `tallow`: 20 ms | 50 ms | `flash`: 20 ms | 50 ms | `bazaar`: 20 ms | 50 ms |
|---|---|---|---|---|---|---|
| now | 12.2 (0 to 15.8) | 19.2 (15.8 to 19.2) | 2 (0 to 2) | 10 (6 to 14) | **0** (0 to 0.9) | 2.6 (2.6 to 4.4) |
| 0.3 | 1.8 (0 to 5.2) | 5.2 (5.2 to 8.8) | 0 | 6 (6 to 14) | 2.6 (0 to 2.6) | 2.6 |
| twemproxy | 0 (0 to 1) | 3 (3 to 5) | 1 (0 to 1) | 3 (3 to 5) | 0.9 (0 to 2.6) | 2.6 (0.9 to 4.4) |

- **`bazaar` is not won.** Its p99 is above twemproxy's at five of eight rates, and above 0.3's at the three lowest. We suspect choices 4 and 5 there: a follower
  makes a read wait for a write or a move, where a leader answers at once. A shorter wait in a quiet cell is the next thing to try.
- **`flash` had tails of 0.1 to 1 s with idle servers.** One cause was ours: a quiet cluster had no read limit, so the set gathered at once, and its move used up
  the credit of all loud copies. `44c3d3c` mends both. Tails remain. In the one run that we examined, 923 of 1,038 slow queries came from one client's machine, which
  had 25 times the others' retransmissions, and its gateway refused some. We did not show whether that machine was full, or the gateway's limit too strict.
- **A written set with half of all queries** fails from about 20,000 a second, against 12,000 for one cell, with the median server at 22%
  ([one run](runs/peak-48-more.txt)). It gathered while the cluster was idle, so one leader has all its revocations. Nothing scatters a set that is copied.
- **One hot key** was read 165,000 times a second at a p99 of 24 ms, where the run ended. Its cell alone had 34 ms at 12,000, and 77 at 44,000.

## What failed

- **Waiting for every refill.** A read of a revoked key can wait for the new value, and send nothing. On `tallow` at 18,000 that tied reads to
  writes: a p50 of 4.0 ms against 3.1, and a p99 of 110 against 27 (`K_RWAIT`). A third run, without waiting, also had 116, so only the p50 is clear.
  A read now waits only for a key whose readers would crowd its owner.
- **Keeping every hot set from gathering.** In `simulate`, where a cell may carry three times the mean, it took `flash` from a fan-out of 1.2 to 3.3 and
  relieved nobody. A set now waits only under the automatic read limit, which knows the CPU, and only if its anchor lacks room.
- **Each item learning alone that its copies don't pay.** With 400 routers `tallow` had 2.6 revocations a query, against 1.0. A router now gives
  loud copies up together, which made it 0.4. A lease must pay for its renewals too, once the cluster is a quarter busy.
- **The usual read limit in a nearly idle cluster** (`K_IDLE=0.15`). It understates the capacity, and slowed gathering by a fifth. The limit there is now a cell's whole CPU.

## A holder that stutters

A write used to wait for its revocations inside the log, and entries are applied in order. So one paused gateway held up all of a cell's writes.
It now waits before it is proposed (`cell/src/copies/waiting_changes.rs`), and the old wait in the log remains as the safeguard. That adds a round trip to a write of a
copied key. We didn't build the alternative, which proposes at once while all holders are prompt: a holder's first pause would still stop the cell.

## Wrong guesses

- We expected loud copies to help by sparing servers the bytes. On `bazaar` they spared 13%, and the revocations took it back.
- We expected the tail to follow the busiest leader's mean. Leaders at 35% were already being frozen.
- We expected to need a wait for refills everywhere, since a loud set nearly always has a key that is being written. One small visit for it is cheaper.
