# 582. A whole cell drops its share of a confirmed commit

**Fixed.** It was the remainder of [bug 334](334-salvage-knows-only-its-disk.md), which we had called a choice. A model that recorded histories showed it on real processes.

**How it showed.** An `MSET` on two cells got `OK`. The deciding cell and the gateway were lost before the other cell had heard the verdict. The plan called that cell whole, and its key went back to its old value.

**Cause.** The router confirmed a commit at its decision, when only the deciding cell's disks had the verdict.

**Fix.** It confirms once each other cell has applied a Settle (`router/src/operation/commit/closing.rs`). One for each cell is enough, since a cell keeps the verdict for its further shares.
A commit that ended as `UNKNOWN` is resolved by the same rule.

| option | why it lost |
|---|---|
| Wait for any one other cell | That one may be lost too. The Settles go out together, so it would save little. |
| Wait until a leader has the verdict in memory | It saves the sync, but the power cut that destroys one cell also restarts the others. |
| Wait for every share | The Settles of a large commit go through a log one by one, so it could pass its deadline with no fault. |
| Commit every share that a lost cell leaves open, and confirm *failures* only once they are settled | Success would cost nothing. But a share can't be told from a late copy of its request, which would take effect twice. |
| Have the plan list the keys that it will drop | It names the loss, and doesn't prevent it. |

Those were only argued.

**Cost.** No message, entry or sync is added, but a commit on several cells now waits for three syncs in a row, and not two. On nine servers of a crowded machine, the median of 60 `MSET`s on three cells
rose from 14.5 to 22.6 ms. With each sync delayed by 20 ms it rose from 97 to 148 ms, while a write to one cell took 48 ms. The earlier figures are of the same build, with `HUDDLE_PLANTED_BUG=ConfirmUnsettled`.
A commit on one cell is as before. If a cell falls silent between its Prepare and its Settle, and stays so past the deadline, the commit ends as `UNKNOWN`, where it used to get `OK`. One server's failure still costs only time.

**What it rests on.** A cell keeps at most 16 MiB of verdicts. Beyond that, a commit with over 1,024 keys or 1 MiB in one cell has only its first share there safe, until the others are settled a moment later.

**Tests.** `a_whole_cell_keeps_its_share_of_every_confirmed_commit` replaces the expected failure, and catches `ConfirmUnsettled`. `a_commit_is_confirmed_or_resolved_only_once_each_of_its_cells_has_logged_the_verdict` covers the resolution.
Twelve tests had confirmed a commit while its Settles were lost. They now go on from its decision, which leaves the cells in the same state.
