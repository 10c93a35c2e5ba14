# 423. One `RENAME` aborts a transaction that only gives large keys an expiry

**Open.** A model testing clients and connectors found it.

**How it shows.** A transaction gave 70 strings of 1 MB a time to live, and renamed a key of one byte. It was aborted for a limit, and changed nothing. With a `SET` in the place of the `RENAME`, it ran.

**Cause,** as the finder read it in the code. The `RENAME` makes all of the transaction run beside the gateway, on whole items, under a script's limit of 64 MiB.

**What to try.** In a transaction without scripts, send the cells the plain steps of keys that no such command touches. No fix has been tried.

**Test.** `transactions/rename_aborts_a_small_transaction` in `checks/finds`, which is expected to fail.
