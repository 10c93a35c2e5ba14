# 233. A limit is an element of the reply of a transaction that only reads

**Fixed.** A model testing the edges of commands found it.

**How it showed.** Six `LPOS`es of a long list and a `LINDEX` in one `MULTI` gave the limit on work as elements, also for the `LINDEX`.

**Cause.** Such a transaction is a query. All asks of one key shared an allowance, and nothing looked for limits among a query's replies.

**Fix.** Since bug 219's fix, reads that crowd each other out go again with an allowance each. If one still passes a limit, the whole `EXEC` now fails (`failure` in `crates/redis/src/connection/answering.rs`).

**Test.** `a_limit_fails_a_whole_transaction_that_only_reads`, in `huddle/tests/cluster/commands.rs`.

**Cost.** A read's replies are looked through once more.
