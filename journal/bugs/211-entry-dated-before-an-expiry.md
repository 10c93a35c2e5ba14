# 211. A cell's time steps back across an expiry, and a transaction sees half of its twins

**Fixed.** No release made this promise. The simulation found it at `3369d9ad`, in seed 62001418 of `--workload expiries --wide`.

**How it showed.** Four keys in two cells had one expiry. A transaction found three of them alive, and the fourth gone.

**Cause.** A spare whose clock was 75 ms ahead of its peers' led one cell. Each new agreement on the time moved that cell's time a little, here back by over 12 ms, just after it had swept the key.
The next share was therefore dated before the expiry, when the other cell's keys still lived. A new leader whose clock is up to 20 ms behind could do the same. [Bug 197](197-follower-dates-an-expiry-early.md) had mended this for reads only.

**Fix.** Every entry gets its time from one function. That time is after each expiry for which the cell has deleted an item, and no earlier than the leader's last entry, which may not be applied yet.
As for reads, a time that is over a second ahead is ignored, since a clock has then been set back.

**Test.** `a_commit_sees_both_or_neither_though_a_cells_time_has_just_gone_back_a_little`, in `crates/node/tests/cluster/commits/expiry.rs`.

**The first fix was wrong too,** as an independent tester showed within half an hour. It ignored a far expiry, but kept it. Three seconds after a cell's clocks were set back by four, that expiry was near again, and entries leapt a second ahead of every clock.
48 locks were taken early in three trials. A far expiry is now forgotten. The test is `no_life_is_cut_short_when_clocks_that_were_set_back_near_an_old_expiry_again`.

**Its price** was [bug 215](215-time-stands-still-after-a-step-back.md).

## The rest

Both floors were only in memory, and were ignored beyond a second. So queries were torn whenever two cells were 2.5 s apart, and after a restart. [A cell's time](../a-cells-time.md) is now stored, and a query waits for a slower cell or fails.
The tests are `a_query_waits_for_a_cell_that_is_seconds_behind_or_fails` and `a_restart_doesnt_make_a_cell_forget_an_expiry`.

A cell whose clocks leapt far ahead still deleted a key, whose twin outlived it once they were set back. [Other cells' clocks](../a-cells-time.md#clocks-outside-the-cell) now prevent the delete, as `no_query_is_torn_after_a_cells_clocks_were_set_far_back` shows.
A move now carries an expiry that is up to 5 s ahead of its target.

## After most clocks were wrong

One twin may then have been [deleted early](258-two-fast-clocks.md), and the other's time is ahead again once the clocks are set back. We had thought that a refusal would need every key that has ever expired. It needs only the latest expiry.
A cell now [keeps that](../a-cells-time.md#after-a-long-step-back). A query or a commit fails if it finds a key absent there, and relies on another that expires no later.

The test is `if_most_clocks_were_wrong_a_key_that_went_early_is_never_seen_beside_its_twin`. A cell that had such an expiry of its own first ignored that of arriving keys, as a model testing the fix showed with `record/drain_forgets_an_early_expiry`.

**Cost.** Such commands fail until the clocks pass that expiry, or an operator runs `huddle admin accept-clocks`. That includes a cache's `MGET` of hits and misses, and the same `GET`s in a pipeline.
