# 157. A flush whose client has hung up goes on, and deletes later writes

**Fixed.** A model testing the clients found it. [The last fix](#a-flush-that-has-arrived) covers a client that gives up unnoticed.

**How it showed.** With a million keys, Django's `cache.clear()` timed out after 5 s and closed its connection. Of 1,000 keys that were written a second later, 805 were deleted, the last after 30 s.

**Cause.** A flush lists each page afresh, and nothing looked at the socket while it ran. The rest of an abandoned pipeline went on too: its chunk to the end, and then one more.

**Fix.** A client that has hung up looks like one that has only finished sending, as `nc` does, until it is sent a byte (`crates/gateway/src/outlet.rs`). A flush has no byte to send before its end. So once it has run for 250 ms,
it stops before the next batch of deletes if its input has ended, with an `UNKNOWN` that says why (`crates/gateway/src/flush.rs`). It reads on meanwhile, within the usual bound, so that the end can arrive.
Slow chunks and scripts stop if [their early replies](158-silent-pipeline.md) bring a reset, and so does a connection after any slow chunk. The library has `begin_flush`, to take a flush step by step.

**The first fix** sent the `+` of `+OK` ahead, if the input had ended or 32 KiB were unread, and stopped at a reset. A tester of the fix found three holes:

- With 300 `SET`s of 1 KB behind the flush, that byte went while the client still listened, and its later hang-up waited behind the unread input. Up to 934 of 1,000 later writes were deleted.
- A flush that failed after that byte answered `+ UNKNOWN` and closed the connection. redis-py then sent its pipeline again, and an `INCR` was applied twice. No part of a reply goes ahead now.
- The waits for a reset added up: see [bug 158](158-silent-pipeline.md).

**The third fix.** A hang-up can wait behind more than the gateway reads ahead: 32 MiB, and less when memory is scarce. So a slow flush also stops once its input is full and more is waiting.
And while a flush runs, TCP probes a silent client every second, and gives up after three probes, where it used to take 13 minutes to notice a machine that had vanished.
With its client's packets dropped, a flush of 700,000 keys ended after 3.9 s. That was run by hand, and has no test.

**What 0.6 left.** A flush goes on for those 4 s, or for longer if an earlier reply was still unacknowledged, since TCP then doesn't probe. It goes on to its end if a proxy keeps the connection open.
The gateway then gets the very same packets as from a client that waits, so no rule can stop the one flush and finish the other. A flush that spares younger keys would narrow this: see below. It would not end it,
since a proxy may as well hold the command itself back until after those writes, and the gateway must then delete them.
What had been sent when a client left may still be applied, as after any broken connection. So may one more batch or chunk, if the reset takes longer than the wait for it.

**Options that lost.** Urgent data would probe without touching the reply, but some firewalls turn it into ordinary data.
Deleting only what is older than the flush would close the rest, but needs a time of writing that items keep when they move, which is a new format. None was built.
An item's version won't do, since a move renews it, and the flush would then leave an old key. To end every flush after one deadline would leave no way to empty a large database with one command.

**Test.** `huddle/tests/cluster/hanging_up.rs`.

**Cost.** A client that closes its sending half, as `echo FLUSHDB | nc -N` does, can't have a long flush: it gets `UNKNOWN`, and the commands on keys that it had sent behind it get `UNAVAILABLE`. A client that sends a flush and closes without waiting gets only 250 ms of it, so with
redis-py's default timeout a large database is emptied only in part. While the input has ended or is piling up, a slow chunk waits for a reset after it sends replies: a twentieth of the time worked since the last wait, and at most 250 ms.
A bulk load of over 32 MiB that begins with a slow flush now fails in the same way, and a client that is cut off for 4 s during a flush loses its connection.

## Found by a tester of the third fix

**A regression.** Beside three slow pipelines of others and 500 idle connections, a flush with 400 KB of `SET`s behind it stopped half-way, though over half of the gateway's budget was free.

**Cause.** [Reading slow pipelines ahead](167-pipeline-cannot-be-sent.md) took the total over a quarter of the budget. Every connection then read only 64 KB ahead, so the flush couldn't see its client.

**Fix.** That no longer counts toward the quarter. And a flush reads on until half of the budget is held, not a quarter (`crates/gateway/src/connection/output.rs`). The same case now ends with `OK`, also with 4 MB behind the flush.

**Test.** `a_flush_reads_on_until_memory_is_tight`, in `crates/gateway/src/connection/tests.rs`.

**Cost.** Flushes with much behind them can hold up to half of the budget.

## A flush that arrives late

Client A sends `FLUSHDB` and gives up, B writes a key, and only then does a proxy deliver A's command. The server gets exactly the packets that it would if A had sent the flush after B's write and were still waiting.
In that second run it must delete B's key, so it does in the first. The same holds for a machine that vanishes, until a probe's timeout tells it from a slow one. An atomic flush wouldn't help, and nor would one that spares younger keys:
both only shorten the time from the command's arrival, and the proxy chooses that arrival. Only a deadline inside the command could, and the protocol has none. `docs/limits.md` states it.

## A flush that has arrived

That proof covers only a command that arrives late. One that had arrived still ran to its end behind a proxy, and deleted what was written up to minutes later.

**Fix.** After a second, a flush asks each cell how far its log has come. From two seconds on it reads each page's versions, and deletes only the keys that are no newer than that, in a commit that expects those versions
(`crates/client/src/flush.rs`). So its last unconditional delete is sent within 2 s, and has the usual 3 s. That holds whatever the socket shows. The library's own flushes are unchanged, since dropping one stops it.

A newer version may mean a new key, an old hash with one more field, or an item that has only moved. The flush can't tell which, so `OK` could be a wrong answer. It deletes everything else, and then gives `UNKNOWN` with the number of keys that it left.
The next flush has only those to delete, and so is short.

**Options that lost.** An atomic flush, with one log entry in each cell after which older items count as absent, would give `OK` in every case. But every read, copy, move, prepared share, backup and count would have to know of it, and the cells would have to agree on one instant.
A time of creation in each item would tell the three kinds apart, but is a new format for every item. Neither was built.

**Tests.** `a_flush_deletes_no_write_that_is_confirmed_long_after_it_began` in `huddle/tests/cluster/hanging_up.rs`, and `a_slow_flush_deletes_the_old_keys_and_never_succeeds_beside_changed_or_moved_ones` in `library.rs` beside it.
They replace a test that was expected to fail. That one required a flush to spare a key from *before* its arrival, which the proof above rules out.

**Cost.** A flush of over 2 s ends with `UNKNOWN` if its database is written or rearranged meanwhile, and reads each page once more.

That cost was [bug 361](361-flush-fails-in-plain-use.md). [The present design](../flushes.md) has replaced this one.
