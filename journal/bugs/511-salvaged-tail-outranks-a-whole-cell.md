# 511. An item that a salvaged disk never committed replaces one in a whole cell

**Fixed.** Seed 25 of the simulation's recoveries found it, once other changes had altered what that seed draws. The code is the same in 0.7.

**How it showed.** A key had moved to a cell that stayed whole. Its home was salvaged, and the whole cell went on confirming writes to it. At the end of the mend, 30 s later, the key went back to a value from before the move. The plan hadn't named it as at risk.

**Cause.** Of two owners, the mend kept the one with the higher epoch. That is right only within one history. The salvaged disk was a deposed leader's, and ended in entries that were never committed. Their deletes had raised the epoch at which new items start, so its item was level with the moved one.

**Fix.** After any salvage, a cell that has forgotten nothing claims its items at the recovery's first epoch, which is above all earlier ones. It does so both when it announces them and when it judges others' claims as a home. No entry changes its meaning.

**What is left.** Two salvaged cells are still compared by epochs, but the plan puts such a key at risk anyway. Two cells that are called whole now tie, which matters only if one was rolled back unseen.

**Tests.** `salvaged_tails.rs`, with the planted bug `CompareSalvagedEpochs`, and that seed.
