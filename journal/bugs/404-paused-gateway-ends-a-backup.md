# 404. One paused gateway of two ends a backup in shards

**Fixed.** A model testing the operator's tools found it.

**How it showed.** `backup --run` was given two gateways, and one was paused for 17 s. The backup failed with `LAPSED`, though the other served throughout.

**Cause.** One connection told the cells to keep the backup's instant. It waited 30 s for a reply, and cells wait 12 s.

**Fix.** Up to three gateways each tell them, on threads of their own.

**Test.** `backups/paused_gateway_ends_a_backup_in_shards` in `checks/finds`, which fails without the fix.

**Cost.** Up to two more messages to each cell every two seconds.
