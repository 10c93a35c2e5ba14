# 14. An `EXEC` that gave nil still applies its `SELECT`

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `WATCH stock`, a write by somebody else, and `MULTI; DECR stock; SELECT 1; EXEC` gave nil. Later writes went to
database 1 (`select_in_a_refused_transaction`). `HELLO`, `AUTH`, `CLIENT SETNAME` and `SETINFO` leaked too, and so did all of them
when `EXEC` gave an error.

**Cause.** The session took the transaction's changes when `EXEC` was parsed, before any cell had judged it.

**Fix.** A session whose transaction would change it parses no further until that `EXEC` has been answered. It takes the changes
only if the reply was the list of its commands' replies. Wrong passwords count either way.

**Test.** `a_transaction_that_gives_no_replies_leaves_its_connection_as_it_was`, in `huddle/tests/cluster/transactions.rs`.

**Cost.** Commands that are pipelined behind such a transaction wait for it. Other transactions are as before.

**Review.** A review compared `SELECT`, `HELLO`, `CLIENT SETNAME` and `SETINFO` in aborted, refused and pipelined transactions
with Redis 7.0. None left a trace.
