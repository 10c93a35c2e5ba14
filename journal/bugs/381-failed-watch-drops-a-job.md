# 381. After an outage, arq drops new jobs without an error

**Fixed.** A model testing clients and connectors found it.

**How it showed.** Of ten jobs that were queued after an outage, two were taken for duplicates and dropped: one for each pooled connection whose last `WATCH` had failed.

**Cause.** Since bug 64, the next watched transaction on such a connection gives nil. redis-py lends the connection to another caller, and arq doesn't try again after nil.

**Fix.** redis-py raises for a failed `WATCH`, so its caller has heard of that. If a client has named itself so, its next `WATCH` begins afresh. Other clients may not have read the error, and still get nil.

**What failed.** At first it also began afresh if an earlier `WATCH` had been confirmed. A model testing the fix repeated a failed second `WATCH`, and its transaction then overwrote a change of the first key. That transaction gives nil again.

**Test.** `the_next_watch_of_redis_py_forgets_one_that_failed`, in `crates/redis/src/connection/tests.rs`.
