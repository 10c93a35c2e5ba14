# 38. The override spends permits twice

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `override_spends_permits_twice`: 120 moves in 4 s, at a budget of 60.

**Cause.** The cell set the coordinator's total of grants against its old disk's total of moves.

**Fix.** It spends nothing until the coordinator has answered its mark, and then counts as spent every permit that it hadn't given back.

**Test.** `the_override_spends_no_permit_twice`, in `crates/node/tests/cluster/overrides.rs`.

**Cost.** Permits that it held unspent count as moves, in the budget and in the status. Otherwise as for bug 31.

**Review.** A review read the fix, and reran the case. It found nothing.
