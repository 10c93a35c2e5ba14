# How can reads and writes that alternate share a batch?

**This is built and measured, but it is not in 0.8.** It changes how commits end, and was ready only after the release had stopped taking new protocols. Nobody else has tried to break it, and only about 200 seeds have run.
[The patch](runs/mixed-batches.patch) has the code and its tests, and the rest of this page describes that patch.

The writes are one commit, which *pauses* once all its keys are locked. The reads are made in that pause, as ordinary queries, and then the commit is decided.
With a tenth of writes that doubles a shared connection's rate. **It is still a seventh of the rate without writes,** since each turn of its callers waits for two syncs.

## The problem

ioredis, Lettuce and StackExchange.Redis send all of an application's requests down one connection. A commit took in the reads between two writes only up to 8 keys.
So every write behind a wider read waited for the disks by itself, and so did all behind it.

## The order that is promised

Each command takes effect at one instant, between its sending and its reply. On one connection those instants never fall, **whatever the keys.** All clients see that one order, also through a query that is answered as of a stamp.
Consecutive reads have one instant. The one exception is a write that ends as `UNKNOWN`.

So if two clients each write a key and then read the other's, at least one sees the other's write. And nobody who has seen a key change after a connection read it can then miss that connection's earlier write.

## The options

| option | what is wrong with it |
|---|---|
| All reads first, or all writes first | Both of those clients could miss. |
| Put every read into the commit | It locks each key that is read for two syncs, revokes its copies, and runs the read on three servers. Popular keys would make all gateways take turns. |
| Commit, and then read as of its stamp, which [had looked best](gateway-pipelines.md#could-reads-and-writes-that-alternate-share-a-batch) | Once the writes are made, a read can't be repeated. It must fail if its key has meanwhile expired, moved, or changed and is large. A cache would get such errors every second. |
| Read before and after the commit, and compare | The same, if they differ. It also doubles the reads. |
| **Prepare, read, and then decide** | Chosen. Until the decision anything can be dropped, and the commands go again as before. It takes two syncs, and two entries in each cell that is written. |

Only the last was built.

## Why it keeps the order

Call *T* the instant of the reads' snapshot. Every command of the batch counts as taking effect at *T*, in the order sent.

1. **The reads name no key of the commit,** so they show the same before and after any of its writes. The batch ends in front of the first command that would break this.
2. **They are one snapshot,** by the test that any run of reads must pass. If they aren't, they are asked again as one query. They begin after the last Prepare has been applied.
3. **From then until each share is settled, nobody reads or writes its keys.** So the writes could have been made at any instant of that time, and *T* is one. For that, the commit prepares all its keys, and decides an empty share.
   It shares no lock: overwriters that hold a key together are ordered by their decisions, which may not be the order of their pauses.
4. **Its locks never lapse.** A share is dropped only if its attempt can't be decided, and no attempt follows the one that paused.
5. **No query is told that an old value outlasted *T*.** The decision's stamp is later than *T*, so as of a stamp in between, a server would give the old value beside a later write to a key that was read.
   The decision therefore records that it relies on an expiry at time zero, and no server goes back past such a change. It gives the latest value, as for a large collection.
6. **No read shows an expiry that a write missed.** The shares ran before *T*. So the batch is dropped if the reads' time of day has passed the first expiry that a share relied on.

If the outcome is unknown, the writes have taken effect at *T* or never will. So the reads are answered all the same.

| part | where, under `crates/` |
|---|---|
| which commands make such a batch; their replies | `redis/src/connection/mixing.rs` |
| judging the reads | `redis/src/batch/mixed.rs` |
| the pause | `router/src/operation/commit/pausing.rs` |

## When it gives way

It is used only in place of three commits or more. Two callers that read each other's keys would wait for each other, and readers of a locked key wait too. So:

- The commit ranks behind all others, and any commit, or a reader at the leader, has it cancelled after 10 ms.
- It is dropped if its shares take over 187 ms, or its reads over 47 ms and as long again as the shares took.
- It is dropped if a key of it is hot, since that key's many readers need its past.
- After each failure twice as many commits go the old way, up to 512.

## What it gains

    scripts/shared_connection.py PROGRAM --runs 1 --warmups 1
    scripts/shared_connection.py PROGRAM --runs 1 --warmups 1 --writes 0.1 --products-written 0.2

One connection has 64 callers, who read pages of 20 keys from 24 servers with their folders on a disk. These are three alternating runs of 2 s on 32 quiet cores, of this change by itself against `505419a3`.

| writes | requests a second, before | after | p99 in ms, before | after |
|---|---|---|---|---|
| none | 58,800, 57,100, 45,700 | 24,800, 50,100, 52,900 | 1.8, 1.6, 3.1 | 7.5, 1.9, 1.9 |
| a tenth | 3,650, 3,730, 3,390 | **8,830, 7,090, 6,930** | 32, 33, 34 | 13, 17, 16 |
| a tenth, of which a fifth are to keys that are read | 3,460, 3,530, 3,040 | 6,710, 6,320, 5,460 | 33, 35, 39 | 19, 19, 23 |
| half | 1,280, 1,180, 1,130 | **7,790, 6,730, 6,650** | 61, 67, 69 | 13, 15, 15 |

The first row runs none of the new code. Its pages were still being gathered, which we take to explain the low run.

**The roofline.** A lone write took about 2.8 ms there. If every one of 64 callers waits for one such write in each turn, the rate can't pass 23,000, and with two syncs 11,400. Replies keep their order, so no design gets past the first.
More callers raise both.

## What it costs

- **Rounds for other queries.** One that is overtaken by such a write can't have that key as of a stamp. With two such keys that keep changing, it locks its keys in its fourth round. We didn't time that.
  The cure would be a second stamp, from between the locks and the reads, through which the old value surely lasted. Prepared shares get none today.
- The written keys are locked for two syncs, where a lone write locked nothing.
- A batch whose reads need a dead cell delays its first write's reply by that deadline, once.

## How it is checked

`--workload mixes` sends such pipelines through the gateway's state machine. Each command is a call that must precede the next, and the history must have no cycle.

| planted bug | the rule above | caught by |
|---|---|---|
| `MixWithoutSnapshot` | 2 | the simulation |
| `PauseBeforeLocks`, `SharePausedLocks` | 3 | the simulation |
| `RepeatPausedCommit` | 4 | the simulation |
| `GoBackPastPause` | 5 | the simulation |
| `MixPastExpiry` | 6 | only a test of the connection: between two cells' clocks, separate commands don't keep that order either |

**A wrong guess:** that random traffic would find these. It found two. The others needed a rival that commits during the pause, and a reader whose requests to one cell are held up for a whole batch.

### What has run

- The five bugs are caught within the usual seeds. `GoBackPastPause` is the rarest, in 2 of 43, and those two seeds pass without it.
- About 200 seeds found no violation. They included bundles, freezes, siblings, stalls, hot keys and wide runs. In that contended workload only about one mixed batch in six commits, and few end as unknown.
- Two connections on two real gateways each wrote a key and read the other's, 700 times each. In no pair did both miss. We didn't count how many of those batches were mixed.
- Twenty reads and twenty writes in turn took 1.2 times as long as grouped, against 2.7 times before. Those are single runs on two overloaded cores.
- The tests of `redis` and `router` pass, and so does clippy on the workspace. **The tests of `node`, `cell` and `state`, the other simulations at length, and all checks on real processes have not run.** Nor has any run beside expiring keys.

Before it lands, it needs those, somebody else's attempt to break it, and a timing of the other queries' rounds. It adds a field to `Manner` and to `Setting`, so once format 10 is frozen it needs a `Feature`.
Its sentence in `ARCHITECTURE.md` is also 8 words over that page's limit.
