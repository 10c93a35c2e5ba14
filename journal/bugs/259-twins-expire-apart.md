# 259. Keys that one transaction gives one time to live expire apart

**Fixed.** A model testing the commits found it.

**How it showed.** A transaction had an `SMOVE`, a `TTL` of one key, and one `PEXPIRE` for that key and another. Their expiries differed by up to 23 ms in 60 of 60 rounds.

**Cause.** `SMOVE` makes the whole transaction run beside the gateway, by the scripts' rule: a time to live runs from the commit, unless the key's expiry was read. That was decided key by key.

**Fix.** If one time to live of a transaction must run from its reading, all do. Beside scripts, those do that are equal to it, so a short lock still runs from the commit, unless it gets just the life that was read ([bug 358](358-new-lock-runs-from-the-read.md)).

**Test.** `commands_give_keys_one_time_to_live_from_one_instant_though_they_have_read_one_of_them` and `so_does_a_script`, in `crates/script/src/attempt/tests.rs`.

**Cost.** Those other lives begin at the transaction's read, which is earlier than its commit by the time that it runs.
