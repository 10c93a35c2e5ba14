# 94. A gateway of 0.3 calls a set a hash

**Open.**

**How it showed.** Through a gateway of 0.3, `TYPE` of a set gives `hash`, and `SCAN ... TYPE hash` lists it.

**Cause.** 0.3 knows no sets, so `item/src/draft.rs` answers `Projection::KindBefore0_4` with the nearest kind.

**Fix.** None yet. An error would be a right answer.

**Test.** `old_gateway_calls_a_set_a_hash` in [`admitted.py`](../../checks/faults/0.4/admitted.py), which fails on `6001281`.

**Cost.** None so far.
