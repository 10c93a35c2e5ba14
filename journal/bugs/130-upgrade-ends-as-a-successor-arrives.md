# 130. A sound disk stops when the upgrade ends just as a successor arrives

**Fixed.** Found by the fault simulation.

**How it showed.** Seed 8609 of the simulation with `--wide`, at `fb983ac`. A cell restarts during an upgrade, and later a seat moves. The upgrade ends moments after that, and the cell's leader stops as a fork.

**Cause.** The successor had its answers from below format 7, so its claim named no era. That claim was the first that the leader heard of it.
Hearing a successor ends an [untold era](../rejoining.md#during-an-upgrade), but did so only below format 7.

**Fix.** It also does so for a replica that has joined, knows of no life yet, and last took entries among the seats just before. That is what it would have done had the format reached it a moment later.

**Test.** `untold_eras::sound_disks_go_on_when_the_upgrade_ends_just_as_a_successor_arrives`, in `crates/replica/tests/group`. It ends the upgrade at each millisecond in turn.

**Cost.** None.
