# 141. An upgrade that leaves the leaders for last stops the cells that are upgraded

**Fixed.** Found by a tester of rejoining.

**How it showed.** On real processes, with no fault. Of nine servers of 0.4 or 0.3, all but two cells' leaders were upgraded. The third cell served nothing from 25 s later, until one of those was upgraded too.

**Cause.** The fix of [bug 29](29-written-off-while-cut-off.md). A cell vouches through a leader of 0.5, or through two servers of earlier releases. An old leader with two upgraded followers is neither.

**Fix.** A follower whose leader runs an old program answers roll calls as that program would, while it holds its lease. A new message marks its answer as one of the two that are needed.
So such a cell vouches as it did before any of it was upgraded, and the coordinator [outwaits those passes](../recovery.md#during-an-upgrade) in the same way.

**Test.** `write_offs_in_upgrades::an_upgraded_cell_serves_while_only_the_leaders_…`, in `crates/node/tests/cluster`.

**Cost.** One new message, which goes only to servers of 0.5.
