# 461. A drained cell frees a permit that its copies had begun to use

**Fixed.** The fault simulation found it at `037274cb`, in seed 122 of `--workload transactions`. We didn't try to show it on real processes.

**How it showed.** With a budget of 40, one minute had 40 moves and two copies for a bundle.

**Cause.** A permit pays for ten copies, and is reported as spent only once it is used up. The cell that had sent the two copies was drained and removed before that. The coordinator takes a removed cell's outstanding permits for unused, and granted this one again at once.

**Fix.** A cell that is sealed has no items left to copy, so it reports every permit that it has paid for copies.

**Test.** `bundling::a_drained_cell_counts_the_permit_that_its_copies_had_begun_to_use`, which fails without the fix. The seed passes at that commit with only the fixes of the budget added.

**Cost.** A drained cell's prepaid permits are idle for a minute.
