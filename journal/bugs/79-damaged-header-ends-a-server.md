# 79. Bits flipped in a running server's table make it exit with `MDB_MAP_RESIZED`

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** Once, in the audit's `every_size` with seed 4711.

**Cause.** LMDB reads its header afresh for each transaction. Only four of its errors counted as damage, and a wrong last page gives another.

**Fix.** So do the four others that only a bad page can cause here (`store/src/table/file.rs`). Errors that a client's input or a full disk could cause still don't,
since they would strike all three disks of a cell together.

**Test.** `a_header_that_rots_while_the_disk_is_open_is_damage_and_no_failure`, in `crates/store/tests/disk/damage.rs`.

**Cost.** None.

**Review.** A review flipped 1,356 single bits in an open table's headers and pages, and then wrote to it. Seven still ended the process: five failed an assertion in LMDB,
and two gave `MDB_NOTFOUND` or "out of memory". Now an abort that is no panic starts the server again (`restarting::an_abort_starts_it_again_too`), and after
any other error of LMDB's own the file is checked (a test in `file.rs`). One flip kept a checkpoint from ending within 5 s. The cell treats that as a disk that hangs, and a restart checks the file.
