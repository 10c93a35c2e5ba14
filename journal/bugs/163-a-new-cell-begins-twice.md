# 163. A new cell begins twice, and a disk of the first start overrules the data

**Fixed.** Found by the simulation: seed 7101054 with `--wide`, at `08aba5d`. No replica of a cell now runs [until the map calls it active](../seeds.md#new-cells), so there is no second start.
The tests are `new_cells::` in `crates/node/tests/cluster`. First comes the record of 0.5's partial fix, and then [what is done about the folders that it left](#folders-of-formats-5-to-7).

**How it showed.** The judge reported that two replicas differ at the second entry of their log. A script then showed the harm. A server of the first start got a seat again, and won an election with a log that had no command.
The cell stopped. One emptied disk later it served again, and all its keys read as absent. A backup from the first start did the same.

**Cause.** Two of a new cell's servers start it, out of the coordinator's reach, and hold elections. To the coordinator it is still `new`, so its seats move regardless, and the successors start it again at the same low terms.
The first start never gets a command, but its log may be the later one. [Eras](../rejoining.md#eras) didn't show the fork, because the third server had carried the first start's era into the second.

**Fix.** A cell's disk that has entries and no command is emptied wherever it may be of another start (`crates/replica/src/replica/second_starts.rs`). That is when it gets a seat again, misses two changes of seats,
has a later log than a leader with data, or is the only disk whose log is later than all with data. The others wait for that, and don't take its log.
If its log is not the later, it copies the table of a peer with data, and drops its own entries: its last may only seem to be one of the second start's.
And a disk that has applied a command gives it no vote, which holds under an old program too.

The wait first held for a peer that had joined too, which never judges its disk again. A tester of the fix showed on real processes that a cell then stayed down with three sound disks, or beside one empty one:
its first command had reached only its leader, and another server had then won an election. Such a peer has passed these rules, so now nobody waits for it, unless it runs an old program, or the one that asks has applied a command.

The judge was wrong too: it compared the *empty* entries of both starts. It now leaves out those that were applied under seats which moved twice more while the cell was new (`checks/fault-sim/src/checks/starts.rs`).

**Test.** `second_starts::` in `crates/node/tests/cluster` and in `crates/replica/tests/group`, and the seed. Before the last three rules, such a disk lacked a command for good,
or replaced the table of a peer with data: beside a successor, an empty disk or an excluded server, with the override, and under an old program.
`a_sound_blank_disk_that_has_joined_…` and the test after it show the needless wait. On real processes the cell now served in all 9 runs that hit the tester's window.

**Cost.** A sound disk without a command is emptied if it misses two changes of seats. Until it has caught up it is its cell's one bad disk. No new message or field.
A new cell may wait if its first command reached only one disk, and another then led and alone has the later log. If that one runs an old program, the wait lasts until it is upgraded. If it was replaced, its successor may wait until it is emptied. These two follow from the code.
A successor may wait for the override too, if the backup told it of a later life in its seat.

**Still open.** The restored server runs 0.4 or 0.3, and its last entry has the term and index of one of the second start's. It then takes the later entries, and lacks a command.
`second_starts::so_it_is_under_an_old_program` is expected to fail. If a peer runs such a program too, it can take them from that one, and no code of ours takes part.
Beside two upgraded peers we tried not to count such a server, and to give it a table in place of entries. We undid that, because a tester of the fix showed that it stopped sound ones:
blank logs are trimmed too, so a peer can't tell which had a command. During an ordinary upgrade, a cell that stayed `new` for some seconds beside a restart then lacked a follower, or had no leader.

A tester of the fixes also lost every key of a cell on real processes, with all servers on 0.5, in five runs of five. A was excluded in the first start, and B was backed up.
In the second, C missed every command. B was then restored while A was down. The old exclusion let B and C go on without A, which gave up its data when it returned.
`a_backup_and_a_blank_disk_wait_for_the_one_that_the_first_start_excluded` is expected to fail. It was found too late to change a rule, so **this is left to try:** two blank disks of an active cell don't do without an excluded third.

And the fix left one outage. A cell's first command reached only one disk, and another server then led. Before any command is saved, the third is emptied, and the one that led restarts.
The one that led empties its sound disk, and the cell waits until the first gets the override. Nothing is lost. `second_starts::nor_does_it_beside_an_empty_disk_if_it_has_restarted` is expected to fail.
The three answer just as they do if the commands were confirmed, and the later log is a backup of an abandoned start. To go on would lose every key then, so we kept the wait. Not tried: telling the two apart by the era in which each disk last wrote.

**What failed.** We first emptied every such disk that rejoined beside peers with data, which also dealt with a log that seemed to match. But it emptied sound disks too, and beside one empty disk their cells then waited for good (seeds 7200300 and 7203551 with `--wide`).

**Not chosen.** Giving the second start higher terms would order the logs, but the first start's exclusions would still count.

## Folders of formats 5 to 7

Seeding keeps a cell from starting twice, so the rules that emptied a blank disk were deleted. But an earlier release may have left such a disk.
A review restored one, with eight terms and no command, beside two sound servers that ran. After 5 writes every key was lost, and after 20 the group stopped.

**Fix.** A replica that opens a blank disk of an earlier format *clears* it (`crates/replica/src/log/blank_disks.rs`). It drops the log, the table's position, the exclusions and the lives.
It keeps the term, the seats, the eras that it knew of, and whether it is trusted. The disk is then what every disk is at its cell's start, so it is at worst an ordinary old one. No peer takes part, and no message changed.

**Why a sound disk may be cleared too.** It has acknowledged no command, so its answer, that it helped to save none, stays true. A confirmed command is on two disks, neither of which is cleared, and the latest log of those has them all.
The empty entries could only overrule a command that was never confirmed, and that one may take effect at any later time. Forgetting an exclusion makes the disk wait for more answers, not fewer. Lives fence processes of the earlier release, which can't be heard anyway.

| option | why not |
|---|---|
| Set the disk aside, so that it counts as empty | A sound cell that has had no command, or whose first is on one disk, would have two empty disks, and wait for a recovery. |
| Delete it, and seed a new one | A power cut between the two steps leaves empty disks again. |
| Bring 0.5's rules back | They were four, with a field in every answer, and left two losses and a wait. Clearing closes all three. |
| Clear the table first, with no mark | After a crash the log would seem to have a gap, and the disk would lose its trust. |

**Cost.** Three syncs, once. A successor that had learnt its floor in a cell without any command, and had yet to catch up when the cluster stopped, needs its former holder or a recovery. That follows from the code, and has no test.

**Test.** `abandoned_starts::` in the replica's tests, which also cuts the power at each millisecond of the clearing.
On real processes, 0.5 began a cell that was cut off, restarted it seven times, and began it again on empty disks. We upgraded, and restored one folder of the first start, before the others started or while they ran.
Without the fix the cell stopped in both runs. With it, all 200 keys were right, also after a second server was emptied and the third was killed.
