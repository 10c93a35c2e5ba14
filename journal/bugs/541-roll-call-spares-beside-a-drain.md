# 541. Given-up servers pass their roll call if the recovery has missed a drain

**Fixed.** A model suspected it by reading. It is in [the roll call that does without a tenth](../roll-calls.md#doing-without-a-tenth), which no release has.

**How it showed.** In a scripted test, one cell of eleven was drained, and two cells never heard of its removal. A recovery found just those two, and so didn't ask for `--others-are-gone`.
The other nine then booted. By their map only one cell of ten was silent, so they served old values and confirmed writes to a new gateway.

A second form needed growth. A recovery from one disk and one empty server of a cell also reached the three servers of a cell that was being added. It counted two cells, but the others had never heard of the second.

**Cause.** The recovery counts the cells that it silences by its own map, and the given-up servers count by theirs. Only the number of spared cells had been made safe for every map, and not the set that is counted.

**Fix.** Each drained cell is one of those that a roll call does without. A recovery doesn't count a cell that hasn't started. [The journal](../roll-calls.md#other-maps) has the argument and the options.

**Tests.** `crates/node/tests/cluster/other_maps.rs`, with the planted bugs `SpareBesideDrainedCells` and `CountOnNewcomers`.
