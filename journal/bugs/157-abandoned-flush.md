# 157. A flush whose client has hung up goes on, and deletes later writes

**Fixed in part.** Found by a tester of the clients.

**How it showed.** With a million keys, Django's `cache.clear()` timed out after 5 s and closed its connection. Of 1,000 keys that were written a second later, 805 were deleted, the last after 30 s.

**Cause.** A flush lists each page afresh, and nothing looked at the socket while it ran. The rest of an abandoned pipeline went on too: its chunk to the end, and then one more.

**Fix.** A client that has hung up looks like one that has only finished sending, as `nc` does, until it is sent a byte (`crates/gateway/src/outlet.rs`). So once a flush has run for 250 ms, it looks at its socket before each
batch of deletes. If the input has ended, or 32 KiB are unread and may hide its end, it sends one byte of its `+OK` ahead, and stops if the connection is reset (`crates/gateway/src/flush.rs`).
Slow chunks and scripts do the same with [their early replies](158-silent-pipeline.md), and so does a connection after any slow chunk. The library has `begin_flush`, to take a flush step by step.

**Still open.** Nothing shows that a client has left if its machine vanishes, if a proxy keeps the connection open, or if it finishes sending, reads that byte, and only then hangs up. Its flush goes on.
What had been sent when a client left may still be applied, as after any broken connection. So may one more batch or chunk, if the reset takes longer than the wait for it.

**Options that lost.** Stopping at the end of the input would cut short `echo FLUSHDB | nc`. Urgent data would probe without touching the reply, but some firewalls turn it into ordinary data.
Deleting only what is older than the flush would close the rest, but needs a time of writing that items keep when they move, which is a new format. None was built.

**Test.** `huddle/tests/cluster/hanging_up.rs`. `a_flush_stops_if_its_client_hangs_up_after_it_was_seen_to_listen` is expected to fail.

**Cost.** If a flush fails after that byte, its reply is a line that never ends, `+ UNKNOWN (...)`, and the connection is closed. A client that sends a flush and closes without waiting gets only 250 ms of it, so with
redis-py's default timeout a large database is emptied only in part. While the input has ended or is piling up, a slow chunk waits for a reset after it sends replies: a twentieth of its time so far, and at most 250 ms.
