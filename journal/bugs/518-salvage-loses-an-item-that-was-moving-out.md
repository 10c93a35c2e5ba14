# 518. A salvage loses an item that was moving out, and the plan doesn't say so

**Fixed.** It took two lost disks of one cell, and 0.7 has it too. A model found it while it reviewed [bug 512's fix](512-uncommitted-release-makes-two-owners.md).

**How it showed.** In a scripted test, a deposed leader logged the release of an item, and that entry was never committed. The next leader cancelled the move. The deposed leader's disk was salvaged, and the item was absent,
though it had last been written 10 s before the time that the plan showed. With `--wide --recoveries --tails`, the simulation met it in 2 seeds of 540.

**Cause.** A salvage commits all of its disk's log, and a release deletes the source's value. The target had dropped its own when the move was cancelled, so there was nothing to take back.

**Fix.** A release that a salvaged cell applies before its mend is *doubted*, and its values are kept aside in the table (`state/src/doubts.rs`). One that was applied before the salvage was committed, and ends as usual.
The cell asks each doubted move's target whether it has adopted anything of it. If so, the release was committed. If not, or if the target is gone, the cell takes the move back from its own values.
Replicas may doubt different moves, so only the leader reads that, and `TakeBack` carries the values. A move's only new cost is one bit at its target.

| option | why it lost |
|---|---|
| Every source keeps each value until its move closes | Each move would write its values once more, and free its room a second later, or never while a home is down. A disk that 0.7 left would still lose the item. |
| Take back every doubted move, without asking | The doubted ones include all since the last checkpoint, seconds ago. One of those items may have been adopted and deleted, and its tombstone dropped at a home that is salvaged too. It would come back, though the plan says that nothing is lost. |
| The same, but hold the plan's time back while a move is open | The plan would be true, but hours too early beside a dead cell. It also doesn't help where two disks answer. |
| Put the last committed index into the map, and doubt only what follows | No disk stores that index, every stored map would change shape, and a second recovery must join two such ranges. |
| Cut the log at that index | It loses confirmed writes that the disk has. |

Those were only argued, but the second is the planted bug `ForgetAdoptions`. It was our first design.

**Cost.** The kept values don't count toward the capacity, as the log that they came with doesn't. Taking them back does, so a cell that has since used their room waits at the step "settle" until the capacity is raised.
A target remembers its last 262,144 moves. If it was salvaged or lost, or adopted the move under 0.7, it can't vouch for it, and the mend judges between two owners.

**The rest of a log's end.** We read what else an uncommitted entry can destroy.

| entry | why it loses nothing that the plan doesn't name |
|---|---|
| a write, a delete or a flush's mark | The plan says that the disk's last writes take effect, even if they were reported as failed. |
| an expiry or an eviction | It was due when it was logged. A later write that would have averted it is a lost write. |
| `Close`, `Settle`, `Repoint`, a mend's `Drop` | Each is proposed only once what justifies it has been committed. |
| a release of slots | It is doubted in the same way, and the mend rebuilds the directory. |
| `Seal` | The cell was empty, and its drain could no longer be cancelled. |

**Tests.** `salvaged_tails.rs`, also with a target that is salvaged or lost, and with a second salvage at each of five steps. The simulation's `--tails` has a plot for it, and catches the planted bug `DropSalvagedRelease` in 2 seeds of 90. Without it, 540 seeds are clean, and take back 304 moves, counted at each replica. Only the scripted tests catch `ForgetAdoptions`.
On real processes, `finds/salvages/salvage_loses_an_item_that_was_moving_out.py` lost all ten of its keys before the fix. It now loses none, nor did it when 0.7 had written the folders.

**Two judges were wrong.** The scripted one let any item vanish that a test had lately asked to move. It now allows that only for one that moved into the salvaged cell.
And seed 296 counted 7 moves against a budget of 4, at the instant when the salvaged cell applied the end of its log. Those releases are all taken back, so they no longer count. That judge now counts
the cell's later moves from its salvaged total, where it used to miss as many as the disk had forgotten.
