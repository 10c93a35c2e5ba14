# 11. A flipped bit in the log passes for a torn write

**Fixed.**

**How it showed.** `flipped_bit_passes_for_a_torn_write`: beside one lost disk, the cell answered with an old value, where it should wait.

**Cause.** The engine cuts its newest file at the first record that it can't read. Only the table's last checkpoint said how long
the log must be, so a disk that had lost seconds of synced records stayed trusted.

**Fix.** A *seal* says how many appends had been synced (`store/src/log_seal.rs`). One is written to `current/log-synced` after each sync,
before anything is acknowledged. That file isn't synced, so each append holds a seal too, and a start looks for those in what was cut off.
A log that is shorter than any seal says is damaged: the disk is given up and kept. Appends are now numbered one by one, so that
an unsynced one can't stand in for the synced one after it.

After a power cut the file may be old. Damage that then leaves no record from after its own sync looks, byte for byte, like
a write that the cut tore. That disk counts as an old one. Only a second sync before every acknowledgement could tell them apart.

**Test.** In `crates/store/tests/disk/damage.rs`: `a_flipped_bit_in_a_synced_record_does_not_pass_for_a_torn_write`, and
`a_flipped_bit_before_the_last_sync_is_noticed_after_a_power_cut`. The crash test shows that no crash is taken for damage.

**Cost.** One write of 24 bytes after each sync, and about 35 bytes in each append. A disk has one more file, and the log one more key.
0.3 and 0.4 ignore both, so they wait for no format version. A copy of a running server's folder is now more often found damaged than old.
