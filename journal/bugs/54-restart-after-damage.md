# 54. The restart after damage fails after an upgrade, and keeps a deleted disk's space; a full disk is called broken

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `damage_after_an_install`, `deleting_a_replaced_disk_frees_nothing` and `full_disk_is_called_an_io_error`.

**Cause.** The server ran its program by a path, which an upgrade takes away. LMDB's descriptor outlasted the `exec`. And LMDB calls a short write an I/O error.

**Fix.** Both kinds of restart share `server/src/restart.rs`. It runs `/proc/self/exe`, and closes every descriptor that the process wasn't started with, on Linux 5.11 or later.
A failure on a disk with under 4 MiB free says that the disk is full.

**Test.** `huddle/tests/cluster/restarting.rs`, and `a_failure_on_a_full_disk_says_that_it_is_full` in `crates/store/src/folder.rs`.

**Cost.** None.

**Review.** A review reran the three cases, and read what a second restart inherits. It found nothing here; see [bug 79](79-damaged-header-ends-a-server.md).
