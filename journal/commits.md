# Commits: whole, once, on any keys

## The problem

0.5 wrote each key by itself. A `MULTI` that moved money between two keys was seen half done in 11% of reads, and stayed half done if a leader died.
A write had no id, so the router could never send it again: every death of a leader ended some writes as `UNKNOWN`. Around that had grown doubts, fences, setbacks,
horizons, turns and overtaking, and seven kinds of `Edit`. All of them made up for one missing idea, a request with one outcome that can safely be repeated.

`wire/src/commit/shares.rs` has the protocol. This page has the choices.

## Remembering outcomes

| option | table operations for one `SET` | verdict |
|---|---|---|
| A record for each commit, and a floor for each writer | 3 more: put, delete an older one, put the floor | Too dear for the commonest write. |
| One record for each writer, with all its open outcomes | 1, but it encodes hundreds of outcomes each time | The same. |
| **Lanes**: a writer has as many as it has commits under way in that cell, and a lane has one record | 1 put, which overwrites | Chosen. They are TigerBeetle's sessions, one for each request in flight. |

A refusal is recorded too. Otherwise a late copy of a request that was sent elsewhere could take effect after its key had come back.

Records must go some day, and then a late copy looks new. A deadline in the request would need the router's clock and the cell's to agree, and no other promise depends on that.
So an id carries a *mark*: an index that the cell had applied before the attempt began. The cell keeps the index through which it has forgotten, and refuses older marks.

The first idea was to send a first commit without a mark, and learn one from the refusal. That fails just when it matters: if the leader dies with that first copy,
the next leader's "too old" can't say whether the copy took effect, and a leader's death is an `UNKNOWN` again. So a router that has heard nothing from a cell for a minute asks for a mark first.
That costs one round trip and no entry. It turned out to do a second job: a cell that fails loses its mark, so no commit locks keys while one of its cells is known to be down,
and no write is sent into a dead cell only to end as unknown.

Counting records toward the capacity would break "a delete always fits". They have their own bounds: 262,144 lanes, and 64 MiB for outcomes over 8 KiB. The router has a large one replaced as soon as it has heard it.

## Across cells

