# 1. One old disk during a planned `REPLACE` loses a write, and the sound copy is deleted

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `old_disk_beside_a_successor`, and the check's `replace_then_old`.

**Cause.** The successor answered a restarted peer as an empty disk, though its seat had saved writes. It also ignored the former holder whenever both peers had answered.

**Fix.** It answers only with [a floor](../rejoining.md#floors) that covers the former holder, and reaches that before it joins. A cell's former holder opens its replica again after a restart.
A server that gets its own seat back counts as a successor.
During an upgrade only a successor itself knows that it is new, so it saves that before it saves the map.

**Test.** In `crates/replica/tests/group`: `successors::an_old_disk_beside_a_successor_waits_for_the_former_holder`, `…gets_its_seat_back…`, and the seeded
`random::the_same_holds_beside_stand_ins_and_with_old_disks_beside_successors`.

**Cost.** A group waits for a former holder that is down and wasn't excluded, if another holder restarts before the successor has heard from both.
If a coordinator of 0.3 moved the seat, that wait takes the override, since the former holder can't be asked.
The floor is saved behind the rest of the replica's state, where earlier releases ignore it. During an upgrade a successor makes two more syncs, of the file `new-seats`.

**Review.** A review lost a write on real processes while the coordinator still ran 0.3, which names no former holder. That is mended (`upgrades::an_old_disk_beside_a_successor_that_0_3_has_seated…`).
Over 15,000 random runs in format 7, with one bad disk beside successors and stand-ins, lost nothing. One of some 10,000 with an upgrade did lose a write: the successor crashed before its first sync, and another disk was old.
That is mended: `revivals::…a_successor_that_crashed_before_its_first_sync`, in `crates/node/tests/cluster`. A successor that still runs 0.4 or 0.3 knows no floor. Only a coordinator as old gives it a seat.
A second review ran the check's six scenarios of replaced servers, two of them during an upgrade, and found no breach.
