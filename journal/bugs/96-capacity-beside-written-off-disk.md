# 96. A lower capacity ignores written-off servers that are down

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in a test: the order was confirmed while a written-off server was down with its disk. The cluster never deletes that disk, so the server could return with more than the capacity.

**Cause.** The coordinator looked only at the disks that running servers report. Nobody knows how much a written-off cell held.

**Fix.** A lower capacity is refused until each server of a written-off cell runs without that disk, or has a seat again (`crates/coordinator/src/limits.rs`).

**Test.** `no_lower_capacity_is_confirmed_beside_a_written_off_disk`, in `crates/node/tests/cluster/rebuilds.rs`.

**Cost.** If such a machine is gone, a server with its id must run on an empty folder, anywhere, while the order is given. The refusal says so.

**Review.** A second review tried the way out, with three other machines under the lost ids. The order was confirmed.
