# 331. During a backup, a server holds more than its capacity

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A cell of 8 MB held 14 MB of values while its items were overwritten during a backup.

**Cause.** Old values could take 64 MiB beyond the free capacity, so that a full cell could be backed up under
writes.

**Fix.** They take only the free capacity. The entry that would pass it ends the backup, which begins again. A cut
in a log of format 8 keeps the old bound.

**Test.** `it_ends_before_its_old_values_take_the_room_that_writes_need`, in `crates/node/tests/cluster/backups.rs`.

**Cost.** A cell that is full can't be backed up while its items are overwritten. The error says to raise the
capacity.