| option | entries before the answer | verdict |
|---|---|---|
| Move the keys together, then run | unbounded | A written item stays, so contended keys starve. Writes would depend on permits. |
| All cells prepare, and that is the decision (CockroachDB's parallel commits) | 1 | The quickest, and survivors of a lost cell could agree among themselves. But *any* cell that is down then makes the outcome unknown and keeps the others' keys locked, and every cell must remember every verdict. |
| **All but one prepare, and that one decides** | 2 | Chosen. Only the deciding cell's failure, in the milliseconds between prepare and decide, locks anything. |
| The same, but answer after the settles | 3 | It would close the last gap in a recovery (below), for half as much latency again. We have since [chosen it](bugs/582-whole-cell-drops-a-confirmed-share.md). |

The router settles its own shares, and the decision is just the lane's outcome record, which is kept until the router uses the lane again. So the usual commit takes no message between cells, and no entry for cleaning up.
Cells talk to each other only if the router is silent, has hung up, or is in the way. A verdict names the *entry* that prepared the share. With only the id, a late copy of a Prepare would be committed a second time; the model finds that in a few steps.

A large commit is cut into shares of 1,024 steps even within one cell, since an entry of 65,536 keys would outlast a lease. The same cut serves short steps on large items: the cell answers "heavy", and the router halves the share.

## Who waits

The design said wait-die: the older waits, and the younger aborts. Under steady contention every newcomer is the youngest, so nearly all would abort, again and again.
*Wound-wait* does the opposite. Newcomers queue, every leader serves its queue in the same order, and only an inversion aborts anybody. A wound is the same question to the deciding cell that a silent router causes, so it cost no new message.

Ages are Lamport clocks, carried on replies. With times of day, a gateway whose clock was an hour ahead would starve. The highest cell decides, [but for some pipelines](bugs/392-pipelined-get-locks-a-sound-key.md), so commits on two cells take their locks in one order and never deadlock.

Locks alone would make pipelines over the same keys take turns, at two or three entries each. But plain `SET`s depend on nothing that their keys hold, and if one cell decides them all, its log orders them.
So such shares hold keys together. A share that is settled while others still hold its keys leaves a note, by which an earlier decision that is settled later skips those keys.

Scripts' locks could have been prepared shares. They are only turns in the leader's memory, since the script's commit checks versions anyway. So a lock costs no entry, and a dead gateway leaves nothing to clean up.

Readers of a locked key wait. At the leader they also join the queue, or a stream of overwriters would keep them out for ever. Scans and counts wait for the shares that were prepared when they came, or `DBSIZE` just after an `MSET` would be short.

## Locked keys that don't exist

A lock on an absent key is only in the share, so a handover of its slot would let the new home say "absent" and take writes. Giving every such key a placeholder at the Prepare was the first idea. It doubles the writes of a bulk load,
and a `DEL` of absent keys could find no room. Cancelling the handover would starve it under load. So the handover's Release gives placeholders to just the locked keys of its slots.

## When a cell is lost

Shares that wait for a lost deciding cell are dropped. A router that had heard "committed" settles its shares by itself. And no commit is confirmed until [each of its cells has heard](bugs/582-whole-cell-drops-a-confirmed-share.md).
Committing such shares instead would apply transactions whose condition had failed. A salvaged cell answers from its disk, and its outcomes go back in time with its data.
A recovery's plan says that a transaction which had a key in such a cell may have taken effect in part.

## What it costs

These are `SET`s a second, of 100 bytes, by `redis-benchmark -t set -d 100` against `huddle up --servers 18` with default options: release builds on an idle machine of 32 cores, in three alternating runs.

| clients, pipeline, keys | 0.5 | commits, still countersigned (`36568198`) | 0.5 again | with the router's guard (`5f73b10b`) |
|---|---|---|---|---|
| 1, none, a million | 703, 756, 732 | 654, 612, 664 | 755, 881, 623 | 377, 707, 698 |
| 64, none, a million | 15,379, 16,681, 16,549 | 13,680, 13,899, 13,316 | 16,949, 16,353, 13,329 | 5,664, 16,090, 14,230 |
| 1, 1,000, a million | 141k, 165k, 158k | 94k, 100k, 112k | 139k, 126k, 121k | 83k, 101k, 89k |
| 8, 1,000, 5,000 | 381k, 391k, 370k | 232k, 242k, 245k | 509k, 424k, 398k | 284k, 290k, 240k |

In the last two columns the host took the cores away for much of each first run, and the others are noisier too. Pipelines keep 57 to 71% of their rate, by the medians, where the aim was half.
A lone `SET` was to be no slower. It was 11% slower in the quiet runs, and 8% in the noisy ones.

The first figures were rough: development builds, nine servers on four cores of a crowded machine, against the old write path built the same way.
Each is CPU time of all processes for one `SET`, in microseconds, in two runs.

| `redis-benchmark -t set` | before | commits |
|---|---|---|
| one client | 5,050; 5,945 | 6,445; 6,800 |
| 50 clients | 608; 911 | 787; 998 |
| one client, pipelines of 1,000 | 66; 37 | 83; 78 |
| 16 clients, pipelines of 1,000 over the same 1,000 keys | 32; 8 | 53; 60 |

A longer run of the last gave 76,000 a second against 101,000, with 1.85 times the CPU. Its profile is flat, and a fifth of it is the allocator: a step's key, words, value and reply are each allocated.

### Where a lone `SET` loses

We expected the commit's own CPU time, but its profile is flat: no function of ours has 1%. So we counted how often any process was scheduled for one `SET`.
These are three alternating runs on three cores of a crowded machine, with data in memory. Our build had no link-time optimization, so trust the counts more than the times.

| servers, clients | 0.5: wake-ups | CPU, microseconds | `1ece2fad`: wake-ups | CPU, microseconds |
|---|---|---|---|---|
| 18, 1 | 22.8, 22.2, 22.2 | 953, 1,278, 1,082 | 31.6, 31.5, 31.5 | 1,721, 1,562, 1,753 |
| 18, 64 | 3.9, 3.8, 3.6 | 259, 301, 267 | 3.4, 3.4, 3.0 | 306, 253, 238 |
| 6, 1 | 17.7, 16.5, 16.7 | 376, 862, 601 | 16.2, 16.6, 16.8 | 1,040, 1,020, 607 |
| 6, 64 | 1.0, 1.1, 1.1 | 64, 94, 96 | 1.2, 1.3, 1.1 | 122, 128, 103 |

The nine further wake-ups come only with three cells or more, and only while few writes share them. That points to the guard's pings. **A lone `SET` is still slower.**
One of those pings could go, if a Decide that its own request got applied counted as its cell's answer. That is untried.

### Scripts between writes

A pipeline of `MSET`, `RENAME` and `INCR`, a hundred times over, took a batch at each change of kind: 201. Up to 16 keys' writes now run beside the gateway with the script or `RENAME` before them, and it takes 26.
Those writes must then read their records first, and can meet a conflict. We didn't time it.

## Not built

Commits' keys are not shown to the ledger. It prices reads, and its rates also advise copies, which a written key shouldn't get. And an item that is written while it is on offer stays, so busy keys would spend permits in vain.
Tags put such keys together from the start.

## What an ended commit left behind

With no fault, nine clients on ten keys got 1,002 plain `MULTI`s through in 4 s, but only 56 once half of them used `WATCH`, and 5 of those failed. Scripts had a p99 of 1.57 s.
When one share met a conflict, the router aborted the others. A Settle waits for nothing, so it passed its own Prepare, which waited at the gate. That Prepare then locked its keys for nobody.
It was older than every waiter, so nobody wounded it, and it stayed for its whole patience of 1.5 s. The simulation checks answers and the end of faults, and a stall with right answers passed it.

| option | verdict |
|---|---|
| The abort removes its Prepare from the gate | A Prepare also waits for copies, in the backlog, or on another connection. |
| The router holds the abort back until the Prepare is answered | The dead share still takes its turn, two entries, and may wound live ones. |
| **The leader remembers its last 16,384 aborts,** and refuses their Prepares where they would be proposed | Chosen. It is one place for all ways of waiting. A new leader remembers nothing, and then the patience still ends it. |

Scripts had the same kind of leak. A turn ended only when a share of the script's commit came to its cell. So it stayed for its time, 50 ms to 1 s, if the commit failed before its Decide, or left out a declared key.
An attempt now ends with a lock for no time on whatever its commit didn't cover, and doesn't wait for the answer. The simulation's scripts don't send that.

A waiter for a key in doubt kept younger commits from all its other keys, though their cells were well, and they failed. It is now refused once the deciding cell has left three questions open, and its router tries again after a pause.

A plain `MGET` asked again only after joint writes, so it could see one of two keys that had expired together. An expiry now counts as a joint write. What that costs under heavy expiry has not been measured.
A writing commit has the same fault, which [has its own page](one-time-for-a-commit.md).

## When somebody falls silent

A tester saw a paused gateway hold keys for 3 s. Its Prepares waited at the gate behind its own share, and each got a fresh patience of 1.5 s as it went in. A large commit's patience was up to 5.5 s anyway.
Counting patience from a request's arrival would have cancelled live commits that had only waited long. So the cell now goes by when it last heard the *connection*: after 1.5 s of silence its shares are asked about,
its turns end, and its waiting Prepares are refused. A router whose commit is slow asks for a mark every half second.

A gateway that was paused past its deadline said `UNKNOWN`, since the pause had taken its time for cancelling. That time is now made up for, once. It is also a tenth of the *usual* deadline, and not of what the caller has left,
so a write that couldn't be cancelled in time isn't sent.

A pipeline waited three deadlines beside one dead cell. Only one was for that cell: the others were for a key that it had left locked in a healthy one. The leader now says which keys are *in doubt*, and a late pipeline gives those up at once.
Such a reader no longer waits at the leader, so it keeps nobody from its other keys.

After `UNKNOWN`, the rest of that pipeline's writes wait for the outcome, or fail, so a flag can't overtake its data. Commands that the client sends *after* it has heard can still overtake that write on other keys.
That can't be closed. The Decide may be anywhere in the network, and only its silent cell can cancel it. An expiry time in the request would make order depend on clocks.
And holding back everything would make one dead cell stop a pool's connections for the keys of all healthy ones.

## The cost, once more

Three alternating runs of `redis-benchmark -t set -d 100 -r 1000000 -c 1` compared 0.5 with `2808babb`, on 18 servers that had just started on 32 quiet cores.

| a second | 0.5 | now |
|---|---|---|
| a lone `SET` | 768, 843, 575 | 249, 615, 609 |
| pipelines of 1,000 | 128,000, 150,000, 118,000 | 46,000, 73,000, 79,000 |

By the medians a lone `SET` has 79% of its rate, and pipelines 57%. We don't know why the first run was so much slower.

## What went wrong

- A Decide that waited at a healthy leader for half a second made the router take that leader for silent, and hold back further writes, as it must for a write that can't be repeated. That held back the cancellation too, so the commit ended as unknown.
  Now only a *new* attempt asks whether the leader is silent, and asks it for a mark if so.
- A drain freezes an item that keeps changing, and offers it once the log's entries are applied. A share that was prepared before the freeze changed it after that, every time, so a busy counter held a drain up for ever.
  The offer now waits for those shares too.
- The first rule for "too old" applied only to lanes without a record. Marks from a new leader may be lower than the last one's, so that rule wasn't monotonic. It now applies to every id.
