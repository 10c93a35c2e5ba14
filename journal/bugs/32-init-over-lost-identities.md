# 32. `init` over lost identities makes saved keys absent

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** With every `identity` file and the coordinator's disks gone, the guide's steps brought a drained cell back, empty:
`init_over_lost_identities`.

**Cause.** A folder without an identity deleted its maps, which hold the cluster's id. `init` then made up a first map for the old disks.

**Fix.** The maps stay until the folder has an id again. `--trust-own-disk` takes the id from them, so the cluster keeps its id and its
map, and `rebuild-coordinator` does the rest. With no map left, `init` goes on only if a host is to use its disk of the coordinator.
A coordinator writes no first map while any server has a cell's disk, also one that `init` didn't ask.

**Test.** `founding::the_override_recalls_a_lost_identity_from_the_map` and `founding::init_makes_up_no_map_for_disks_that_have_lost_theirs`.

**Cost.** If every identity, every map and the coordinator's three disks are all lost, the cells' disks can't be used: restore a backup.
A status's `trusts_own_disk` now speaks only of the coordinator's disk.

**Review.** A review reran the case, and read the recall against maps of two clusters, and a crash between its steps. It found nothing.
