# 90. A restore's late write undoes one that was confirmed after the restore had ended

**Fixed.** Found by the check of the promises.

**How it showed.** A proxy in front of the gateway breaks one of a restore's connections, and delivers its `HUDDLE.LOAD` late. The restore sends it again, and exits with 0.
An application then saves `new`, and later reads the backup's `old`. An import writes in the same way.

**Cause.** `tools/backup/src/loader` sends a write of unknown outcome again, and reports success while the first may still be applied.

**Fix.** Each try first asks for its keys' versions, as `WATCH` does, and writes only where a key still has that version. Any later
write or delete changes it, so a late try does nothing, wherever it was held up. No clock is involved. A key that loses four such races in a row
is written without a version, and so is every key through an older gateway, or during an upgrade from 0.3. If the outcome of such
a write is unknown, the tool fails, and says that it may yet be applied.

**Test.** Two in `huddle/tests/cluster/backups/late_writes.rs`. The case is `late_write_of_a_restore_undoes_a_saved_one`.

**Cost.** Each batch passes through the log twice, and an absent key has a placeholder in between, which counts toward the capacity. On a busy
machine, a debug build restored 300,000 small items in 25 and 36 s, and without versions in 10 s. `HUDDLE.LOAD` gains the
mode `WATCH`, an optional argument and the outcome `c`. Through an older gateway, a restore no longer outlasts a write of unknown outcome.
That a restore could still write a key twice while it ran is [bug 155](155-restore-writes-a-key-twice.md).

**Review.** A review restored 60,000 keys while items moved and servers were killed, through gateways of 0.3 and 0.4, and onto servers of 0.3. None was missing.
But a cell full of tiny items could no longer be restored, since placeholders are larger than those. A batch that finds no room is now tried alone, and
at last without the versions that don't fit (`a_restore_of_tiny_items_fits_where_they_did`).
