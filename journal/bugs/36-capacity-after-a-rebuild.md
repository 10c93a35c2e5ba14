# 36. After a rebuild, a confirmed capacity is passed

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `rebuild_reuses_a_capacitys_serial`: a cell took 2,000,000 bytes at a capacity of 500,000.

**Cause.** The cell had logged a serial that the rebuilt coordinator gave out again. Also, a lower capacity ignored the disks of written-off cells, and after a rebuild those of drained ones.

**Fix.** A rebuilt map's serial is its version, which is above all earlier ones. A capacity is confirmed only once it is spread. A lower one is refused while a running server keeps such a disk. For one that is down, see bug 96.

**Test.** `a_cell_that_logged_a_forgotten_capacity_…` and `no_lower_capacity_is_confirmed_beside_a_written_off_disk`, in `crates/node/tests/cluster/rebuilds.rs`.

**Cost.** A higher capacity is in force at once, but is answered with `PENDING` while some cell has two servers down.

**Review.** A review reran the case, and reproduced what was left, as bug 96.
