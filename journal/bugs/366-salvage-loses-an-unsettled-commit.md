# 366. A salvage loses a transaction that was confirmed before the plan's time

**Fixed.** A model testing salvages read it in the code, and a scripted test then showed it.

**How it showed.** A transaction was confirmed, and its gateway died before one cell had the verdict. A server of that cell died five seconds later. Its peers settled the share, and the deciding cell forgot the verdict. After the loss of those peers, the plan promised every write up to that death, but the share was aborted.

**Cause.** A disk counted as complete once it held all that its leader had applied. A prepared share is applied, but its write still needs a later entry.

**Fix.** A disk's time waits until every share that it held by then is settled (`crates/replica/src/completeness.rs`). The write is still lost in such a salvage, and the plan now shows a time before it.
We first had the survey look for prepared shares in the table. That failed the test, since a restarted server's table is at its last checkpoint.

**Test.** `commits::recoveries::a_plan_promises_no_time_after_a_commit_that_its_disk_has_only_prepared`, in `crates/node/tests/cluster`.

**Cost.** The time in a plan stands still while any share is unsettled.
