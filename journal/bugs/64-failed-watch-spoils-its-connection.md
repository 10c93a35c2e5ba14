# 64. One failed `WATCH` spoils its connection for good

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** After one `WATCH` had failed, every later one on that connection was refused
(`failed_watch_spoils_its_connection`). redis-py sends no `UNWATCH` after an error, and keeps the connection in its pool.

**Cause.** A second key was refused even if the first watch had failed, and a refusal refused every later `WATCH`.

**Fix.** After a `WATCH` that gave an error, the next is answered OK, and its `EXEC` gives nil with nothing run. Clients then try
again.

**Test.** `after_a_watch_that_failed_the_next_watched_transaction_gives_nil_and_the_one_after_it_runs`, in
`huddle/tests/cluster/watching.rs`.

**Cost.** One more try for that transaction.

**Review.** A review read each order of failed, refused and repeated watches, and reran the case. It found nothing.
