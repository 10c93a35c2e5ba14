# 146. Two old disks that gave the third's seat away go on beside it, if the successor never joins

**Fixed.** Found by the simulation: seed 6504029 with `--wide --repairs`. It is a part of [bug 9](09-two-old-disks.md).

**How it showed.** Two backups go on, as a cell and as the coordinator, and give the third's seats away. The third returns, and stops the coordinator. So the cell's successor is never confirmed, and the two served old values for good. The third kept its disk.

**Cause.** Only a successor recorded the [departure](../rejoining.md#releases) that the third's farewell is compared with.

**Fix.** A replica that has joined also compares a farewell with its own record, if it went on by a pair's start in that exclusion.

**Test.** `forks::…though_its_successor_never_came`, in `crates/replica/tests/group`.

**Cost.** None.
