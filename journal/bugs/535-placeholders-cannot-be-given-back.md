# 535. A filling cell can't give back the placeholders of missing keys

**Fixed.** It lost nothing, and was never released. Seed 6002132 of [bug 529](529-twelve-seeds-fail.md) found it.

**How it showed.** Permits were outstanding at rest. A cell that was 94% full offered one guest to two others in turn, about once a second, and both declined it each time.

**Cause.** That guest was the [placeholder of a missing key](../missing-keys.md). Those may take only a share of each cell, and the others had none left. The source goes by bytes alone, so it would have tried until the placeholder expired, ten minutes later.
By reading, a write that needed that room would have waited as long.

**Fix.** Such a placeholder arrives as a tombstone, as a drain's already did, and its home then drops it. The same goes for one that follows its slot to a new home. The key gets another if it is still read.

**Test.** `missing_keys::a_filling_cell_gets_rid_of_placeholders_that_no_other_has_room_for`, and that seed.
