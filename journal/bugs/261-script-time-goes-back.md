# 261. Scripts that share a key see `TIME` go back, with one clock 15 ms ahead

**Partly fixed.** A model that recorded clients under faults found it.

**How it showed.** A script on keys of two cells, and then one on the slower cell's key alone, saw times out of order in 597 of 600 pairs.

**Cause.** A script sees the latest of its cells' clocks, but waited only for one millisecond before its commit.

**Fix.** It waits until the slowest of those clocks has passed its time, and fails if that would take beyond its deadline. Its commit also tells each cell the time, which raises [the cell's own](../a-cells-time.md).
So a new leader, or a step back of up to 5 s, shows no earlier one. A move waits up to 5 s for its target's clock to pass it.

**Test.** `crates/node/tests/cluster/commits/script_times.rs` has the step and the move. The wait is shown by the case `record/script_time_goes_back` in `checks/finds`.

**What is left.** `TIME` goes back if most of the cluster's clocks were over 5 s ahead, and are set right. [One cell's](../a-cells-time.md#clocks-outside-the-cell) no longer get that far.
After a step back of an hour, `TIME` must go back, be wrong for an hour, or be refused for an hour. We didn't build the refusal: a clock that had once shown 2100 would stop those keys' scripts for good.
`so_it_does_though_all_were_set_back_by_an_hour` is expected to fail.

**Cost.** Such a script takes as much longer as its cells' clocks differ, and one more small step and record for each key.
