# 331. During a backup, a server holds more than its capacity

**Open.** A model testing the operator's tools found it.

**How it shows.** A cell of 8 MB held 14 MB of values while its items were overwritten during a backup. The guide admits up to 64 MiB more, but the promise of the capacity has no exception.

**Cause,** as the finder read it in the code. The old values that a backup keeps aren't part of the cell's total.

**What to try.** Count them, and end the backup before a write would pass the capacity. No fix has been tried.

**Test.** `backups/backup_passes_the_capacity` in `checks/finds`, which is expected to fail.
