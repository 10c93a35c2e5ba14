# 11. A flipped bit in the log passes for a torn write

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `flipped_bit_passes_for_a_torn_write`: beside one lost disk, the cell answered with an old value, where it should wait.

**Cause.** The engine cuts its newest file at the first record that it can't read. Only the table's last checkpoint said how long
the log must be, so a disk that had lost seconds of synced records stayed trusted.

**Fix.** A *seal* says how many appends had been synced (`store/src/log_seal.rs`). One is written to `current/log-synced` after each sync,
and is synced in turn before anything is acknowledged. That file may be damaged too, so each append holds a seal too, and a start looks for those in what was cut off.
A log that is shorter than any seal says is damaged: the disk is given up and kept. Appends are now numbered one by one, so that
an unsynced one can't stand in for the synced one after it.

At first the file wasn't synced, so a power cut could take it back. Damage to the very last record then looked, byte for byte, like
a write that the cut tore. Only a second sync, after the record's own, tells them apart.

**Test.** In `crates/store/tests/disk/damage.rs`: `a_flipped_bit_in_a_synced_record_does_not_pass_for_a_torn_write`, and
`a_flipped_bit_before_the_last_sync_is_noticed_without_the_file_that_counts_syncs`. In `crates/store/tests/crash`:
`damage_to_the_very_last_sync_is_noticed_after_a_power_cut`. The other tests there show that no crash is taken for damage.

**Cost.** **Each write waits for two syncs in a row, where it waited for one.** So a disk counts as slow, or as stalled, at half the time for a sync.
In one run each of `scripts/writes.py`, on a busy machine, the median write went from 2.2 to 2.5 ms, and its p99 from 11 to 19 ms. Three disks with syncs of 200 ms took 2.7 MiB/s, from 4.0.
Each append has about 35 more bytes. A disk has one more file, and the log one more key.
0.3 and 0.4 ignore both, so they wait for no format version. A copy of a running server's folder is now more often found damaged than old.

**Review.** A review showed the case of the very last sync, and added the second sync. It also moved folders back and forth between 0.5 and 0.3, and 0.5 and 0.4,
with kills under writes, in 14 rounds each. No write was lost, and no disk was called damaged.
A second review checked the bound of 2 s beside the second sync. One server with slow syncs stopped its cell for 0.07 s.

**In 0.8.** We tried to let a short record [show by itself](../one-sync.md) whether it was torn. That missed zeroed sectors, so the second sync stays.
