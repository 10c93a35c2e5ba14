# A leader whose link loses packets

**The problem.** A leader that lost 5% of its packets kept the lead for good, and at 10% for 8 s. TCP hid the losses from its lease, and no silence was long enough for a router to complain.
Reads had a p99 of 180 to 590 ms.

| evidence | verdict |
|---|---|
| Late pongs, or routers' complaints of slow replies | A busy machine looks the same, and [elections make that worse](bugs/75-starved-gateways.md). Not built. |
| TCP's timeouts to both followers | [Tried before](bugs/74-leader-loses-packets.md). At 5% most losses are mended without one. |
| The share of packets that TCP had to repeat, to both followers | Chosen (`crates/cell/src/losses.rs`). It takes two system calls ten times a second, on leaders only. |

We first sampled a leader's two links with `ss -ti`, to see what tells a bad link from a full one.

| | repeats among packets | of those, needless | the round trip, and its deviation |
|---|---|---|---|
| 5% are dropped | 5.2% | 2% | 0.1 to 3 ms; as much |
| 20% are dropped | 17% | 2% | 1 to 14 ms; more |
| strings of 16 MiB fill 400 Mbit/s | 0.1% | all | 14 to 40 ms; a tenth to a third |
| reads fill it | 0.2% | all | 9 to 31 ms; about the same |

So a repeat counts only if the receiver didn't call it a duplicate, and only while the round trip, less its deviation, is within 5 ms of the shortest.
The second rule is for a full link that drops packets. Ours only delayed them, so that rule is tested by its arithmetic alone.
A link is lossy at 2% in 1.5 s, if three samples had losses.

| a leader loses | it handed over after | now |
|---|---|---|
| 5% | never | 1.5 s |
| 10% | 7.8 s | 1.4 s |
| 20% | 2.8 s | 1.9 s |

These are single runs at 2,800 to 3,500 commands a second, on a busy machine.

**What is left.** Losses only on the way *to* the leader make needless repeats, and so don't count. An idle leader sends too few packets to tell.
If every link loses 2%, each server hands over once in 30 s, to no purpose.

## A follower's link

If only one link is lossy, its follower gets no read lease until 2 s after the last sign of that, and so no write waits for it. It isn't ready meanwhile, but still answers checked reads.
With 5 to 20% lost, the writes' p99 had been 380 to 500 ms for as long as the fault lasted. It was then that high only for the first seconds, and since witnesses [not even in those](faults-at-the-peak.md).
