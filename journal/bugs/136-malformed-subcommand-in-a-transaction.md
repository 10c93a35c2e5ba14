# 136. A transaction with a malformed subcommand is run, where Redis aborts it

**Fixed.** Found by a tester of the commands.

**How it showed.** `MULTI`, `SET k 1`, `CLIENT FOO`, `EXEC` wrote `k`. Redis 7 writes nothing. And after `EXEC x` the connection stayed in its transaction, where Redis ends it.

**Cause.** Subcommands are parsed at `EXEC`, where their errors counted as elements of the reply.

**Fix.** Such an error aborts the transaction. An `EXEC` that is refused ends it.

**Test.** `transactions::a_malformed_subcommand_or_exec_ends_a_transaction_with_nothing_run`, in `huddle/tests/cluster`.

**Cost.** The subcommand still gets `QUEUED`, and its error comes with `EXECABORT`. One that only Huddle lacks, or whose options are wrong, can abort a transaction that Redis would run.

## Found by a tester of the fix

**How it showed.** `CLUSTER FOO`, `CLUSTER KEYSLOT` and `COMMAND GETKEYS x` still let a transaction run. So did `FUNCTION FOO`.

**Cause.** They get another error first, such as that there is no cluster, which Redis gives only to a subcommand that is well formed.

**Fix.** These are checked as they are queued, against the names and arities that Redis 7.0.15 lists (`crates/gateway/src/command/subcommands.rs`).

**Test.** `transactions::so_does_one_that_would_get_another_error_first`.

**Cost.** A subcommand that only a later Redis has aborts its transaction.
