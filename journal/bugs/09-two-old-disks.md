# 9. Two old disks overrule a sound one, and reads alternate for good

**Partly fixed.** Found by the reviews and tests of 0.4. Two servers that have both restarted now [wait for the third](../rolled-back-disks.md), and no old program runs beside them.
`forks::two_old_disks_serve_no_old_value_while_the_third_is_away` passes. The rest of this file is the record of 0.5's partial fix.

**How it showed.** `two_old_disks_split_a_cell_for_good`, and the check's `two_old_disks`. Both pass now.

**Cause.** Both backups said that the third was excluded, so the two went on. When it returned, they took over its later record, and nothing compared the two histories.
If they had given its seat away first, the coordinator had its disk deleted.

**Fix.** Two survivors that have both restarted wait 9 s for the third, in every format. Meanwhile they [ask all other servers](../rejoining.md#milestones), and go on waiting if one knows that the group got further.
If they have gone on, they stop when such a witness is heard, or [the third returns](../rejoining.md#eras), however often the real group has restarted.
If it has lost its seat, [it keeps its disk, and they stop](../rejoining.md#releases). If their cell was drained meanwhile, it keeps its disk too, but their values live on in other cells.
A pair that runs 0.4 or 0.3 does none of this. So an upgraded third [hides its readmission from it, keeps its own disk, and stops it](../rejoining.md#beside-two-old-programs).

Still open:
- With no witness up, they serve old values until the third returns: [none can know](../rejoining.md#what-no-running-server-can-know). Witnesses also lack an exclusion's last second of writes.
- Programs of 0.4 and 0.3 don't wait for the third, and are no witnesses. If the third runs one too, no code of ours takes part.
- A pair that went on under such a program, and is then upgraded and started together with the third, passes for two mere backups. The later log wins, and the other history's writes are lost. The last two tests of `old_programs::` are expected to fail.
  If the third's is the later, [none can know](../rejoining.md#what-no-running-server-can-know). For the other half we let the third suspect any such peer that had just started with a later log. That kept its log.
  But a pair of 0.5 that would have stopped as a fork was then never told, and stayed joined (seeds 647 and 712 with `--wide`), so we undid it. Left to try: tell such a peer, and keep the suspicion until it has stopped.
- The third may meet an upgraded one of such a pair first, or for over 9 s only one whose partner is excluded and whose log isn't the later. That one passes for one backup, which must not stall the cell. The histories then merge, and reads can alternate.
  `old_programs::so_it_does_if_it_hears_the_upgraded_…` and `…_the_excluded_one_stays_away` are expected to fail.
- If such a pair gave the third's seat to an old program, no departure is recorded, and the pair goes on. The successor's readmission has raised the seat's count to the third's own,
  as if a sound pair had replaced it before they had excluded it. So the third [only keeps its disk](../rejoining.md#releases), which used to be deleted when the upgrade ended. A third that runs an old program deletes it by itself.
  Our first rule still released a disk whose departure was on record. A tester of the core broke that: the old successor, upgraded and then emptied, recorded one with the count that it had raised itself.
  Asking that it knows itself to be new wouldn't do, since an old map or a backup of the spare makes it think so. `old_programs::so_it_does_if_that_successor_…` has both.

**Test.** In `crates/replica/tests/group`: `forks::`, where `two_old_disks_serve_no_old_value_while_the_third_is_away` is expected to fail. For upgrades, `upgrades::…two_old_disks_that_have_restarted_again…`. In `crates/node/tests/cluster`: `revivals::…two_old_disks…` and `revivals::the_last_sound_disk…`.
Beside old programs, `old_programs::` and the cases `two_old_disks_of_0_3_meet_the_third` and `two_old_disks_of_0_3_give_the_thirds_seat_away`.
The case `two_old_disks_split_a_cell_for_good` gives the third server 10 s to start, so it is listed as `timed`. It failed once beside a thousand servers that were restarting. A start makes over 30 syncs
([bug 102](102-copied-folder-is-not-synced.md)): with each delayed by 0.3 s it fails in the same way, also at `c2a76fd`, and the pair stops as soon as the third is up. With the usual disk it passed 60 runs of 60.

**Cost.** If both survivors of a death restart together, their cell is down for 9 s more. During an upgrade so it is if one restarts beside an old program.
After a fork, or two disks that a witness shows to be old, the cell waits for the operator.
A group that ever had an exclusion sends eight small messages every 10 s, and every second while one holds. Witnesses sync a new file, `milestones`, in the background.
A former holder's disk is deleted a second later, and not during an upgrade. A server that was once readmitted, and missed the end of its cell's drain, keeps that disk. It is no spare until the operator has moved it.
One sound backup may be taken for a fork: if it was made after a pair's start during an upgrade and is restored before that ends, or after a pair's start that another such start and ten of the whole group have followed.
Two backups that run old programs wait for the operator even if the third is there at once. A readmitted server saves three more bytes, and takes a round trip more to talk to an old program.
One backup from its exclusion may wait 9 s more beside a dead partner.
Two backups of which only one runs an old program wait for the operator too.
A sound server that was replaced before the upgrade had ended, or was excluded from then on, keeps its disk for the operator too, if its seat was ever readmitted.
If it gets a seat in that group again it waits, and the other two have no server to spare. A lineage is up to a few bytes longer.
The coordinator seats such a spare in place of a server that is down, if it is the only one. It used to do so for a healthy one too. A tester of the fix showed that on real processes, in four runs of four: after the upgrade, `replace` of a healthy server left its cell and the coordinator on two servers until the kept folders were moved.
So `replace` now gives the seat of a server that has caught up to none that keeps a disk of that group which was once readmitted, and is refused if there is no other (`write_offs_in_upgrades::replacing_a_healthy_server_…`).
A heartbeat of format 7 lists such a disk twice. A spare that has just started says so only in its second. Refusing every spare with a disk of the group was too much: most only await their deletion.
During an upgrade each milestone takes a greeting and its answer first.

**Review.** With backups that 0.4 had made, a review got the old fault back on real processes: reads alternated with all three up. And four power cuts of the real group hid a fork. Both are mended
(`upgrades::two_backups_from_before_the_upgrade_stop…`, `forks::two_old_disks_stop_even_if…`).
A second review found two faults in the cure, which are mended (`witnesses::`, in `crates/node/tests/cluster`). After a second override on the same backups, witnesses of the first held a sound pair up at each restart.
And a disk that awaited its release when its cell was drained was kept until its server restarted. A rebuilt coordinator, and a drain after readmissions, held nothing up.
The simulation now excuses a revival only if no witness could be heard. The guide's way back to a kept disk is the case `kept_disk_is_put_back`.
A third restarted both survivors of a death on real processes, going from 0.4 and from 0.3 to 0.5, back, and forth again. The milestones held no sound pair up.
A tester of the rules for old programs found two holes on real processes, which are mended but for what is listed above. The third excused one of the pair at once if it had excluded the other, though that one was up: reads alternated for good.
And it told an upgraded one of its readmission, which passed that on (`old_programs::the_third_stops_a_pair_of_which_…`). The same tester found the deleted disk.
We also tried to give both peers 9 s after a start to show what they run. The next tester found that a pair of 0.5 then never saw the record that stops it, and writes were lost in six runs of eight.
That part is undone (`a_pair_that_went_on_under_this_program_stops_…`).

**What the fix costs.** Two sound disks wait too. `unseen_rollbacks::two_sound_disks_that_restart_beside_a_dead_server_serve` is expected to fail.
Now that [other cells save how far a cell has got](../roll-calls.md#disks-that-have-all-gone-back), we tried letting the pair go on unless those know better. That test then passed. But a cell that had been cut off from them served an old value, though its third disk had the write (`two_old_disks_wait_for_the_third_though_no_other_cell_knows_better`), so we kept the wait.
Each readmission could wait until other cells have saved it. That would close this history, but leave a cell on two servers whenever those are down, and do nothing for the coordinator or for a cluster of three. It wasn't built.
