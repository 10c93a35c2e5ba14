# 158. A pipeline gets no reply for many deadlines, so its client sends it again

**Partly fixed:** see [the end](#resp2-and-a-gateway-that-is-paused). Found by a tester of the clients.

**How it showed.** On a healthy cluster, six default redis-py clients each sent 1,000 pairs of `HINCRBY` and `HGET` on hashes of 30,000 fields. They send a pipeline again after 5 s without a byte, and increments were applied up to 11 times.

**Cause.** A chunk has up to 16 phases, and a phase any number of batches, each with its own deadline ([bug 73](73-pipelined-commands-fail-together.md)). Nothing was answered until all had ended. The same held for scripts' rounds.

**Fix.** A chunk that has run for 250 ms answers its finished steps before each further phase, batch or round, and [stops if its client has left](157-abandoned-flush.md). It can't simply end there, since later commands have been sent in earlier phases.
So that there is something to answer, the oldest write of a batch or script of a round isn't sent again: it has had its turn, and a whole deadline.

An `UNKNOWN` may now leave before its doubt's horizon is known. That only moves the horizon later, so [bug 16's order](16-pipeline-overtakes-unknown-write.md) holds.
Replies are made early only while under 64 KiB are unsent, and what the socket doesn't take is charged to the budget.

**A tester of the fix** found two new bugs in it. A failed flush closed its connection, which caused just such a resend: see [bug 157](157-abandoned-flush.md). And before every phase and batch, a chunk waited for a reset
for a twentieth of all its time so far, earlier waits included. With a half-closed or busy connection, a pipeline to a dead cell took 9.7 s instead of 3.3 s, and 200 batches on a healthy one 42 s instead of 2.3 s.
Now it waits only if it has sent something, and for a twentieth of the time worked since the last wait (tests in `crates/gateway/src/outlet.rs`). So on a long link, more short batches may go before a reset is seen.

The tester also found a hole. In `INCR n`, `GET n` and 700 `HINCRBY`s, the `GET` is in the second phase, and waited for every batch of the first: 25 s of silence, and increments applied three times.
Now a chunk ends before more than 32 writes, other than `SET`s and increments of strings, go in an earlier phase than a step before them (`a_reply_waits_for_few_later_writes_that_may_be_slow`).
So a pipeline that reads back each such write takes a sync for every 32 of them.

**Commands on a whole database** can't be answered in parts. If the connection has sent a write since it last had every reply, `KEYS`, `DBSIZE` and a flush now fail after one deadline, and say to send them alone
(`crates/gateway/src/silence.rs`). A flush first ends its batch. That costs patient clients too, and those that share one connection among many callers.

**Writes that take several batches** could still keep every reply back: one pipelined command or transaction on many large items, or later writes that a reply waits for. Those are now given up, as `UNAVAILABLE`,
once the client has had no reply for a whole deadline (`give_up_for` in `crates/gateway/src/chunk/write.rs`). With a deadline of 0.3 s, a transaction on 2,000 large items was silent for 4.6 s, and now is for 0.3 s.
Such a command fails as it would alone. The later writes fail although they might each have succeeded, which brings back a little of bug 73. Behind a write, `HUDDLE.MOVE` ends as `UNKNOWN` after one deadline; that has no test.

**What 0.5 left open.** The batch that is under way isn't cut short, and the next phase has its own deadline. So a reply that waits for later writes can take up to three deadlines, if its cell is that slow throughout.
To cut that batch short would turn writes into `UNKNOWN`, and was not built. Nor can any bound end the bug: the network, or a gateway that is paused, may be silent for longer than any client waits.

A command on a whole database that arrives only after the writes before it were answered looks as if it were alone. The gateway gets the same packets from a client that has read those replies and from one that hasn't,
and must let the first take as long as it needs. The protocol has no way to say that a reply is coming, and clients' parsers refuse padding. A client that gives up then, and resends, repeats the commands before it.

**Test.** `a_slow_chunk_answers_what_is_finished_before_it_goes_on` and `so_do_scripts_that_take_several_deadlines`, in `huddle/tests/cluster/hanging_up.rs`, and `the_oldest_write_does_not_hold_back_every_reply_for_another_deadline`.
`a_command_on_a_large_database_keeps_no_pipeline_with_writes_silent` is beside them, with `nor_does_a_transaction_on_many_large_items`.
`nor_does_one_that_arrives_after_the_write_was_answered` there, and `no_reply_waits_for_more_than_one_batch_of_later_writes` in `crates/gateway/src/chunk/tests.rs`, are expected to fail.

**Cost.** A phase's second batch waits for that phase's reads. The oldest write fails as `UNAVAILABLE` if its cell didn't come to it within a deadline, where it used to get another while other cells worked.
A command that answers an early `UNKNOWN` while its chunk still runs is refused as in doubt.
Giving up writes that keep every reply back can hit small items too, on slow disks. With syncs of 200 ms, 2 of ten `SPOP s 2` behind an `INCR` and its `GET` were `UNAVAILABLE`, where all had succeeded in 4 s.

