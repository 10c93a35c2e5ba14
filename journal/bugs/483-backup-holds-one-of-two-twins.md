# 483. A backup's file can hold only some of the keys that expire together

**Open.** A model testing transactions and expiries found it. 0.6 has it too.

**How it showed.** Pairs of keys in two cells expired a millisecond apart, while backups were taken. Over half of the files held one key of some pair and lacked the other, with one clock and no fault.
A backup is promised to be of one instant.

**Cause.** Each cell leaves out what had expired by the date of its own cut (`cell/src/state/backup.rs`). Writes are held from the first cut to the last, but time goes on, for up to 0.75 s.

**Who notices.** A key that is saved in this way had expired before the last cut, so a restore leaves it out like its twin. That is by reading. Only a program that reads the file, or a cluster whose clock is before the backup's, sees the difference.

**Options.** We built none of them.

- The cells could all filter by the latest of their cuts' dates. That is the fix to try, but the date must reach every shard and outlast a resumption, so it changes a stored type or what the tool asks of a gateway.
  It must also not trust one cell's fast clock, which would drop other cells' live keys from the backup.
- The cells could leave nothing out. But one may have removed its expired key before its cut, and the other not.
- The tool could filter by the cluster's time after the cuts. That is later than the instant, so it would drop a key that was alive then and has since lost its expiry.

**Test.** `backups::it_has_all_or_none_of_the_keys_that_expire_together`, in `node`, is expected to fail.
