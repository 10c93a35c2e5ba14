# 412. A backup's old values and a server's bundles take the same free capacity

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A server with a capacity of 2 MB held 2.8 MB of items, bundles and old values.

**Cause.** [Bug 331's fix](331-backup-passes-the-capacity.md) bounded old values by the capacity that items leave. Bundles had the same bound, and neither counted the other.

**Fix.** Bundles give way to old values, as they do to items.

**Test.** `backups/backup_and_bundles_pass_the_capacity` in `checks/finds`, which fails without the fix.

**Cost.** A nearly full server drops copies during a backup under writes, so queries touch more servers meanwhile.
