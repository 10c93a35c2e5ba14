# 31. After the override, a key that had moved has two owners, or can never be used again

**Fixed.** Found by the reviews and tests of 0.4.
[`huddle recover`](../generations.md) prints that a salvaged cell may lose later writes and deletes, and mends every key before the cell serves. [No system can know more](../generations.md#what-no-system-can-do). The rest of this file is the record of 0.5's partial fix.

**How it showed.** `override_leaves_a_key_unusable`: `SET`, `KEYS` and backups failed for good. A key that had moved out read `old`.

**Cause.** Nothing reconciled the old disk with the other cells' items and directories.

**Fix.** The override begins [a recovery](../recovery.md#after-the-override), which rebuilds every directory, and takes slots and items from a second holder. The cell serves nothing until that has ended,
unless the coordinator can show that it has given nothing away since its disk was current. During an upgrade the override itself waits for format 7.

**Still open.** [No rule can tell](../recovery.md#what-no-rule-can-do) these from an override that must work:

- The trusted disk is of the first cell, from before any other was added, and no other cell is up. The cell takes itself for the only one, and serves all that it had then.
- A key left its home, and was deleted elsewhere. The delete's last record went back to that home, and was lost with its disks. The key returns, as after any delete that the trusted disk lacks.

A server that still runs 0.4 overrides as 0.4 did.

**Test.** `crates/node/tests/cluster/overrides.rs`. `a_key_that_was_deleted_elsewhere_…` and `a_disk_from_when_there_was_one_cell_…` are expected to fail.

**Cost.** A new wait: an overridden cell needs the coordinator and every other cell, or a rebuild and write-offs. No item moves meanwhile. A cell that was overridden under an earlier release has that recovery
when the format becomes 7, and [serves meanwhile](148-upgrade-stops-a-cell-overridden-long-ago.md). Each later recovery passes over the keys twice. Format 7 adds five log entries, a record, and the messages `Overridden`, `Reconcile`, `Clear`, `Verify` and `Verified`.
The map lists an override as the loss of cell 65535, which earlier gateways show.

**What failed.** The first version kept the old disk's epochs. The random test then lost an item: its home kept a later pointer, of a forgotten move. The second waited for 8 s at most, and then gave old values.

**Review.** A review followed the guide through that second version on real processes, under writes, reads and moves, with the lost servers dead, paused and cut off in turn. It found bug 97, and nothing else.
A later review did the same with two cells at once, with the coordinator's hosts, beside a dead cell, and during an upgrade from 0.4. Every wait said why, and ended as the guide says.
The only wrong answers were those that are left of bugs 29 and 97.
