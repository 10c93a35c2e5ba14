# 79. Bits flipped in a running server's table make it exit with `MDB_MAP_RESIZED`

**Fixed.**

**How it showed.** Once, in the audit's `every_size` with seed 4711.

**Cause.** LMDB reads its header afresh for each transaction. Only four of its errors counted as damage, and a wrong last page gives another.

**Fix.** So do the four others that only a bad page can cause here (`store/src/table/file.rs`). Errors that a client's input or a full disk could cause still don't,
since they would strike all three disks of a cell together.

**Test.** `a_header_that_rots_while_the_disk_is_open_is_damage_and_no_failure`, in `crates/store/tests/disk/damage.rs`.

**Cost.** None.
