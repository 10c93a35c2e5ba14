# 226. `SCRIPT` overtakes earlier commands of its transaction, and runs in an aborted one

**Fixed.** A model following the testers' leads found it.

**How it showed.** `MULTI`, `EVALSHA` of a debit, `SCRIPT FLUSH`, `INCRBY` of a credit and `EXEC` gave `NOSCRIPT`, and made only the credit. A watched transaction that gave nil still flushed the scripts.

**Cause.** A `SCRIPT` ran before the commit if any data command came after it, so that a later `EVALSHA` would find what it had loaded.

**Fix.** In a transaction with scripts, `SCRIPT` is one of the parts that run beside the gateway. They go in order through a private copy of the scripts that they name, and the gateway's cache changes only after the commit (`prepare` in `crates/script/src/scripts.rs`).
In any other transaction nothing depends on it, so it waits for the commit like other tasks.

In a transaction without `SCRIPT`, an `EVAL` is still cached even if the transaction fails. That is on purpose: ioredis sends `EVAL` once and then `EVALSHA`, and any client may add a script to the cache at any time.

**Test.** `a_script_command_runs_in_its_turn_and_only_if_its_transaction_does`, in `huddle/tests/cluster/scripts.rs`.

**Cost.** A transaction that has both `SCRIPT` and `EVAL` compiles each text once more.
