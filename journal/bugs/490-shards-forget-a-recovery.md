# 490. A restore in shards lists none as left, though a recovery has lost an earlier one's keys

**Fixed.** A model testing [bug 488's fix](488-restore-waits-out-a-recovery.md) found it.

**How it showed.** The first of two shards was restored. A cell was lost and given up during the second, which failed and said that it could be run again. That run exited with 0 and named no shard as left, though a fifth of the keys were missing.

**Cause.** The note that the machines share said only that a shard had been restored, and outlived the recovery.

**Fix.** It names the cluster's generation too, and a shard of another generation is listed as left.

**Test.** The case `tools/shards_forget_a_recovery` in `checks/finds`. It failed ten times in ten without the fix.

**Cost.** After a recovery that lost nothing, the earlier shards are listed as left all the same.
