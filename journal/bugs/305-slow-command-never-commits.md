# 305. A slow script always fails on a key that is being written

**Open.** A model testing transactions found it.

**How it shows.** A script of 0.6 s got `UNAVAILABLE` in 8 of 8 calls, while another client wrote its key 20 times a second. So did a large `SUNIONSTORE`.

**Cause,** as the finder read it in the code. After a conflict the keys are locked for 50 ms, and then twice as long each time, whatever the run took. The deadline passes before a lock is long enough.

**What to try.** Size the first lock by the failed run, or renew it while the run lasts. No fix has been tried.

**Test.** `transactions/slow_command_never_commits` in `checks/finds`, which is expected to fail.
