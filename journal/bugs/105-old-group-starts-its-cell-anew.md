# 105. A disk of a cell that an old group started anew passes for merely old

**Fixed in part.**

**How it showed.** In the wide simulation. [Bug 3's old group](../rejoining.md#what-no-running-server-can-know) came from backups of the founding, whose map calls the cell new. It started the cell again,
and saved writes. When it met the successors, its one server that still had a seat caught up as if it were only behind. Both histories have entries of term 1, so it can keep the wrong ones, and serve them.

**Cause.** A cluster is founded at format 5, and a cell that starts below format 7 begins no era.

**Fix.** A server that started with disks starts no new cell below format 7. Its claim then begins an era (`crates/node/src/replicas/mod.rs`).

**Test.** `a_disk_of_a_cell_that_an_old_group_started_anew_…`, in `crates/node/tests/cluster/revivals.rs`.

**Cost.** During an upgrade, a cell that has never started waits for the upgrade's end if two of its servers have restarted. It holds nothing.

**What is left.** Three *emptied* servers of a cell start it anew below format 7, if a revived coordinator calls it new and a dead server holds the format back. The one that still has its seat then joins the successors
as if it were only behind, and the writes that the old group confirmed vanish unseen. No wrong entry was seen to stay. `so_does_one_of_a_cell_that_three_emptied_servers_…` is expected to fail.

**What failed.** Starting no cell at all below format 7 cures that test. But five other tests of the node then fail, three of them in `left_behind.rs`, and they were not traced.
It is still the fix to try. Founding would wait for the raise, and `add-cell` for an upgrade's end.

**Review.** A review found that remainder. It read the raise of the format, which doesn't wait for any cell, so the new wait has an end.
