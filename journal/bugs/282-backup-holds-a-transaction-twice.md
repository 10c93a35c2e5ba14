# 282. A transaction waits 1.4 s for a backup

**Fixed.** A model testing the backups found it.

**How it showed.** One of two cells heard of the cut 0.7 s late. An `MSET` on both waited out one pause, and then
the other.

**Cause.** Each cell timed its pause from when it heard of the cut.

**Fix.** The gateway first reads each leader's monotonic clock, and gives each the same end in its own terms.
Halving the pause would have failed again with three cells.

**Test.** `a_cut_that_comes_late_holds_a_write_only_until_the_common_end`, in
`crates/node/tests/cluster/backups.rs`.

**Cost.** One more round trip before a backup. A cut now fails while one cell's round trip is about 0.4 s longer
than another's, where 0.75 s did.
