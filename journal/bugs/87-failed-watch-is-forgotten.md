# 87. A `WATCH` that failed is forgotten if its key is watched again

**Fixed.**

**How it showed.** Found by reading. After a failed `WATCH k`, a `GET k` and a second `WATCH k`, the transaction ran though `k`
had changed since the read.

**Cause.** The second `WATCH` took a version, as if it were the first.

**Fix.** That transaction gives nil, as in bug 64.

**Test.** `after_a_watch_that_failed_the_next_watched_transaction_gives_nil_and_the_one_after_it_runs`, in
`huddle/tests/cluster/watching.rs`.

**Cost.** One more try for that transaction.

**Review.** As for bug 64.