**Second review.** A tester found that those short chunks brought bug 66 back: beside a frozen cell each waited a second, so 600 pairs of `HINCRBY` and `HGET` took 21 s. We first stopped cutting a pipeline in which a write had ended as `UNKNOWN`.
Another tester showed that one killed leader then brought the silence back, and with it the repeated increments. So that exception is undone, and [bug 66's cause](66-pipeline-to-a-dead-cell.md) is mended instead. Short chunks also cost fan-out: 200 such pairs on three cells touch 7 to 9 servers, not 3. We kept that, since increments that apply twice are worse.

## The fix in 0.6

Chunks and their phases are gone. A connection [runs one batch at a time](../batches.md), answers each as it ends, and has one timer: some reply comes within four thirds of a deadline.
The test is `no_reply_is_awaited_for_much_over_a_deadline_however_often_its_batch_goes_again`, in `crates/redis/src/connection/tests.rs`.

**What no system can fix** is the long command that arrives after the writes before it were answered. Take two clients that send the same bytes at the same times. One has read the write's reply, and will wait an hour for its `KEYS`.
The other has read nothing, gives up after 5 s, and sends both again. A server sees no difference until it is too late, so it must either fail every long `KEYS` or let the second repeat its write. Redis does the latter too.
`docs/limits.md` states it, and `nor_does_one_that_arrives_after_the_write_was_answered` shows it.

## The same run against Redis

We gave Redis 8.8 36,000 keys of 400 `a`s and a number, so that `KEYS` with a pattern of `*`, 200 `a`s and a `b` took 7.3 s. One call of default redis-py 8.2 then sent `INCR` and that `KEYS` in a pipeline.
It returned after 43 s, and **Redis had applied the `INCR` seven times.** Huddle fails such a `KEYS` after 3 s if it arrives with the write, so it repeats less than Redis does.

Two more cures were weighed, and not built. Treating a command that comes *soon* after a write's reply as pipelined would fail the long `KEYS` of every patient client that has just written.
RESP3 pushes could keep a client's timer from firing, but RESP2 has none, a client that doesn't expect one takes it for its reply, and they would defeat a timeout that the user chose.

We also built a gateway that recognises the second try, and closes its connection. [Bug 167's file](167-pipeline-cannot-be-sent.md#an-attempt-to-recognise-the-second-try) has the runs for both bugs, and why it wasn't kept.

## Notices for redis-py

The objections to pushes fall if only one client gets them. Only redis-py 8 has a timeout by default. It also speaks RESP3 by default, and gives its name and release when it connects.

**Fix.** While a command without a deadline runs, that client gets a push every 2 s (`crates/redis/src/resp/resending.rs`). So it doesn't give up, whatever was sent before, and however many gateways there are.

By that library's source, a push of our own would mend only its synchronous client. `redis.asyncio` times the whole reply, pushes included, and starts its timer again only for Redis's notices of maintenance. So the gateway sends `MIGRATING` and at once `MIGRATED`.

| redis-py 8.2.1, with an `INCR` and then a command of 7 s | before | after |
|---|---|---|
| synchronous | applied twice, and raised | applied once, and returned |
| `redis.asyncio` | applied twice, and raised | applied once, and returned |

Refusing the long command whenever that client had written would have been simpler. But it would fail a `DBSIZE` after a bulk load for users who have turned the timeout off.

**Tests.** `clients/redis_py_repeats_a_pipeline --late` in `checks/finds`, and `nor_does_one_that_arrives_after_the_write_was_answered`, which now expects the notices.

**Cost.** A timeout of over 2 s that the user chose no longer ends such a command. A gateway that is killed or paused still makes that client resend, as Redis does.

## RESP2, and a gateway that is paused

**A paused gateway** ran what redis-py had sent meanwhile, although that client had long timed out, closed the connection and sent it again. That much a server can mend.
Before each batch of that client, the gateway now looks whether it has hung up, and then drops its commands (`is_given_up`). The client never closes only its sending half.

| `clients/redis_py_repeats_after_a_pause` | runs that applied the `INCR` twice |
|---|---|
| Redis 7.0 | 1 of 1 |
| Huddle before | 1 of 3 |
| Huddle now | 0 of 3 |

`a_paused_gateway_drops_the_write_that_redis_py_has_given_up` is the test. It costs one `poll` for each batch of that client. A command that such a client sends just before it closes, without awaiting the reply, may now be dropped.

**No server can mend the rest.**

- A gateway may be paused or killed between a write's commit and its reply. The client then sends the same bytes on a new connection as a second caller would, whose write must be applied. `nor_is_a_write_applied_twice_whose_reply_that_client_never_read` is expected to fail.
- With `protocol=2`, a long command may arrive only after its pipeline's writes were answered. Those are the bytes of a patient client whose `KEYS` must take as long as it needs. `redis.asyncio` times the whole of a reply, and RESP2 has nothing that it doesn't take for one.
  So the server must either fail the patient client or let the other repeat its write. `nor_does_it_in_resp2` is expected to fail. Redis 7.0 repeats that write even if the two arrive together: we ran it with `protocol=2` and a `KEYS` of over 5 s, and the `INCR` was applied 11 times.

| what else we weighed for RESP2 | why not |
|---|---|
| Send the reply's head a byte at a time, with leading zeros | It helps only the synchronous parser, and hiredis refuses such a number. Nor could an error follow. |
| Refuse a long command for 5 s after a write | It fails a `DBSIZE` after a bulk load for every user who follows the manual, and turns retries and the timeout off. Those gain nothing by it. |

**Outside the promises.** What is left is the client's doing, and happens with Redis too. [The steps for switching over](../../docs/coming-from-redis.md#switching-over) have the setting that avoids it. That is [no fix](../assumptions.md), and its tests stay.
