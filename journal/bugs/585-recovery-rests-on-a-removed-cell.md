# 585. Given-up servers pass their roll call if the recovery's only pair of disks is of a removed cell

**Fixed.** We found it by reading the fix of [bug 546](546-recovery-trusts-an-old-count-of-cells.md). No release has it.

**How it showed.** In a scripted test, one cell of four was drained. A recovery reached two of its servers and one of another cell, none of which had heard of the removal. It didn't ask for `--others-are-gone`.
The others then booted, and served a new gateway.

**Cause.** [Bug 541](541-roll-call-spares-beside-a-drain.md) has a roll call count each drained cell among those that it does without. With under ten cells it does without none, so there is nothing to take that from.
And a removed cell hears of no growth, which bug 546's fix had assumed of any two disks.

**Fix.** A recovery asks unless it has two disks of a cell that isn't draining, or reaches every server.

**Test.** `nor_does_it_rest_on_a_cell_that_may_have_left`, in the node's `other_maps.rs`.
