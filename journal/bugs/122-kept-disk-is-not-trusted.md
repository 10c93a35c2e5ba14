# 122. The override doesn't use a kept disk once a second seat of its cell has moved

**Fixed.**

**How it showed.** We followed the guide's "A disk that is kept" on real processes. It worked after one change of seats, in the successor's folder and in another holder's.
After two, the cell waited for ever, with `two of the group's disks are empty or old`. No order could end that, so the only copy of some writes was out of reach.

**Cause.** A former holder's disk counts as empty once its server isn't the last to have left, and the override does nothing on an empty disk.

**Fix.** With the override, a disk counts if it had caught up when it lost its seat (`crates/replica/src/log/recovery.rs`).

**Test.** `a_kept_disk_can_be_put_back_on_any_holder_after_a_second_seat_has_moved`, in `crates/node/tests/cluster/revivals.rs`.

**Cost.** None.
