# 462. A read of a missing key fails in a long doubt that follows a step back

**Fixed.** No release had it. The simulation found it at `ab22455a`, in seed 73000177 of `--workload scripts --siblings --freezes`. Seed 71000421 of `--workload scripts` showed it at `21bf1764`, and passes there with only this fix.

**How it showed.** A cell's time was set back by hours. Before any further write, two of its clocks leapt back again. A read of a key that didn't exist then got `UNAVAILABLE`, though no clock concerned it.

**Cause.** After a step back every key counts as a note of an expiry at the cell's new time. A read needs that time to have passed it, and the leader would see to that only if its earliest clock was near.

**Fix.** The leader also does so if the cell's own time is near, with the entry of [bug 453](453-note-stops-a-plain-read.md).

**Test.** `a_missing_key_is_read_in_a_long_doubt_that_follows_a_step_back`, in `crates/node/tests/cluster/commits/expiry.rs`.

**Cost.** One entry for the first such read.
