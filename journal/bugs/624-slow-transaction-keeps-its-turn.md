# 624. A slow transaction that only reads stops all transactions that publish

**Fixed.** A model testing the clients found it in `09068f24`.

**How it showed.** One user sent a transaction of `EVAL_RO`, many `SCAN`s and a `PUBLISH`. For the half minute that it took, every transaction that published got `UNAVAILABLE`, on any gateway.

**Cause.** It takes its turn before its keys, and keeps it until its last message. Only a transaction that wrote had a deadline for the commands in between.

**Fix.** So has one with any effect still to come. Those are also just the ones that outlast their clients and `CLIENT KILL`.

**Cost.** Such a transaction fails if its scans take longer than a deadline. Send the scans by themselves.

**What it leaves.** A user who repeats such a transaction still fails many of the others. That is bug [672](672-repeated-slow-transactions-stop-publishing.md).

**Test.** `so_has_one_that_only_reads_before_it_publishes`, in `crates/redis/src/connection/tests.rs`.
