# Lowering the capacity or the budget

**The problem.** Promise 4 says that no server *ever* holds more than its capacity, and operators may
lower it while the cluster runs. The [independent audit](independent-audit.md) saw a server that was
replaying its log hold 282,099 bytes, just after the capacity had gone from 311,974 to 277,214.

**Our wrong guess** was that the promise couldn't be kept, since a server that is down can't obey an
order. We narrowed it, and loosened the check. But the cluster can refuse the order.

## The capacity

These were settled by argument, and only the last was built.

| option | what is wrong with it |
|---|---|
| Judge by the leaders' last reports, as before | A cell may grow before it hears. A server that is behind holds what its cell held earlier. |
| Wait until every seated server has applied the lower figure and made a checkpoint | One dead server blocks the order. An old disk, which promise 6 allows, brings back any past at any time. |
| The same, and a server that is catching up shows no bytes | It still holds them. That hides the breach. |
| Refuse less than the most that any cell has ever held | A cluster that was once fuller can't be held to less. |

Every old disk and every replay is some past state of a cell's log. So one number in that log, its
peak, bounds them all, and no server has to be heard from. The coordinator keeps the peak of removed
cells. The loss is small: a table's file never shrinks, so a capacity below the peak would free no disk.

The future needs two steps. The coordinator first *asks* for the figure in the map. Each cell logs it,
and reports. Once all have, with peaks within it, the figure is *promised*, and the order is confirmed.
If that takes over 3 s, or the coordinator changes leaders, it asks for the old figure again. Each
asking has a serial, because a cell's next leader may have an older map with a higher capacity.

## The budget

A grant can't be taken back, and moves of the last minute have happened. Refusing until both fit
would be useless, since an operator lowers the budget when moves are many. So grants obey the lower
figure at once, the answer is `PENDING`, and the figure is promised when the permits that are
outstanding or cooling fit in it.

## The checks

The simulation's operator now sets both limits close to what is in use. After each step, the most that
any server has ever held, and the last minute's moves, are checked against the latest promised figures.

That check can fail. With a budget promised at once, and a cell's present bytes reported for its peak,
125 of 2,000 seeds broke the budget or the capacity. Without the wait for the cells' logs, 18 broke
the capacity. As built, none of 3,000 does.

The audit's run that had failed now passes the check as it was first written. Of its 36 orders, each for
1% to 10% above the fullest server, 12 were accepted and 24 refused. The fullest server reached 98.9%.

    checks/independent-audit/run.py target/release/huddle --only steering --seed 3
    cargo run --profile checked -p huddle-fault-sim -- --seeds 3000
    cargo test -p huddle-node capacity
    cargo test -p huddle-coordinator lower_budget

## A server's own limits in 0.6

A cluster takes its settings from a founder's options, so give all the same. A server never ignores a lower limit of its own in silence.
It refuses to start, and says why, if its `--capacity` is below the cluster's, or if its `--move-budget` is, and its folder is empty, unless its seat shows that it was a member. Only an
order overrules the option: a server that was a member before `admin capacity`, or that meets another budget later, logs a warning.
A server reserves address space for its table when it starts: 32 times the capacity, and at least 32 GiB. After raising the capacity more than fivefold, restart the
servers one at a time. Until then a table that nears the end of that space counts as short of disk, and its cell answers `FULL`.
A disk needs three times the capacity, and [more if items are small or it is](../docs/sizing.md#disk-space).
