# 483. A backup's file can hold only some of the keys that expire together

**Fixed.** A model testing transactions and expiries found it, and one that recorded clients' requests showed it on real processes. 0.6 has it too.

**How it showed.** Groups of keys in eight cells expired a millisecond apart, while backups were taken. About half of the files held a part of some group, with one clock and no fault. A backup is promised to be of one instant.
A restore leaves such keys out, so only a program that reads the file, or a cluster whose clock is before the backup's, sees the difference.

**Cause.** Each cell left out what had expired by the date of its own cut. Writes are held from the first cut to the last, but time goes on, for up to 0.75 s.

**Fix.** Each cut's answer has its time of day, and the request to resume names the latest. The entry that confirms a cut stores that time, so it holds for every shard and outlasts an election (`cell/src/upkeep/backing_up.rs`).
A cell confirms only once its own clock has reached the time, since a later write could renew a key that is left out.

If that is over 50 ms away, clocks are wrong, and the cell goes by its own. A fast cell would otherwise drop other cells' live keys from the backup, or make backups fail when they are most needed. The file may then have a part of a group, as before.

**What lost.**

- The cells could leave nothing out. But one may have removed its expired key before its cut, and the other not.
- The tool could filter by the cluster's time after the cuts. That is later than the instant, so it would drop a key that was alive then and has since lost its expiry.

**Cost.** A cell whose clock is behind holds its writes for that much longer, at most 50 ms. There is one new kind of log entry, and the old one does what it did.

**Tests.** `it_has_all_or_none_of_the_keys_that_expire_together`, which was expected to fail until now, and `a_cell_that_is_ahead_keeps_no_live_key_of_another_out_of_it`, both in `crates/node/tests/cluster/backups.rs`.
