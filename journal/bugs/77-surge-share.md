# 77. A simulated surge is answered at 62 to 80% of capacity

**Open.**

**How it showed.** About one surge in 500 misses the check's 80%. [The earlier list](../bugs.md#open) has two traces.

**Cause.** Nothing shares full servers among routers by what their queries cost.

**Fix.** None yet.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): the simulation with `--surges --first 100144`. It shows the bug only now and then.

**Cost.** None so far.

**What failed.** Two changes to a router's limit, each tried on about 540 surges: judging a query by its slowest request and not its mean round trip; and that with
counting a query once for each round trip that queries usually take. The worst share was 0.72 before, and 0.69 and 0.74 with them. Neither was kept.

Any change to the messages shifts every seed, so this bug can come to fail one of the seeds in `cargo test`. It did so once during the work on 0.5, with seed 480.
