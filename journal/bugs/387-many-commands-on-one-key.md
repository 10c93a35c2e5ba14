# 387. A transaction of over 65,536 commands on one key is refused for its keys

**Open.** A model testing commands at their edges found it.

**How it shows.** A `MULTI` of 70,000 `RPUSH`es on one key gets "more than 65536 keys at once", and changes nothing.

**Cause.** `assemble` in `crates/redis/src/session/transaction.rs` counts steps, and not distinct keys. No fix has been tried.

**Test.** `a_transaction_may_have_very_many_commands_on_one_key` is expected to fail.
