# Snapshots: a query's answers all hold at one instant

## The problem

A query asks several cells, copies and a mirror, and each answer was only the latest at *some* instant of the query.
Commits across cells made that a wrong answer: a read of one cell before a transfer and of another after it finds money missing.
Locks don't help, since the transfer can begin and end between the two reads. With the rule below switched off
(`--plant MixOwnersAnswers`), 21 of 24 seeds of `--workload transactions` break it.

No read can be strictly serializable, take one round and never wait (the SNOW theorem). So the question is how rarely a second round is needed.

## The options

| option | verdict |
|---|---|
| Timestamps and old versions, as in Spanner | A fresh read needs clocks with a known error, or a round trip to a sequencer. Machines here may freeze with their clocks. Not built. |
| An item's age against the router's elapsed time | It would be exact without hearing from the cell, but a router that freezes underestimates its elapsed time, and accepts a torn read. Not built. |
| Always ask twice, as in optimistic concurrency control | It doubles the visits of every query of more than one cell. Not built. |
| Mark each value with its transaction's keys, as in RAMP | It gives whole transactions, but not the order of two writes, which a pipeline of `GET`s needs. Every item grows. Not built. |
| Compare each reply's newest entry with what the router had heard | Chosen. |

## The rule

A reply carries two numbers: the entry that its replica had applied, and the last entry that changed any of its answers. A copy carries the second.
The router notes the first, for all its threads. Feeds, pings, refills and commits tell of it too, so a router that hasn't visited a cell lately still has a recent number.
A stale number costs a round only if one of the query's *own* keys has changed since.

If the router had heard of every answer's entry before it asked, all values existed at the query's start, and none had been overwritten by then.
Otherwise it keeps the newest reply, and asks the others what has changed since their own entries. Those answers carry no values.
`router/src/operation/query/rounds.rs` has the general form. It is a statement about pairs, which is enough because intervals that meet in pairs have a common point.

- **The design sent the router's number to the cell.** Sending the cell's to the router is simpler: the first request is as it was, and a copy or a mirror needs no rule of its own.
- **Deletes** leave no record at a home. Each replica remembers the last 32,768 to 65,536 in memory. We first meant to use a table of counters by hash, but a query of many absent keys
  would then collide with other keys' deletes in every round, and no lock could end that. A staged item that is served on a proof is dated by its Stage, in the same table.
- **A move** gives an item a new date, so it costs a round as a write does.
- **A query that fails** for some keys must still be a snapshot of the rest, since a pipeline returns those. After 80 ms it judges what it has, without waiting for the silent cell. At its deadline it drops what is in doubt.
- **Trusted clocks** had a trap. The router reads its clock, is paused, and then hears of a write that followed the end of a copy's lease. So such a router counts only what it had heard before it read the clock, and its later rounds go to owners.
- **Queries side by side** keep their order only if the earlier held at its start. The answer says whether it did.

## What it cost, and why a plain `MGET` did without in 0.6

It was to be kept for every query if it cost the main job under 5% in rate and p99. It didn't. These are three alternating runs on a quiet machine of 32 cores,
with 18 servers, default options and `builtin:tallow,scale=0.2,hours=3,seed=61`:

| | before (`720b48df`) | every query a snapshot (`6caa453d`) |
|---|---|---|
| closed loop of 32 clients, queries a second | 4,801, 4,321, 4,535 | 4,243, 4,228, 4,897 |
| its p99 in ms | 12.8, 14.0, 13.5 | 18.2, 18.4, 15.8 |
| p99 in ms at 2,000 a second | 4.6, 4.3, 4.3 | 8.6, 7.6, 9.1 |
| fan-out at that rate | 0.96 | 1.04 |

The median didn't move, and the rate is within the noise, but the p99 doubled. We had guessed that a stale number in the router would be the danger.
But with 16 clients on `tallow,scale=0.05`, whose router hears from every cell all the time, 2,172 of 22,362 queries asked again, and 20 held their keys.
Writes go to the keys that are being read, so we take these for true conflicts. A query that meets a write has probably waited for it too, and so is in the tail already.

So in 0.6 a plain `MGET` counted only *joint* writes, which change several keys. That is all that "no read sees a part of an atomic write" needs, and `tallow` writes one key at a time.
Each reply and copy has a second date for them, from a second table in the replica's memory.
In the same run of 16 clients, 21 of 20,054 queries then asked again, and only one of those in the last 10,082, once the sets had gathered.

- A flag on the latest write would not do. After a transfer, a lone `INCR` of one account hides the flag and still shows the transfer. So a key keeps its last joint date.
- A staged item counts as jointly written, since its target doesn't know its past. It is dated by its Stage, of which routers have mostly heard by the time it is served.
- Pipelined `GET`s must keep their order, and a `MULTI` must be isolated, so those still take the full rule, and pay its price. So do pipelined `MGET`s, which are asked again behind one that met any write.

