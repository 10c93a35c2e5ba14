# 173. One start without the override makes a kept disk unusable

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** A copy of a former holder's disk was moved into its successor's folder, as the guide says. That server started once without `--trust-own-disk`, and then with it.
The cell waited for ever, with `two of the group's disks are empty or old`, also with the disk in another holder's folder. It may have the only copy of some writes.

**Cause.** The disk's seats didn't name its new server, so the plain start saved it as untrusted, and with no standing. Those were the two signs by which the override knew a disk that had been sound (bug 122).

**Fix.** A disk that loses its trust by a change of seats saves that it had it, until it has caught up again (`was_trusted` in `crates/replica/src/log/recovery.rs`). Only the override reads that.

**Test.** `a_kept_disk_outlasts_a_start_without_the_override`, in `crates/node/tests/cluster/revivals.rs`.

**Cost.** One more byte at the end of a replica's saved state, where earlier releases don't look.
