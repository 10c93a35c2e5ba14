# 387. A transaction of over 65,536 commands on one key is refused for its keys

**Fixed.** A model testing commands at their edges found it.

**How it shows.** A `MULTI` of 70,000 `RPUSH`es on one key gets "more than 65536 keys at once", and changes nothing.

**Cause.** `assemble` in `crates/redis/src/session/transaction.rs` counted steps, and not distinct keys.

**Fix.** It counts distinct keys. A query has the same limit on its steps, so such a transaction is sent as a commit even if it only reads.

**Test.** `a_transaction_may_have_very_many_commands_on_one_key`.

**Cost.** None for shorter transactions.
