# 105. A disk of a cell that an old group started anew passes for merely old

**Fixed.** Found by the fault simulation.

**How it showed.** In the wide simulation. [Bug 3's old group](../rejoining.md#what-no-running-server-can-know) came from backups of the founding, whose map calls the cell new. It started the cell again,
and saved writes. When it met the successors, its one server that still had a seat caught up as if it were only behind. Both histories have entries of term 1, so it can keep the wrong ones, and serve them.

**Cause.** A cluster is founded at format 5, and a cell that starts below format 7 begins no era.

**Fix.** A new cell waits for format 7, so that its start begins an era (`crates/node/src/replicas/mod.rs`). Only a running program from before 0.5 excuses it, since that holds the format back.
The coordinator's hosts tell the cell's servers of one. A server that started without disks may then start the cell, and begins [an era by itself](../rejoining.md#during-an-upgrade).
A disk that joins an old group later, or under an earlier release, has none below format 7. That is [bug 3's part during an upgrade](03-backup-and-two-former-members.md).

**Test.** In `crates/node/tests/cluster`: `a_disk_of_a_cell_that_an_old_group_started_anew_…` and the two tests after it in `revivals.rs`, and `a_new_cell_waits_for_the_raise_…` in `upgrading.rs`.

**Cost.** A new cluster's cells start only after the raise, a fraction of a second later. If a founder dies in between, no cell starts until it is back, on any folder, or has been replaced. The log says so.
During an upgrade, a cell that has never started waits for the upgrade's end if two of its servers have restarted, or if the last old program is down. It holds nothing.
A cell that did start then has eras that its servers tell each other only in format 7. So a copy of a folder from before that may stop until it is emptied, and a server that is replaced before that may keep its disk.
One more message, which goes only to programs of 0.5.

**What failed.** At first only a server that started with disks waited. A review got past that with three emptied servers.
Starting no cell at all below format 7 ended founding beside an earlier release, which two tests do. It also changed an election in `left_behind.rs`, whose harness can't write through a stand-in.
An era at *every* start below format 7, the coordinator's too, stopped sound backups of ordinary clusters.

**Review.** In the review's scenario the cells stay down afterwards. Two of the coordinator's three present hosts have the old group's disks, and an emptied server of a cell needs the coordinator's word.
That is a promised wait. The test now ends it as an operator would, by emptying those two and using the override on the third, and reads every key.
A second review founded clusters and added cells beside real programs of 0.3 and 0.4, in five mixes each, and then upgraded and restarted them. Nothing hung or stopped.
It also tried both ways out beside a dead founder. A dead spare, or a founder that was replaced, holds the raise back until it has been silent for 60 s.
