# 122. The override doesn't use a kept disk once a second seat of its cell has moved

**Fixed.** Found during the work on other fixes.

**How it showed.** We followed the guide's "A disk that is kept" on real processes. It worked after one change of seats, in the successor's folder and in another holder's.
After two, the cell waited for ever, with `two of the group's disks are empty or old`. No order could end that, so the only copy of some writes was out of reach.

**Cause.** A former holder's disk counts as empty once its server isn't the last to have left, and the override does nothing on an empty disk.

**Fix.** With the override, a seated server's disk counts if it had caught up when it last had a seat (`crates/replica/src/log/recovery.rs`).
The option isn't for a seat that the server gains after its start (`Replicas::open`).

**Test.** `a_kept_disk_can_be_put_back_on_any_holder_after_a_second_seat_has_moved`, in `crates/node/tests/cluster/revivals.rs`.

**Cost.** None.

**Review.** A review found that the first fix let the option act on a seat gained later: a spare with a long outdated disk then overrode its cell beside an emptied holder
(`nor_on_a_former_holders_disk_whose_server_gains_a_seat_after_its_start`). It also found a disk still unused if its server hadn't run since it lost its seat. Both are mended.
