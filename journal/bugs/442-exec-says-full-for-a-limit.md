# 442. An `EXEC` that passes a limit gets `FULL` from an empty cluster

**Fixed.** A model checking a record of requests against the promises found it. Release 0.6 has it too.

**How it showed.** An `APPEND` beyond 16 MiB got `ERR` alone, and `FULL` in a transaction. The manual tells an operator to answer that with more capacity.

**Cause.** It dates from when a transaction could be applied in part, and its error had to name the unwritten keys.

**Fix.** It gets `EXECABORT`, with the command's number and its limit, as for the other limits (`Request::limit_of_transaction`).

**Tests.** The case `record/exec_says_full_for_a_limit`, and the tests of limits in `huddle/tests/cluster/transactions.rs`.

**Cost.** A program that looks for `FULL` there must look for `EXECABORT`.
