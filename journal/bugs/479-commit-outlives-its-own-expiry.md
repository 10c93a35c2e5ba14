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
- A script that has read `TIME` or an expiry may work its own out from that, and a short one could never be met. So in 0.7 it was no deadline if it had moved in the next run. That excuse is gone: see below.

A new step in the log would have spared a script its locks, but it changes the format. So would locks have served plain transactions, but they once made a rate limiter 47 times slower.

We also made a commit that finds its own expiry *past* leave a note of it, and dropped that. Its case didn't fail without it, since a query takes the latest time of its cells.

**Mistakes.** A model testing the fix found three.

1. An entry of an earlier build of 0.7 now only gave notice when it was replayed, so confirmed transactions were lost: 100 of 300. We had guarded only format 8's. The byte that says whether an entry lacks notice now also says whether it is old.
2. A script that copied a short life with `PEXPIRETIME` was overdue in every run, since only `TIME` excused it.
3. Only the first expiry counted, so one that moved hid a fixed one. Each is now compared with those of the run before.

**Tests.** `an_old_entry_that_sets_and_reads_an_expiry_still_takes_effect_without_notice`, `crates/node/tests/cluster/commits/own_expiries.rs`, and `a_script_that_outlives_an_expiry_which_it_has_set_and_relied_on_runs_again`. The cases are `record/script_outlives_the_expiry_that_it_sets` and `record/reads_in_turn_miss_a_commit_that_sets_its_expiry`.

**Cost.** Such a script takes three log entries instead of one. Such a transaction may take a second entry in the last 2 s before the expiry. Every commit of several steps looks for these expiries, twice on each replica. None of that was timed.
A script gets `UNAVAILABLE` if one of the expiries that it sets and reads back passes during each of its runs. One with 300 of them, 20 ms apart, did so when syncs took 50 ms. Any other answer could be this bug. A script whose short expiry follows the time loses one try, and with syncs of 0.15 s, 3 of 15 such calls failed.

**What 0.7 left.** A script may take the end of its round from `TIME`, miss it, and run again in the next round. That end has moved, so it is no deadline, and the script can outlive it: 8 of 35 bids, with syncs of 0.15 s.
We could excuse only an expiry that keeps its distance from the run's time. But a script whose rounds are shorter than its commit would then always fail, and we had no time to try it.

**The rest of the fix.** Every run is due before the first expiry that it has set and relied on. We deleted the excuse, with the memory of the run before and of whether a script had seen the time.
An excuse by distance would still be wrong: "now plus 50 ms" is a time that a script may store in another key, for others to rely on.
`so_does_the_end_of_the_next_round` failed before, and passes now. The test of expiries that move expected two commits, of which the second was late. It now expects a third, in time.

The cost falls on a script that sets an expiry as a time of day, reads that key, and takes longer to commit than the key lives. It gets `UNAVAILABLE` and changes nothing, as `docs/scripts.md` says. A time to live, as of `PEXPIRE`, is still no deadline. That is so even where it runs from the script's reading of `TIME`: such a script, like any that compares `TIME` with a number, may take effect after the time that it has in mind.

**Checked by another model,** with five limiters and locks, and four clients on each key. None failed with lives of 5 ms or more. With 1 ms, those that read their key back failed as described, and so did one that doesn't: [bug 500](500-limiters-miss-each-others-expiry.md).
With 48 clients on crowded cores, one that reads its key back failed no call with rounds of 20 ms, but some took a second.
