# 65. A gateway that can't reach a leader never writes there again, if a copied key is written

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `one_gateway_cut_from_a_leader`: no write in 25 s, beside one best-seller that was written ten times a second.

**Cause.** Any write that waited for copies, however briefly, made the leader ignore every complaint for 400 ms.

**Fix.** Such a wait excuses only a silence of under 2 s, which is more than three leases. A slow entry still excuses any.

**Test.** `writes_that_wait_for_copies_excuse_only_a_short_silence`, in `crates/cell/src/reachability.rs`.

**Cost.** A leader that keeps one router waiting for copies for 2 s may hand over, at most every 30 s.

**Review.** A review read the change, reran the case, and found no hole.
