# 2. A restored backup and an emptied former member revive their cell

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `old_disk_beside_an_emptied_former_member` and `the_same_in_a_cluster_of_two_cells`. The sound disks then dropped all that was saved since the backup.

**Cause.** Since 0.4 a server that nobody had answered invited the last peer of a group whose third was excluded. That peer took the old map.

**Fix.** That invitation is gone. And an empty disk beside no leader takes no part until [its seat is confirmed](../rejoining.md#confirmation).
What is left if the coordinator's own group is revived is [bug 3](03-backup-and-two-former-members.md).

**Test.** In `crates/node/tests/cluster`: `revivals::a_backup_from_during_an_exclusion_meets_an_emptied_former_member`, and `…a_confirmation_from_before_its_peer_was_restored…`.

**Cost.** Three machines of which one is dead, one restarts and one is emptied wait for the override. `empty_disk_beside_a_restart` and its twin in `deaths.rs` now demand that.
A cell with an empty disk and no leader waits while the coordinator is down.

**What failed.** At first one confirmation held for a process's whole life. The simulation replaced that process afterwards.

**Review.** A review read the confirmation's rules, and cut the power to eight real servers nine times, mostly with one emptied, and with a dead spare or a dead member. Every cell served the right value within 8 s. It found nothing.
