# 515. After a power cut, a zeroed sector at the log's end passes for a torn write

**Fixed.** It was new in 0.8's development, and never released. A model that reviewed [one sync for a short append](../one-sync.md) reproduced what its author had foreseen.

**How it showed.** The power was cut after three acknowledged appends, and the last sector of the log then read as zeroes. The disk opened as sound, without its last entry. 0.7 calls it damaged.
If the write's other disk is lost or damaged too, the cell would serve the old value, where 0.7 waits. That breaks the first assumption, so no promise was broken.

**Cause.** The seal was no longer synced before the acknowledgement, and nothing else tells such zeroes from a write that never arrived.

**Fix.** The change is reverted, and kept as `runs/one-sync.patch`.

**Test.** `so_are_zeroes_in_place_of_the_last_records` in `crates/store/tests/crash`.
