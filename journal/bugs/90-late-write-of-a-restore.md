# 90. A restore's late write undoes one that was confirmed after the restore had ended

**Open.**

**How it showed.** A proxy in front of the gateway breaks one of a restore's connections, and delivers its `HUDDLE.LOAD` late. The restore sends it again, and exits with 0.
An application then saves `new`, and later reads the backup's `old`. An import writes in the same way.

**Cause.** `tools/backup/src/loader.rs` sends a write of unknown outcome again, and reports success while the first may still be applied.

**Fix.** None yet. A load could carry a deadline, which the tool outwaits before it reports success. Or the tool could exit with an error after such a write.

**Test.** `late_write_of_a_restore_undoes_a_saved_one` in [`admitted.py`](../../checks/faults/0.4/admitted.py), which fails on `6001281`.

**Cost.** None so far.
