# 305. A slow script always fails on a key that is being written

**Fixed.** A model testing transactions found it.

**How it showed.** A script of 0.6 s got `UNAVAILABLE` in 8 of 8 calls, while another client wrote its key 20 times a second. So did a large `SUNIONSTORE`.

**Causes.** The finder saw the first, and reading the code showed two more.

1. After a conflict the keys were locked for 50 ms, and then twice as long each time, whatever the run took.
2. A large result is several shares. The first to be prepared ended the whole lock, so a waiting writer changed a source before the last share checked it.
3. Any older write ended the lock after 10 ms, and another gateway's next write is often older.

**Fix.** A lock lasts four times the longest run so far, up to 1.5 s. A prepared share frees only its own keys. A write of one share waits for a lock, since it holds nothing and so can be in no deadlock.

**Tests.** `the_first_lock_outlasts_the_run_that_met_a_conflict`, `a_lock_holds_each_key_until_the_share_that_has_it` and `an_older_write_that_holds_nothing_waits_for_a_lock`. The case is `transactions/slow_command_never_commits`.

**What that left.** Both runs had to fit in the deadline, so a command of over 1.35 s still never committed. A run that has taken 150 ms now locks its keys without reading them, and renews that lock until it ends (`crates/script/src/slow_runs.rs`). If a key has changed by then, the run is given up at once. A lone script is first left its second of CPU time, since two such runs fit, and one that never ends should hold up no writer.
The tests are in that file. With `--long`, the case runs a transaction of 1.6 to 1.8 s: 8 of 8 failed before, and none after.

**Cost.** Other writers of the keys wait for any run of over 150 ms, up to nine tenths of a deadline.
