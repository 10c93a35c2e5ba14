# 132. A server waits for good beside an emptied former holder, in a new cell, or as an upgrade ends

**Fixed.** Found by the fault simulation.

**How it showed.** Five seeds of the simulation with `--wide`, at `344f50e`. A server is still not ready when the run ends.

**Cause.** There were four.

| seed | cause |
|---|---|
| 4049481 | A successor in the coordinator waited for its former holder, which had been emptied. That one called only former hosts, which may invite nobody without a leader. The successor sent it only hellos, which an empty server ignores. |
| 4014805, 4070159 | A disk that [misses two changes of seats](../rejoining.md#during-an-upgrade) stops, since seats move only beside ready holders. A new cell's seats move regardless, so sound disks stopped. |
| 4039994 | [Bug 130](130-upgrade-ends-as-a-successor-arrives.md). Its fix covered only peers that had joined: two that restarted just then still stopped. |
| 4073218 | The wait of [bug 127](127-disk-that-is-behind-stops.md), which stays open. The simulation's operator didn't end it, because the stopped folder had been backed up and restored once more. It now empties that folder, which is no fix. |

**Fix.**
- A replica that waits has its server greet the former holders that it waits for. An emptied one is then invited, and answers that it has no disk.
- A cell's disk that has stopped as a fork, and has never had a command, is deleted and starts empty. That waits until the map has the seats that the disk knows of.
- When the upgrade ends, a successor that is still asking drops its answers. The new ones name its peers' eras, so its claim does too.

**Test.** In `crates/node/tests/cluster`: `unheard::a_successor_invites_…` and `unheard::a_server_of_a_new_cell_…`. In `crates/replica/tests/group`: `untold_eras::so_they_do_if_they_restart_just_then`.

**Cost.** One greeting a second for each such wait, and one more round of hellos for that successor. No format changes.

**What was ruled out.** Letting a new cell's disk go on as it is. If it has really forked, its empty log may have a later term than the group's, and would win.
