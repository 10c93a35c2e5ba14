# When is a pipeline one query?

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `pipelines.py`.*

Many applications never send an `MGET`. Feast sends a hundred pipelined `HMGET`s, and Node programs a
`Promise.all` of `GET`s. In 0.2 each of those was a query of one key: nothing was ever gathered, and the
gateway reported a fan-out of 1 while it asked every cell.

## Finding a pipeline's end

The protocol doesn't mark one. redis-py writes 6 KB at a time, and ioredis writes each command on its
own, so the gateway often wakes to find only a part.

| option | what is wrong with it |
|---|---|
| Take whatever has come | The parts are learned from separately, and can settle on different cells |
| Always wait for a quiet moment | Every lone `GET` pays a millisecond, the timer's resolution. Not built |
| Send the first part, and the whole again if more comes | Doubles the reads of exactly the clients that matter. Not built |
| **Learn for each connection whether to wait** | More code, and some guessed constants (`gateway/src/pacing.rs`) |

The evidence is free: reads that arrive while earlier ones are being answered were sent without waiting.
After that the connection waits, and stops as soon as it has its usual number of reads, so a client whose
pipelines have one length waits only for its own last write.

`scripts/pipelines.py parts` sends 2,000 pipelines of 100 `GET`s. Two runs each, on a busy machine; for the
first column, make `wait_until` return `None`.

| a pipeline is written in | queries for each, never waiting | with learned waits |
|---|---|---|
| 1 part | 1.000 | 1.000 |
| 3 parts | 1.48, 1.33 | 1.000 |
| 100 parts | 3.33, 3.51 | 1.002 |

The danger is a connection that many threads share, as in Lettuce or StackExchange.Redis, where there is
always more to come. A test feeds the logic random arrivals, from 100 to 30,000 a second
(`cargo test -p huddle-gateway pacing -- --nocapture`). It found two wrong guesses.

- We took reads 250 µs apart for a pipeline. At 5,000 independent requests a second, waiting then seemed to
  pay, and held up 83% of them. With 100 µs, and a longer back-off, the worst rate holds up 0.7%.
- A usual length that was learned from three parts of four confirmed itself for ever, since the wait ended
  before the fourth. The 1st, 2nd, 4th, 8th... split pipeline now waits for quiet regardless.

A pipeline that did get split, or that is too large for one chunk, is still reported truthfully:
`HUDDLE.LAST` counts the distinct servers of all its parts.

## Pipelines of unrelated keys

The ledger can't tell a pipeline from an `MGET`, so this is the policy's work. `scripts/pipelines.py
unrelated --servers 18 --seconds 20` sends 20,000 pipelines; one run each.

| each pipeline | moves under 0.2's policy (`8fe119b`) | 0.3's, at a price of 10 (`9ca94eb`) | at the measured price (`1383922`) |
|---|---|---|---|
| 100 `GET`s, uniform over 20,000 keys | 0 | 0 | 20 |
| 100 `GET`s, Zipf | 16,942 | 117 | **16,610** |
| 8 `GET`s, uniform | 845 | 1,723 | 243 |
| 8 `GET`s, Zipf | 6,692 | 322 | 38 |
| one `MGET` of one of 200 sets of 20 | 3,368 | 3,231 | |
| two `MGET`s, of random sets | 3,298 | 3,090 | |
| eight | 3,763 | 2,880 | |

**The aim was no wasted moves, and it is missed,** most of all by long pipelines of independent Zipf keys.
The machine was overloaded, and other runs on it measured a price of about 3. We didn't measure what those
moves saved. We thought of letting a gateway teach only the pipelines that it has seen repeat. But one of
400 gateways seldom sees a set twice, so that would stop real sets from being gathered.

**A wrong guess:** that joining the `MGET`s of unrelated sets would drag the sets about. It costs no more
moves, and each set still ends on one cell. We join them, except those that piled up behind a running
chunk: an overloaded client's separate requests should keep their own fan-outs.

## Speed

