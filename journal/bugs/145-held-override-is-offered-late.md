# 145. An override that waited for the upgrade is offered to a peer that has since served, and writes are lost

**Fixed in part.** Found by the simulation: seed 6504160 with `--wide --repairs`.

**How it showed.** The override on A waits for the upgrade's end. B and C then join by their own answers, and save writes while A is cut off, so that its override hasn't lapsed.
B is restored from a backup. It went on with A alone, by the override, and without those writes.

**Cause.** The override is offered only to the first process of each peer, once both have had it. But no process was noted while it was held back, so B's later one counted as its first.

**Fix.** Each peer's latest process is noted during that time too.

**Test.** `overrides::an_override_that_was_held_back_…`, in `crates/replica/tests/group`.

**Cost.** If both peers had greeted it, and one restarts after the upgrade's end and before the cell serves, the override must be given again.

**What is left.** A peer that is restored while the override is still held back counts as the latest. The trusted server must then have been cut off from its peers for all the time that they served.
`overrides::nor_is_it_offered_to_a_peer_that_was_restored_…` is expected to fail. That peer's hello is the same as after a restart for the upgrade, which must be offered the override.
