# 261. Scripts that share a key see `TIME` go back, with one clock 15 ms ahead

**Fixed.** A model that recorded clients under faults found it.

**How it showed.** A script on keys of two cells, and then one on the slower cell's key alone, saw times out of order in 597 of 600 pairs.

**Cause.** A script sees the latest of its cells' clocks, but waited only for one millisecond before its commit.

**Fix.** It waits until the slowest of those clocks has passed its time, and fails if that would take beyond its deadline. Its commit also tells each cell the time, which raises [the cell's own](../a-cells-time.md).
So a new leader, or a step back of up to 5 s, shows no earlier one. A move waits up to 5 s for its target's clock to pass it.

**Test.** `crates/node/tests/cluster/commits/script_times.rs` has the step and the move. The wait is shown by the case `record/script_time_goes_back` in `checks/finds`.

**After a longer step back,** the cell [refuses](../a-cells-time.md#after-a-long-step-back) every script that has seen an earlier time than its latest. We had feared that a clock which once showed 2100 would stop those for good, so `huddle admin accept-clocks` ends it.
The tests are `after_a_long_step_back_it_is_refused_until_the_clocks_have_caught_up` and the next, and the case is `record/all_clocks_are_set_back`.

**Cost.** Such a script takes as much longer as its cells' clocks differ, and one more small step and record for each key.
