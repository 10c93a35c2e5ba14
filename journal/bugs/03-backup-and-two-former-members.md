# 3. A restored backup and two former members revive their cell

**Partly fixed.** Found by the reviews and tests of 0.4. What remains needs all three disks to be old or empty at once, while [no other server has a trace](../roll-calls.md#disks-that-have-all-gone-back) of what they lost.

**How it showed.** `old_disk_beside_two_former_members`, which passes now.

**Cause.** One former member had never heard, and the other was emptied. To the three it looked like a power cut with one lost disk. Their leader's term then outranked the real log.

**Fix.** The empty disk waits for the coordinator, or in the coordinator's own group for [a server outside it](../rejoining.md#confirmation). If the old group goes on even so,
it [stops when it meets a successor](../rejoining.md#eras), and the sound disks take neither its log nor its map.
It still serves old values until then, if it is the coordinator's group and no server that is up has a later map: [none can know](../rejoining.md#what-no-running-server-can-know).
While an upgrade is still under way, the backup stops when it finds that it has missed two changes of seats, also if it joined late or hears of them one at a time. Not so if it runs an old program.
Nor is it noticed once the real group has had ten whole starts since (`forks::a_revived_disk_stops_after_more_power_cuts…`, expected to fail).
A late greeting from a server outside counted as its answer. In format 7 it no longer does.

**Test.** `revivals::a_backup_meets_two_former_members_of_which_one_is_empty` in `crates/node/tests/cluster`, and `forks::they_do_so_during_an_upgrade_too` and `forks::the_successors_take_nothing_from_a_revived_group_and_go_on` in
`crates/replica/tests/group`. `revivals::a_backup_from_before_any_spare_was_added_meets_two_former_members` is expected to fail.
For upgrades there are `untold_eras::` and `upgrades::…hears_of_one_change_at_a_time`.

**Cost.** A coordinator with an empty disk and no leader waits up to 2 s for the other servers, and for the override if the map lists some and none is up. Format 7 carries the eras.

**What failed.** We stopped every disk whose era is too old to tell, if it has missed two changes of seats. That noticed the fork after 40 power cuts. But a sound backup of that age shows the same,
and stopped for good, where we promise that it catches up (seed 52 of `random::the_same_holds_beside_stand_ins…`). It was undone. To tell the two apart, the group would have to remember every era for ever.

**Review.** A review revived the old group on real processes from a backup that 0.4 had made. It began no era, and the two sound disks took its log. So an era is now also begun below format 7.
That stopped sound disks and single backups too ([bug 117](117-waits-beside-former-members.md)), so replicas now [agree on its name](../rejoining.md#during-an-upgrade).
What is left of that cost: a backup from the upgrade that is restored before its end, after two changes of seats, waits to be emptied. So does a disk whose era only old programs shared, if a seat moves before it has told a peer.
The review also made two sound disks stop as forks, by an era that nobody had used. That is mended (`forks::sound_disks_do_not_fork_on_an_era_in_which_nobody_joined`).
A second review read the numbered questions and the rule of two missed changes, and found no way round them but those above.
A third found that this rule stopped two sound disks ([bug 126](126-one-seat-moves-twice.md)).

**After 0.6.** Running servers of other cells now [notice a cell whose disks have all gone back](../roll-calls.md#disks-that-have-all-gone-back), and it waits for a recovery. The tests are in `unseen_rollbacks.rs`.
One of them then showed more harm: a cell that went back unseen sent an item home a second time, and so replaced a sound cell's later write. A target now refuses an item that it owns, or that its directory shows to have left the source.
Other cells now also remember that through their own restarts, hear of every batch of writes, and are awaited if all of a cell's servers have restarted. Three tests in `unseen_rollbacks.rs` failed before that, as did `salvages/whole_cell_goes_back`.
What is left is a write of which no other server ever heard, or which all of them forgot in a power cut within the second. `unseen_rollbacks::old_disks_give_no_old_value_even_if_no_other_cell_ever_heard_of_the_write` is expected to fail.

The case `salvages/whole_cell_goes_back` kills the cell as soon as its write is confirmed. On an overloaded machine it once served the old value, and we added a second's wait without tracing that. The wait hid two bugs.
Without it, at a load of 200 on 32 cores, three runs of four served the old value. The keepers' files showed why.

- In two, no keeper had the word. The server wrote its replies at once, and its links only when their tasks next ran. It now writes the word first.
- In one, all had it, and the old value was served for a moment. The new leader's first entry had taken the lost one's place, so its replicas had got far enough, until the comparison was committed.
  Each replica now compares the terms by itself (`cell/src/reached.rs`). That also notices it after a second election, which the leader's rule had missed for good.

Reading the code showed one more. Old disks may elect a second leader in the very term of the word, which only that leader can tell. It now does, and grants no read leases.
A cell serves once two keepers have answered, though under steady writes only one has the very last word. We made it ask all for 0.6 s, and took that out again: the election after a restart takes longer, so it changed nothing.
A model checking the promises then saw the case fail on a slow disk, with the wait. The keepers were killed before their syncs had ended. They now also write the file `last-reached`, without a sync, which outlasts the process. The form `--all --hung` shows that.
The case has no wait any more. The tests are `unseen_rollbacks::nor_do_they_once_new_entries_…`, `…_a_second_leader_in_a_lost_term` and `the_word_of_a_write_leaves_before_its_reply`.
If that second leader was elected before any keeper was heard, its followers serve for the time of one sync. `not_even_for_a_moment_…` is expected to fail. [A write that waits for a keeper](../roll-calls.md#why-no-write-waits-for-a-keeper) would close nothing more of the proof's case.

The cost is one system call before each batch's replies, which used to come after them, and six after a lull. Keepers write one more small file each second.

**A router's trace.** A gateway that has kept running has seen the lost writes, and still gets the old values. We [built two cures](../roll-calls.md#a-routers-trace), and kept neither. One stopped the cell in 17 of 18 runs without an old value, but let garbled requests stop two sound cells.
The other only refused that gateway, and held in 6 of 18 runs once another had written. `nor_to_a_router_that_has_seen_the_write` is expected to fail.
The older test of a write without any trace had left its router running, which the first cure showed. It now restarts it.

**Outside the promises.** What is left breaks [assumption 1](../../docs/promises.md#what-the-promises-assume). That is [no fix](../assumptions.md), so the known issues list it, and its tests stay.
