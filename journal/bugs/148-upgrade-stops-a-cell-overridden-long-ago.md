# 148. An upgrade stops a cell for 12 s, if it ever had the override under 0.4 or 0.3

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** On real processes, with no fault. As the format became 7, all three servers of that cell went unready, and its keys were `UNAVAILABLE` for a whole recovery.

**Cause.** The fix of [bug 31](31-override-leaves-keys-unusable.md). Earlier releases log no mark, so their override passed for a new one.

**Fix.** A server notes how many overrides its term shows when the format becomes 7. The cell has been serving that history, so it goes on, and its mark says that it is cleared.
The recovery still runs, since that override may have left a key with two owners. Such a key stays wrong until then, as it was before the upgrade.

**Test.** `write_offs_in_upgrades::a_cell_that_was_overridden_in_an_earlier_format_…`, in `crates/node/tests/cluster`.

**Cost.** The entry `Mark` has one more field. The note isn't saved. So if a server restarts in the moment between the raise and the mark, and then leads, the cell waits as before.
Gateways of 0.4 still list that recovery among their `lost_cells`.

**Review.** A tester of the fix found that it lost writes. An override of 0.5 does act below format 7 on a disk from when there was one cell, and passed for an inherited one, so that cell served keys that it had given away.
An override is now inherited only with a map that already had other cells (`but_not_one_whose_disk_from_before_the_upgrade_is_overridden_afterwards`).