**That exception is gone** ([bug 228](bugs/228-mget-is-no-snapshot.md)). We had taken the wrong order for too rare to matter, but a gateway that is often paused showed it in 3% of reads.
We looked again for a cheaper rule, and built none:

| option | verdict |
|---|---|
| Skip the second round if the new answer was written before the other cells answered | It compares the clocks of two cells. |
| Have a cell give the value that a key had at the entry which the router has heard of | The newer write may have been confirmed before the query began, so that is a stale read. |
| Have each write name the writes before it | Clients can order their writes by any channel of their own. |

## A run of several queries

On a busy connection each `MGET` is a query of its own, since it probably has its own caller, and placement must learn each caller's keys. But consecutive reads must still be one snapshot
([bug 218](bugs/218-backlog-tears-reads.md)).

| option | verdict |
|---|---|
| Always send the run as one query | The simplest. But placement then learns [unrelated pages as one group](shared-connections.md), and no bundle is found. |
| Have all the queries go through their rounds together | The cheapest under writes, but the router has no operation of several queries. Not built. |
| **Send them side by side, and again as one query unless they prove to be one snapshot** | Chosen. The proof is the rule above: each had heard of every answer's entry before it asked, and they have a time of day in common. |

That each query held at its own start is not enough. One may end, and a write be heard of, before the next is admitted.

## Ending under steady writes

From its fourth round a query has the leaders *hold* its keys: commits wait outside the log, and sweeps and moves pass those keys by.
We first meant to use scripts' locks, but they exclude each other, so many starving readers would queue, and they send every record again.
Holds are shared. We believed that they need no order, since a query asks for one only while writes get through. [That was wrong](bugs/299-readers-starve-a-write.md).

A hold can deadlock with a commit that is prepared in one cell and waits to be decided in another. So for two rounds it lets such decisions pass, and a share that is in its way for 10 ms is cancelled.
Without holds, `commits::snapshots` in the node's tests shows a query that never ends.

### One order for queries and commits

| option | verdict |
|---|---|
| Every commit yields to every hold | Readers starved a write (bug 299). |
| A commit yields only to the holds of its first 0.1 to 0.7 s | Each cell judged that by itself, and a query lost its place between rounds. Writers starved a read (bug 396). |
| **A query takes its router's Lamport clock as it begins, and is ranked among commits by that** | Chosen. All cells agree on who is older, wound-wait covers both kinds, and the leader remembers nothing of commits that have waited. |

We had rejected ranks, since a router that only reads would never hear of a clock, and so always be the oldest. But it is enough that the replies to later rounds carry one. Such a router's queries are too old only until the first of them has been in anybody's way.

## What it is checked by

`--workload transactions` runs transfers, a seat that is taken by deleting the others, and appends to lists. It searches the lists' history for a cycle, with real time as one of the orders.

| planted bug | seeds of 24 that caught it |
|---|---|
| `MixOwnersAnswers` | 21 |
| `ForgetDelete` | 13 |
| `ForgetJointWrite` | 9 of 12 |
| `MixCopies` | 6 |
| `MixMirrorsCopies`, with `--mirrors` | 8 |

## A backup of one instant

A backup read each key at its own instant, so a restored bank didn't add up. A query's rule can't serve: a backup takes minutes, and would never find all its keys unchanged.

| option | verdict |
|---|---|
| A marker that travels with commits, as in Chandy and Lamport's snapshot | Nobody waits, and transactions are whole. But it is no real instant: it may have a write without one that was confirmed before that began. Every message would carry it. Not built. |
| Leaders freeze a view of their tables | The least code. But any election anywhere starts the whole backup again, and a frozen LMDB reuses no page, so its file grows with every write, not with every key. Not built. |
| A pause, a cut in each log, and old values in the table | Chosen. |

The cells all stand still at once, so there is a real instant. Timers end the pause, but the log says whether a commit came between a cut and its confirmation, so no clock is trusted.

- **Prepared shares** are settled or cancelled before the cut, by the wounding that a query's hold has. We first meant to save them with the backup and ask their deciding cells later, which needs verdicts to be kept for as long as the backup.
- **Moves stop before writes do.** In the first draft both stopped together. But a move's steps wait up to 200 ms each for a round, and all of that would have been in the pause.
  That first step also finds a cell that is down before any write has waited.
- **No mark for new keys.** A record whose version is after the cut is left out, so only overwritten values take room, each once.
- **It reads owners, not homes,** so no move or handover can hide a key, and cells can be read side by side. A cell names the cells that it has ever given anything to, so a gateway with an old map can't miss one.
- **Not done:** a cell keeps old values even of ranges that have been read. A cluster makes one backup at a time. The fault simulation makes no backups.
