# 105. A disk of a cell that an old group started anew passes for merely old

**Fixed.**

**How it showed.** In the wide simulation. [Bug 3's old group](../rejoining.md#what-no-running-server-can-know) came from backups of the founding, whose map calls the cell new. It started the cell again,
and saved writes. When it met the successors, its one server that still had a seat caught up as if it were only behind. Both histories have entries of term 1, so it can keep the wrong ones, and serve them.

**Cause.** A cluster is founded at format 5, and a cell that starts below format 7 begins no era.

**Fix.** A server that started with disks starts no new cell below format 7. Its claim then begins an era (`crates/node/src/replicas/mod.rs`).

**Test.** `a_disk_of_a_cell_that_an_old_group_started_anew_…`, in `crates/node/tests/cluster/revivals.rs`.

**Cost.** During an upgrade, a cell that has never started waits for the upgrade's end if two of its servers have restarted. It holds nothing.
