# 30. After the override, reused numbers of moves give a new key two owners

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `override_reuses_numbers_of_moves`: two gateways named different owners, and one read `old` after `new` was saved.

**Cause.** The cell numbered moves on from its old disk, and a source answered with the decision of the earlier move of that number.

**Fix.** An overridden cell stages nothing until the coordinator has begun a recovery for it. It then numbers from that recovery's serial times 2^40 (`crates/cell/src/state/reconciling.rs`).

**Test.** `the_override_uses_no_number_of_a_move_again`, in `crates/node/tests/cluster/overrides.rs`.

**Cost.** As for bug 31. Before the format is 7, a cell that was ever overridden takes part in no move.

**Review.** A review reran the case, and moved keys under load before and after three overrides. Every key could then be read, written and backed up.
