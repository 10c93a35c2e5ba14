# 12. A kill and then a power cut leave a sound disk "damaged"

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** In the crash test's model, with a kill before each operation, and then a power cut before each one of the next start.

**Cause.** A server was killed after it had renamed the manifest that names a new table, and before it had synced the folder. The next start
deleted the old table first. A power cut could keep the deletion, and undo the rename.

**Fix.** A start syncs the folder before it deletes other tables (`store/src/table/file.rs`).

**Test.** `two_crashes::replacing_the_table`, in `crates/store/tests/crash`.

**Cost.** One more sync at each start.

**Review.** A review read the other renames and deletions of a start, and found none that comes before its sync.
