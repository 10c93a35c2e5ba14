# 363. `huddle recover` exits with 0 before every cell serves

**Fixed.** A model that was fixing the recovery noticed it.

**How it showed.** The tool ended as soon as every seated server had entered the new generation. The keys of a salvaged or lost cell then failed for at least 10 s, and for good if the mend lacked room. A script that restored a backup next met those errors.

**Cause.** Nothing asked the servers whether they served.

**Fix.** A survey says in which cell its server is ready. The tool prints its report, and then asks until the mend is over and every cell has such a server (`crates/recover/src/progress.rs`). It fails if the mend stays at one step for a minute.
The fault tests end the tool after its report. If they waited with it, none of their faults and reads would meet the mend any more.

**Test.** `recovery::recover_succeeds_only_once_every_cell_serves`, in `huddle/tests/cluster`.

**Cost.** The tool runs for as long as the mend. If a step takes over a minute on a large table, it must be run again.
