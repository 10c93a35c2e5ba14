# 488. A restore waits out a recovery, and exits with 0

**Fixed.** A model testing [bug 484's fix](484-no-gateway-hides-a-recovery.md) found it. It is another gap in [bug 402's](402-restore-misses-a-recovery.md).

**How it showed.** A cell died just after a restore's last write to it. The tool waited, the operator gave the cell up, and the tool exited with 0, though a third of the keys were missing. An import did the same if the cluster had a policy of eviction.

**Cause.** The tools looked for a recovery before their last requests, which ask about evictions and about a restore in shards. Those waited for the dead cell.

**Fix.** The look for a recovery comes after them.

**Tests.** The case `tools/restore_waits_out_a_recovery` in `checks/finds`, with and without `--import --policy`.

**Cost.** A restore asks each gateway one more question.
