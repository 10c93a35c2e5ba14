# 184. phpredis takes a failed scan for complete, and then reads other keys' values

**Partly fixed:** see [the end](#why-no-server-can-mend-the-rest) for what is left. Found by a tester of the clients. 0.4 gives the same errors. That tester and the fix's author each found the long errors.

**How it showed.** With a cell paused, the usual `scan` loop of phpredis 5.3.7 found 0 of 304 keys, and didn't raise. After the cluster had recovered,
`GET` of a, b, a, b gave an exception, A, B and A. A failed `MGET` or `DEL` of 1,500 keys put it out of step too.

**Cause.** The errors are as promised, but Redis has none like them: its faults break the connection. For any error of a scan phpredis gives `false`, as at a scan's end.
Release 5.3.7 reads one byte of that error, and leaves the rest for the next command. Of any other error it reads 4,094 bytes, and ours name every key.

**Fix.** phpredis doesn't say who it is, and only the order of a scan's options is its own. So the connection breaks in place of `UNAVAILABLE` for a scan in capitals with `COUNT` before `MATCH`,
that is sent alone, outside a transaction, in RESP2, by a client that has named no library. The call then raises.

**Not a bug.** `false` with `getLastError()` is that client's way to report an error. `mget`, `hGetAll` and other calls that give a list use it, and so does `RedisCluster`, even for `get`.

**Test.** `phpredis` in `huddle/tests/cluster`.

**Cost.** Another client that sends just such a scan loses its connection, and the error's text. If that scan was a late piece of a pipeline, and the client resends all of it, its writes repeat. We know of no library that does.

**What failed.** We also ended the connection after any other failed scan, and after an error of over 4,094 bytes for a lone `MGET` or `DEL`. phpredis then stayed in step.
We undid that, because a tester of the fix showed that it gave other clients wrong answers. With the connection, redis-py before 5 and Predis lost their `SELECT`, and wrote to database 0 unawares.
Predis lost a `WATCH`, and a script for `redis-cli` its `MULTI`. Errors that nobody read also stayed outside the budget. For `MSET` it had already failed our tests, whose loaders retry on one connection.

## What 0.5 left open

In each, other clients send the same bytes, and are promised an error that is the whole reply and names every key. No reply can suit both.

- **An error of over 4,094 bytes puts it out of step.** With an `MSET` of 200 keys, one killed leader made thousands of later `GET`s give other keys' values, with releases 5 and 6.
- **A scan without both a pattern and a count gives `false`,** as at its end, and puts release 5 out of step.
- **A failed `MULTI` inside a pipeline gives `[]`** in 5.3.7, with no error. It reads any reply to `EXEC` as a count. A broken connection would make other clients repeat the transaction.
- **Release 6 takes `UNKNOWN` from a watched `EXEC` for a conflict,** with no error, so the usual loop runs the transaction again. With six killed leaders, 23 of 47,304 increments were applied twice.
  It raises only for a broken connection, or for an error inside the reply's array. redis-py takes the first for a conflict in turn, and the second is promised never to happen.
  An `EXEC` that is sent alone isn't redis-py's, but it is every plain client's, and those are promised the error.

By its source, and untested, the negative cursors that a scan may give among colliding keys (bug 48) would also end its loop early.

## The fix in 0.6

"No reply can suit both" was wrong: the promise could change its form and keep its meaning.

1. **Every error is bounded,** at 4,000 bytes, and `EXEC`'s at 250 (`crates/redis/src/failure.rs`). Keys that don't fit are given by a mask of their positions. A write now fails as a whole, so its mask is always `*`, and is exact at any size.
   A command that lists the rest lost: it needs state, and a pool may send it on another connection.
2. **A lone scan never gets such an error,** if its client speaks RESP2 and has named no library. The connection breaks if that loses neither a database nor a watch, which is all that the earlier attempt got wrong.
   Otherwise the reply is an empty page with the same cursor, or with one that stands for 0 (`crates/redis/src/connection/quirks.rs`). Cursors are no longer ever negative.
3. **After `UNKNOWN` for a watched `EXEC`,** that client's next `WATCH` of the key gets the same error, once. Its loop then raises.

**Tests.** `huddle/tests/cluster/phpredis.rs`, and `.ci/stock/phpredis.php` with the real 5.3.7. Release 6 wasn't run: the third cure rests on reading its source.

**What remains is that client's own.** Release 5 reads any error of `EXEC` as a count, Redis's too. Alone, it then waits for its read to time out, and raises. In a pipeline it gives `[]`.

**Cost.** `redis-cli` and other plain clients lose their connection, and the error's text, when a lone scan fails.

## A failed transaction inside a pipeline

Releases 5.3.7 and 6.2.0 read the reply to such an `EXEC` with `atol` on all but its first byte, and never look at that byte. We gave both every kind of reply from a mock, and then sent `ECHO` twice.

| reply | 5.3.7 | 6.2.0 | other clients, which send the same bytes |
|---|---|---|---|
| An error, as now, or nil | `[]` | `[]` | They get the error. |
| The error in place of `QUEUED` too, as Redis gives `OOM` | raises | raises, and then **answers each command with an earlier one's reply** | They get the error. |
| An array of errors | raises | raises | An array means that the transaction ran. One that tests only for that loses a write unawares. |
| An error that begins with a digit | raises, once its read has timed out | the same | The first word no longer says whether the write may have been applied. |
| A broken connection (not run) | raises | raises | Some send the transaction again, and some lose their database. |

So each reply that makes phpredis raise harms somebody more. Redis 7 gives 5.3.7 the same `[]` for an `EXECABORT`, and puts 6.2.0 out of step.
`[]` is false in PHP, and no transaction that ran a command gives it. This is that client's limit, and the gateway's page says so. `.ci/stock/phpredis.php` checks that the result is false, and that the client stays in step.
A user still meets it, so it stays among the known issues, and `a_failed_transaction_in_a_pipeline_raises` is expected to fail. No fix is left to try.

## Connections that say who they are

"No fix is left to try" was wrong for `pconnect`, the usual way to use phpredis in a web server. When it takes a connection from its pool, it sends `ECHO phpredis:` and a number. Such a connection now gets the array of errors for any failed `EXEC`, which harms no other client.

We ran 5.3.7 and 6.2.0 against a full cluster, with three transactions each: a `SET`, a script, and nine commands of many types.

| connection | both releases |
|---|---|
| from the pool, alone or in a pipeline | raised, and stayed in step |
| new, in a pipeline | gave `[]`, and stayed in step |

So the bug is left for `connect`, for a pooled connection's first use, and for gateways in cluster mode, where the same `ECHO` may be `RedisCluster`'s. The test is `phpredis_gets_an_error_for_each_command_of_a_failed_transaction`, in `crates/redis/src/connection/tests.rs`.

We looked once more for a reply that only phpredis reads differently, and built nothing. It takes the first line after the last `QUEUED`, skips a byte, and raises only if a positive number follows. For every other client that line must be an error whose first word says what happened.
A further line could hide inside `QUEUED`, behind a bare line feed, but clients compare that word, and many split lines as phpredis does.

## A padded `QUEUED`, which we undid

That search missed the length of phpredis's lines. It reads 4,094 bytes of a status, and takes the rest for the next line. We took it that every other client reads to the line's end.

**The attempt.** If a pipelined `EXEC` of an unnamed RESP2 client failed, the `QUEUED` before it was padded with spaces, and ended in `*1*1`. phpredis found an array of one element there, which was the real error.
Other clients got one long status, and then the same error as before.

We ran `clients/phpredis_pipeline_looks_empty --full` with three releases. Each sent four forms of pipeline.

| release | without it | with it |
|---|---|---|
| 5.3.7 and 6.3.0 | `[]` | raises the error, and stays in step |
| 6.4.0 | `[]` | raises `read error`, since it checks a line's end, and reconnects in its database |

We first padded up to a plain `1`. But `rawCommand` reads two bytes more than the other calls, and by its source would have gone out of step. The doubled head suits both.

**Why it lost.** A model testing it tried other clients that name no library. aioredis 1.3.1 compares `QUEUED` exactly, and then waited for ever after any failed `EXEC`. Debian's redigo reads only 4,096 bytes of a line, so it closed the connection and lost the error. Both had been right before.

## Why no server can mend the rest

On a new connection, phpredis and aioredis send the same bytes for a pipelined transaction, so they get the same reply. aioredis needs exactly `QUEUED` for each command, or an error in its place.

- With each `QUEUED` exact, phpredis raises only if the next line has a positive number after its first byte. That is a success or an array, or else an error whose first word doesn't say what happened.
- With an error in the place of one, phpredis 6 stops reading, and answers later commands with earlier replies.
- With a broken connection, other clients send the transaction again.

So each reply that makes phpredis raise gives some client a wrong answer or a hang. Real Redis 7.0 gives it the same `[]` for a pipelined transaction that didn't run: we saw that with a broken watch.
`a_failed_transaction_in_a_pipeline_raises` and the case `clients/phpredis_pipeline_looks_empty` are expected to fail.

**Outside the promises.** What is left is the client's doing, and happens with Redis too. [The steps for switching over](../../docs/coming-from-redis.md#switching-over) have the setting that avoids it. That is [no fix](../assumptions.md), and its tests stay.

That setting was at first one `ECHO` after connecting. A model that tested it closed the connection, phpredis 5.3.7 reconnected unnoticed, and the next failure gave `[]` again. So the `ECHO` now begins each pipeline, which the case checks with `--echo`.
