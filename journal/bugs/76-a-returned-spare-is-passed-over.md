# 76. Two replicas share a rack beside a spare in the right one

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A cell sat in racks a, b and a, beside a spare in rack c that had once been replaced: `a_returned_spare_is_passed_over`.

**Cause.** A spare that was once replaced may soon be switched off, and that counted for more than its domain.

**Fix.** Domains count first, for a cell's seat and for a new cell (`crates/coordinator/src/seat_assignment.rs`).

**Test.** The two tests `membership::a_spare_that_was_once_replaced_…` of the coordinator.

**Cost.** A replaced server that is left running is more likely to get a seat again.

**Review.** The case passes. A drained server that still runs may now be preferred to a new one in a worse domain, so the guide says to look
at the status just before switching one off.