`scripts/pipelines.py rate --seconds 4`: gathered sets of 100 keys, 12 servers, 16 clients, and a gateway
of two threads, with this work applied to `3024ab3`. Thousands of queries a second; the median and range of six runs, on an idle machine.

| values | `MGET`, 0.2 | `MGET`, just before this work (`3024ab3`) | `MGET` | 100 `GET`s | ratio |
|---|---|---|---|---|---|
| 100 bytes | 26.6 (25.3 to 29.1) | 27.5 (24.0 to 29.6) | 26.2 (22.8 to 28.5) | 21.9 (20.9 to 22.7) | 0.83 |
| 2 KB | 14.4 (12.9 to 15.0) | 14.0 (11.1 to 14.3) | 13.8 (13.6 to 14.0) | 12.5 (11.8 to 13.2) | 0.90 |

The aim for the ratio was 0.8; its worst single run was 0.78. The aim that `MGET` lose at most 3% is **not
shown**: the medians lose 1.4% and 4.1% against 0.2, and 4.5% and 1.2% against the commit before, all well
inside the ranges. A profile puts the new passes over a query's results at about 3% of the gateway's CPU.

What a `GET` costs beyond a key of an `MGET` is parsing and reference counts. A hundred small allocations
overflowed the allocator's fast cache, so a command with one argument now has none.

## Writes in a pipeline

In 0.2 a chunk ended at the first read and write of one key, so `SET a, GET a, SET b, GET b...` took a sync
for each pair. A chunk now has phases, and each command goes in the earliest that keeps it behind its keys'
earlier commands: that pipeline takes two. Writes to one key in one phase are one entry in the log, where
each used to take a round trip. The same joining makes `MULTI` atomic for each key.

`WATCH` is refused. Aborting the connection's next transaction whenever that happens would punish a pool
for one caller's try. Never aborting would run, unguarded, a transaction that was sent along with its
`WATCH`. So we abort just when the client can't have seen the refusal.

## Memory

Nobody knows how large values are until they come. 0.2 began each connection with 16 keys a chunk, which
would cut the first pipeline into pieces. A chunk that only reads now takes the whole pipeline, and is
dropped and tried again with 8 keys if more than 16 MiB comes. A chunk that writes can't be repeated, and
starts with 16 keys as before.

`scripts/pipelines.py flood --clients 800 --threads N`: the peak, in MiB, when clients pipeline `GET`s of
1 MiB and never read. One run of 0.2, and two of 0.3.

| threads | 0.2 | now |
|---|---|---|
| 1 | 1,173 | 393, 401 |
| 4 | 3,960 | 460, 480 |
| 8 | 4,221 | 644, 638 |

0.2 let each chunk have 4 MiB without asking. Charging every byte was not enough: with 8 threads it left
1,200 MiB. Bounding what the router reads in one turn changed nothing that we could see. The cause was that
a reply of just over 4 MiB was read into a buffer that had doubled to 8, whose other half filled with later
replies, and which one value kept alive. That, smaller shares for the routers, and letting pipelines give way
first, brought it down. Connections also waited for room while they held unsent replies, so nobody made
progress; now they send those first, and are closed if they can't while others wait.

## Could reads and writes that alternate share a batch?

A client that shares one connection sends unrelated reads and writes in turn, and each write then waits for the disks by itself. None of these ways is built. They are only argued.

| way | what is wrong with it, or what it needs |
|---|---|
| All the reads first, or all the writes first, if their keys differ | It breaks the promised order. Two clients that each write one key and then read the other's could both miss. |
| Read first, and commit only if those keys are unchanged | It locks every key that was read, in every owner, and revokes their copies. |
| Prepare the writes, read, and then decide | The writes take their decision's stamp, which is after the read. A query as of a stamp in between sees them out of order. The read may also wait for another's lock while it holds its own. |
| Commit the writes, and then read as of that commit's stamp | It costs one commit and one query. But the writes have then been made, so a read whose past a server can't tell must fail. That needs a rule for large collections and for missing stamps. |

The last looked best, but a read that can't be told must fail. [The third was built as a patch](mixed-batches.md), with its two flaws mended.
