# 136. A transaction with a malformed subcommand is run, where Redis aborts it

**Fixed.** Found by a tester of the commands.

**How it showed.** `MULTI`, `SET k 1`, `CLIENT FOO`, `EXEC` wrote `k`. Redis 7 writes nothing. And after `EXEC x` the connection stayed in its transaction, where Redis ends it.

**Cause.** Subcommands are parsed at `EXEC`, where their errors counted as elements of the reply.

**Fix.** Such an error aborts the transaction. An `EXEC` that is refused ends it.

**Test.** `transactions::a_malformed_subcommand_or_exec_ends_a_transaction_with_nothing_run`, in `huddle/tests/cluster`.

**Cost.** The subcommand still gets `QUEUED`, and its error comes with `EXECABORT`. One that only Huddle lacks, or whose options are wrong, can abort a transaction that Redis would run.
