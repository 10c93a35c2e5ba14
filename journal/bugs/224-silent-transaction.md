# 224. An `EXEC` stays silent for 7 s, and default redis-py applies it 11 times

**Fixed.** A model testing transactions found it.

**How it showed.** With the coordinator down, `MULTI`, `INCR`, four `PUBLISH`es and `EXEC` committed at once, and answered after 7.2 s. Default redis-py sends everything again after 5 s.

**Cause.** The connection's one timer began anew after each task of a transaction, though the client had been sent nothing. A list also named the tasks that have a deadline behind a write, and it missed `PUBLISH`, `PUBSUB`, `SCRIPT LOAD`, `CONFIG SET` and `ACL`.
A long `KEYS` before a transaction's writes had no deadline either, and the writes followed even if it failed.

**Fix.** The list is gone: every task has a deadline if a write or a `PUBLISH` is before it in its pipeline, or if its transaction writes (`crates/redis/src/connection/tasks.rs`). Such a transaction has one timer for all its tasks.
One that has changed nothing yet fails whole if a task gets `UNAVAILABLE`. After the commit, a task's error must stay an element: one error for the whole reply would hide writes that are known to have taken effect.

**Tests.** `a_transaction_that_writes_or_publishes_has_one_deadline_for_all_its_tasks` and `a_transaction_that_has_done_nothing_fails_whole_with_its_task`, in `crates/redis/src/connection/tests.rs`.

**Cost.** The messages that a transaction hasn't published within 4 s get `UNAVAILABLE`, even if its client would have waited. A `HUDDLE.HOTKEYS` of over 3 s must not be pipelined behind a write.
