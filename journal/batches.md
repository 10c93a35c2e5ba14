# A connection runs one batch at a time

## The problem

0.5's gateway ran a *chunk* of a pipeline in phases, with every key on its own. So a `MULTI` on two keys was seen half done in 11% of racing reads,
and a pipeline's flag overtook its data in 13 of 636. Keeping even the order on one key took setbacks, horizons, doubts, early replies, a turnstile and two pools.
21 of its 33 modules were one circle of imports, and the fault simulation ran none of them.

[Commits](commits.md) give a write on any keys one outcome, and make it safe to repeat. That let most of the rules go.

## What was chosen

`huddle-redis` is a state machine: `push` commands, take `next_batch`, report the `Outcome`. It has no sockets and reads no clock. The gateway is its shell, and the simulation is another.
There, clients send reads, writes and transactions across databases. Tasks, `WATCH` and programs don't go through a connection yet, and no client there checks how a command held back for a doubt is ordered.

**One rule for every failure.** A batch that fails did nothing, or is unknown. The commands that are to blame get their errors in place, and the rest are simply cut again.
Limits, full cells, dead cells and replies that don't fit all go that way. A command gets a limit's error only after it has failed alone.

**One timer.** The oldest command has a deadline, which starts with its first try. A retry that starts late gets a third of a deadline more, and never more than that in all.
Without that third, `SET healthy` beside `SET dead` would fail for the time that it had spent waiting for the other. Four thirds of 3 s is still under redis-py's 5 s.

**Doubts are by key.** After `UNKNOWN`, holding back every later write would keep the whole order. But one dead cell would then stop all writes of a shared connection for as long as it is down.
So only the commands on those keys wait, with scripts and scans, which may touch any. This is the one exception to the order, and the documents say so.

## Options, and what decided

| question | tried or argued | chosen |
|---|---|---|
| Which reads join a commit? | The design took the reads of keys that the commit writes. Then `GET k`, `EXPIRE k`, repeated for other keys, costs a sync for each pair. And a trailing read in a commit has no fan-out for `HUDDLE.LAST`. | Up to 8 keys *between* two writes. Reads before the first write and after the last are queries. |
| Several `MGET`s from one shared connection | One query would merge unrelated sets, and teach placement nonsense. One after another caps a connection at one query a round trip. | A batch may have several queries side by side. They keep their order if each held at its start, so those behind one that didn't are asked again. |
| A hard limit on each query's reply | A query that passes its limit must be fetched again, which doubles its fan-out. Sets differ in size, so the main job would pay. | A commit's limit is hard, since it can't be undone. A lone query reserves an estimate, and is otherwise bounded by its router's allowance. If its values then find no room, they are dropped, and it waits in line for their exact size. |
| One line for memory | A 60 MiB reply at the front would stall every small one. | Two lines on one budget. Modest batches may use its last quarter. |
| A task inside `MULTI` | 0.5 cut the transaction there. | The commit is never cut. The task runs before or after it, or the transaction is aborted. |
| The turnstile | It let others run between any two wide commands. | A connection yields after each heavy turn. A `PING` may now wait for one turn of each such client, where it waited for a few. Nobody measured that with hundreds of them. |

## Wrong guesses

- **"A batch that runs out of time has met a dead cell."** 600 pipelined `SADD`s on sets of 50,000 members all failed on a healthy cluster, with a deadline of 1 s, since they were one commit.
  Now a connection starts with 64 commands to a commit, doubles that while commits are quick, and tries the oldest command alone after a batch has run out of time.
- **"Give a commit four times the room until its replies fit."** 20 pairs of `GET` and `EXPIRE` on values of 1 MiB took 14, 188 and 1,809 ms to be refused three times, and then ran out of time.
  The first refusal already shows how large each reply is, so the next try is now cut and sized by that.
- **"The router knows a query's bytes."** It keeps one value for a key that is read 1,000 times, so a pipeline of `GET large` passed for 1 MiB, and its connection was closed with a gigabyte of replies. They are now counted as they will be sent.
- **"A read in a commit of unknown outcome can be asked again."** It would then see the writes that were sent after it. It fails instead.

## What it costs

The gateway's CPU time, with `redis-benchmark` on two cells and values of 200 bytes. These are single runs of development builds, on a machine with a load of 45 on 32 cores, so only large differences mean anything.

| | before | after |
|---|---|---|
| `MGET` of 100 keys | 178 µs | 179 µs |
| each of 100 pipelined `GET`s | 3.9 µs | 2.7 µs |
| each of 1,000 pipelined `SET`s | 3.8 µs | 4.4 µs |

A read behind a write on the same connection now waits for that write's sync, whatever its keys. A command that runs beside the gateway, such as `RENAME`, ends the commit before it.
So a pipeline that mixes every kind of command takes a sync for every few: the comparison with Redis ran about 350 replies a second on three busy cores.
Letting such a batch take the plain steps around it would mend that, and isn't built.

## Clients that misread errors

See bugs [184](bugs/184-phpredis-misreads-errors.md), [158](bugs/158-silent-pipeline.md), [157](bugs/157-abandoned-flush.md) and [167](bugs/167-pipeline-cannot-be-sent.md).
