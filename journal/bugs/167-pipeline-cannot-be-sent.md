# 167. A slow pipeline can't be sent for many seconds, so its client sends it again

**Fixed:** see [the end](#a-spool-and-a-refusal-that-is-not-retried). Found by a tester of the clients. 0.4 has it too.

**How it showed.** With no fault, a default redis-py sent `INCR once` and 200,000 scripts in one pipeline. Its `send` blocked for over 5 s, so it sent everything again, and `once` became 3 and went on rising.

**Cause.** While it worked, a connection read no more than 2 MiB ahead. It read further only once 8 MiB of replies were unread, which small replies never reach.

**Fix.** Once input has been left in the socket for 250 ms, a connection reads ahead to its usual bound after each chunk (`read_on_if_slow` in `crates/gateway/src/connection/mod.rs`).
One whose reads are being refused doesn't. It also does so between a slow chunk's batches, and between rounds of scripts (`read_on` in `output.rs`). A send of 20 MB of slow writes blocked for 7.1 s without that, and for 3.1 s with it.

**What 0.5 left open.** A send can still block behind more than that bound, which is 32 MiB and less when memory is scarce, or for the deadline of one batch. No bounded buffer can take every pipeline, and
the gateway can't tell a client's second try from a new call. Closing the connection would only bring the resend sooner.

**What failed.** We built a gateway that refuses the rest of a pipeline once its sender has been held up for a second. A send of 60 MiB still timed out, at 51 MiB instead of 37: each refusal is a reply that must be kept, and is longer than its command.
And `redis-cli --pipe`, which would have waited, had 3.9 million of 4 million increments refused on a busy machine. Counting the refusals would save their memory, but not that client: nothing shows how long a sender will wait. It was undone.

**Test.** `a_slow_pipeline_is_taken_long_before_it_has_run`, in `huddle/tests/cluster/hanging_up.rs`. The one after it is expected to fail.
`a_slow_chunk_reads_on_between_its_phases` is in `crates/gateway/src/connection/tests.rs`.

**Cost.** A slow pipeline holds more of the gateway's budget.

## Found by a tester of the fix

**A regression.** Beside three slow pipelines of 26 MB, a default redis-py couldn't send one of 3.7 MB within 5 s, and its increments were applied twice. In 0.4 they were applied once. It also [stopped flushes](157-abandoned-flush.md).

**Cause.** The first slow pipelines took the total over a quarter of the budget, and kept it there. Every connection then read ahead only an eighth of its share: 64 KB with 500 connections.

**Fix.** What a slow pipeline's buffer takes beyond 4 MiB is *borrowed*, from a pool of a quarter of the budget (`crates/gateway/src/memory_budget.rs`). It is charged as before, but doesn't count when the gateway decides
whether others may read ahead or begin a chunk. A pipeline that finds the pool empty is read as in 0.4. In the same case the increments are now applied once.

**Test.** `slow_pipelines_keep_nobody_else_from_reading_ahead`, in `crates/gateway/src/connection/tests.rs`, and `a_quarter_can_be_borrowed_and_keeps_nobody_from_reading_ahead`.

**Cost.** The pool is 64 MiB by default, and a buffer may be twice its contents. So the fix helps only a few long pipelines at a time, and one can take all of it. Large values have that much less room meanwhile.

## In 0.6

A connection now reads ahead *while* its batch runs (`attend` in `crates/gateway/src/connection/socket.rs`), so no send blocks for a batch's deadline. The pool for borrowing is gone:
slow pipelines are read ahead until a third of the budget is held, which is less than makes others read less.

**What no system can fix** is the pipeline that is longer than the memory for it. Its sender reads nothing until it has sent everything, so each command must be kept, or else run or refused and its reply kept.
With bounded memory, some length forces the server to stop reading or to close, and this client sends everything again after either. Redis keeps up to 1 GiB, and then closes. `docs/limits.md` states it.

## The same run against Redis

redis-py 8.2, with its default timeout and one retry, sent Redis 8.8 a pipeline of an `INCR` and 200,000 calls of a script of 16 ms, which is 14 MB. The call timed out after 15 s, and **Redis had applied the `INCR` twice.**
So it does the same with less than the 32 MiB that a gateway reads ahead. Its limit of 1 GiB doesn't help, because it runs what it has read before it reads more.

Spilling a pipeline to disk would only move the bound, and a gateway has no disk of its own. It wasn't built.

## An attempt to recognise the second try

If the resend can't be prevented, it might be refused. We built a gateway that remembers the first write of each pipeline of redis-py that has been unanswered for 4 s. It closes a new connection from the same address that begins with the same write.
Default redis-py 8.2 then sent an `INCR` and 70,000 slow scripts of 1 KB through a proxy, for up to 35 s. For bug 158 it sent an `INCR` and a command of 6 s, which the proxy held back until the first had run. Each case ran once.

| gateway | increments, bug 167 | increments, bug 158 | another caller's own `INCR` of that key |
|---|---|---|---|
| unchanged | 5 | 2 | succeeded |
| the attempt | 1 | 1 | **failed** |
| the attempt, with two gateways behind the proxy | **2** | **2** | **failed** |

It wasn't kept. A second try has the same address and bytes as another worker's first, so one slow pipeline shuts out every new connection of its machine that begins with the same write. And it doesn't end the bug with the several gateways that the guide advises.
To mend that, gateways would have to ask the cluster before each connection's first write, and the other caller would still fail. Only an id from the client could tell the two apart.

## A spool, and a refusal that is not retried

The proof above missed a third way out. A server can drop the rest unread, and fail the whole call with one line. redis-py tries again only after a timeout or a broken connection, and raises at once for a line that is no valid reply.

**Fix.** For redis-py 8 and later, input that has been held back for half a second goes to a temporary file, as fast as it comes (`crates/gateway/src/connection/spool.rs`). All such files may take 4 GiB.
If that or the disk runs out, the gateway runs no more of the pipeline, drops the rest, and sends such a line, which begins with `UNKNOWN`. A connection that is closed for want of memory gets that line too, unless replies are unsent.

| option | why not |
|---|---|
| Only the refusal, once the sender has stalled | `redis.asyncio` allows 5 s for the whole send, so it resends a pipeline that never stalls. |
| Only the refusal, after a fixed time | The synchronous client looks the same, and its long pipelines that work today would fail. |
| A spool for every client | `redis-cli --pipe` and floods would fill it, where they now just wait. |

| redis-py 8.2.1, with an `INCR` and 70 MB of slow scripts, after 20 s | before | after |
|---|---|---|
| synchronous | applied four times | once |
| `redis.asyncio` | applied four times | once |
| with no folder for temporary files | applied four times | once, and the call raised |

**Tests.** `clients/redis_py_repeats_a_pipeline` in `checks/finds`, and the last two in `huddle/tests/cluster/hanging_up.rs`. The one that was expected to fail now names its client.

**Cost.** A gateway may write clients' commands to its disk, in files without a name. Without room there, a long pipeline of that client fails although it might have been sent in time.
