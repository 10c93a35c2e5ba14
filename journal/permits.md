# Keeping moves within the budget

*[Since removed](README.md#what-was-removed), and last in `df4642b`: `idle.py`.*

**The problem.** No 60 seconds may see more moves than the budget, across hundreds of cells whose
leaders pause, die and disagree about the time. The coordinator that enforces it changes leaders
too, and must cost under 20% of a core at 1,000 servers.

## What was chosen

A permit is free, outstanding or cooling (`crates/coordinator/src/permits.rs`). An item moves only
while its permit is outstanding. The permit cools from when its cell *reports* the move, so one
permit's two moves are always more than a minute apart.

These were rejected on paper, and not built:

| option | why not |
|---|---|
| A token bucket | A full bucket and a minute's refill fit in one minute: twice the budget, or half of it wasted. |
| The minute starts at the grant | A paused leader spends its permits late, beside their next use. |
| Grants that expire | A Release can commit any time after it is proposed, so no expiry is safe. |
| The time of day in the log | A new leader with a fast clock would free every permit at once. |

The minute is measured on a clock in the log, which a leader advances only by the time that it has
itself led. It can only be slow. While permits cool it is logged every 2 s, which bounds what a
change of leader loses. Permits are counted in running totals, so no message needs to arrive.

**What it costs.** A permit cools for 61.95 s: the minute, 2% for drift, and 0.75 s of slack and
batching. So at most 96.8% of the budget can be used. A cell that is down keeps the permits that it
held until it is back. A lower budget [waits for the permits that are out](lowering-limits.md).

`cargo test --release -p huddle-coordinator --test scenarios -- --include-ignored --nocapture`, at
`caff6b7`, in virtual time (the runs with 1,000 servers are now `cargo run --release -p huddle-coordinator --example thousand`):

| script | result |
|---|---|
| three greedy cells, 1,000 a minute, 600 s | 10,000 moves, no minute over 1,000 |
| the same for 568 s, through 40 restarts, wipes and pauses, with clocks 2% fast | 9,000 moves, no minute over 1,000 |
| the same with `ReusePermitEarly` planted (debug builds) | a minute passes the budget: caught |
| 1,000 servers, idle | no log entries; 0.10% of a core |
| 1,000 servers, 48,976 moves a second | 9.8 entries a second; 0.41% of a core |

## The cost is in the sockets

Those last two rows count only the logic, and they misled: real processes cost 70 times as much
when idle. A first real measurement misled as well. It read servers 0, 1 and 2, where `huddle up`
puts the coordinator on 0, 3 and 6, and showed 0.4%. That was too cheap for 2,700 messages a second,
and `scripts/idle.py` disagreed.

The leader's whole process, in percent of a core, from `scripts/coordinator_cost.py 1000`. The
machine had 32 cores and a load of over 100 from other work, so these are noisy.

| | idle | gathering, about 500 moves a second | draining a cell |
|---|---|---|---|
| `4edc9e3` and just before it, data on disk | 7.1, 7.3 | 9.6 | 12.4, 19.4 |
| `0c09b54`, data in memory | 5.9, 6.7 | 6.5, 7.6 | 7.4, 9.8 |

19.4% left no slack: a drain changed the map every round, so every heartbeat was answered with a
whole map. `86a4c8d` made three changes, which were measured only together, and with the data folder
moved as well:

- Slots' new homes enter the map at most once every 4 ms for each server: every 4 s at 1,000.
- A heartbeat is echoed every 4 s, unless the coordinator has something to say.
- Rounds are 100 ms apart up to 133 cells, and then further: 250 ms at 333.

The idle cost hardly fell although most echoes went, so the guess that sending dominates was wrong.
What is left is probably waking up for 1,333 messages a second. The next steps would be one heartbeat
for each cell, and maps sent as differences. Real processes have not been measured with 50,000 moves
a second.
