# 479. A commit that sets an expiry and finds the key alive is missed after that time

**Fixed.** A model that checked clients' requests against the promises found it. 0.6 has its second form too.

**How it showed.** An offer ends at a fixed time. A bid gives its own key that expiry with `PXAT`, and counts only if the key then exists. Clocks were right.

1. The bid was a script, or a transaction with `COPY`. A snapshot showed the offer as expired, and no bid, in 3 of 3 tries and 3 of 17. The bid appeared afterwards.
2. It was a plain transaction, and syncs took 0.2 s. A `GET` that followed one of the expired offer missed it in 4 of 8 tries.

**Cause.** The fixes of bugs [260](260-snapshot-misses-a-commit-before-expiry.md) and [426](426-reads-in-turn-miss-a-commit.md) count only the expiries that a commit's items had before it.
A script's commit only checks versions, and an item that it has yet to write has none that an expiry could change.

**Fix.** An expiry that is given as a time of day now counts as soon as a later command has looked at the key.

- A cell finds that in the steps (`own_expiry`, in `commands/src/running.rs`), and treats it as any other expiry that a commit relies on.
- A script's commit is *due before* it. The router prepares all its shares, and reports a conflict unless each was locked in time. The script then runs again, and finds the key gone.
- A script that has read `TIME` may work the expiry out from that, and a short one could never be met. So if it has moved in the next run, it is no deadline.

A new step in the log would have spared a script its locks, but it changes the format. So would locks have served plain transactions, but they once made a rate limiter 47 times slower.

We also made a commit that finds its own expiry *past* leave a note of it, and dropped that. Its case didn't fail without it, since a query takes the latest time of its cells.

**Tests.** `crates/node/tests/cluster/commits/own_expiries.rs`, and `a_script_that_outlives_an_expiry_which_it_has_set_and_relied_on_runs_again`. The cases are `record/script_outlives_the_expiry_that_it_sets` and `record/reads_in_turn_miss_a_commit_that_sets_its_expiry`.

**Cost.** Such a script takes three log entries instead of one. Such a transaction may take a second entry in the last 2 s before the expiry. Every commit of several steps looks for these expiries, twice on each replica. None of that was timed.
