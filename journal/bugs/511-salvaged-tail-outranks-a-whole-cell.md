# 511. An item that a salvaged disk never committed replaces one in a whole cell

**Fixed.** Seed 25 of the simulation's recoveries found it, once other changes had altered what that seed draws. The code is the same in 0.7.

**How it showed.** A key had moved to a cell that stayed whole. Its home was salvaged, and the whole cell went on confirming writes to it. At the end of the mend, 30 s later, the key went back to a value from before the move. The plan hadn't named it as at risk.

**Cause.** Of two owners, the mend kept the one with the higher epoch. That is right only within one history. The salvaged disk was a deposed leader's, and ended in entries that were never committed. Their deletes had raised the epoch at which new items start, so its item was level with the moved one.

**Fix.** After any salvage, a cell that has forgotten nothing sets a high bit in the epochs that it claims, both when it announces its items and when it judges others' claims as a home. Pointers don't get that bit, and old entries never have it.

**A wrong guess.** The first fix claimed them all at the recovery's first epoch, on the belief that two whole cells never own one item. A model that reviewed it showed that they can: one may adopt an item by a release that only the salvaged disk has. Their tie then lost a write that 0.7 kept. Nobody else has checked the high bit, which is that model's.

**Two more of its kind.** One is [bug 512](512-uncommitted-release-makes-two-owners.md). The other brought a deleted key back, if a whole cell with its tombstone became its home and a salvaged disk claimed a higher epoch.
That comparison now uses the high bit too, and `state/src/model/salvages.rs` tests it. Format 9's leaders dropped such a tombstone before they proposed the rebuild, so their entries do what they did.

**Tests.** `salvaged_tails.rs`, with the planted bug `CompareSalvagedEpochs`, and that seed.
