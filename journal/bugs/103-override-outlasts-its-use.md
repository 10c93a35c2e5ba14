# 103. The override stays in force on a server that is cut off before its cell serves

**Fixed.** Found by the fault simulation.

**How it showed.** In the fault simulation, with `--wide --repairs`. A server was overridden beside two empty disks, and cut off as soon as both had caught up.
They elected a leader, and saved writes. Then one came back with an old disk while the other was away. It joined on the first server's word, and those writes were lost.

**Cause.** The override lapsed only when its own replica could read. Two peers that have both used it can serve without that one.

**Fix.** Once both peers have been offered the override, no later process of either is (`crates/replica/src/replica/overriding.rs`).
It also lapses when a replica that has joined learns that a stand-in has had its seat. A later seed lost writes that way.

**Test.** `an_override_that_both_peers_have_used_does_not_act_again` and `an_override_lapses_when_a_stand_in_has_had_the_seat`, in `crates/replica/tests/group/rejoining.rs`.

**Cost.** A new wait. If both peers restart before either has caught up, the operator must give the override again.

**Review.** A review saw the test fail without the fix, and overrode cells on real processes beside dead, paused and cut-off peers. It found nothing here.
