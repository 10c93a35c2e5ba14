# Room for writes

**The problem.** Gathering stopped at 98% of a cell's capacity, and writes at 99%. So [reads alone could fill one cell](bugs/496-gathering-fills-a-cell.md) while the others were half empty.
A write must not get `FULL` for room that placement took. But no server may pass its capacity, and no move the budget, so room can't be given back at any speed.

## The options

| option | verdict |
|---|---|
| Stop gathering at a fixed fill, such as 80%. | The manual sizes a cluster to be 80% full, where nothing would then gather. Not built. |
| Allow no cell more bytes than hashing gives it. | Each gathered item would need a second move to send another away, even in an empty cluster. Not built. |
| Let a write go to another cell. | A new key must start at its home, or "absent" would need every cell's word. An item that grows must move, which takes a permit. Not built. |
| Only make writes wait while items leave. | It fails when the budget is short or moves are paused, and every burst waits. It is the last of the three rules below. |
| Keep a part of the budget back for this. | It would slow gathering in every cluster whose budget is short, and buys only one burst. Not built. Writes come first in the queue for permits instead. |
| **Let gathering take a part of the free room, and give it back as writes need it.** | Chosen. |

## The rules

1. **Gathering stops at the mean fill plus a third of what is free at the mean** (`move_room_bytes`), and at 98% as before. At 61% that is 74%. The other two thirds need no move, so they are there whatever the budget is.
   The limit is in bytes, and holds when an offer is staged. Moves for load or to make room may go 2% of the capacity further, as before. The simulator and its rivals use the same function.
2. **Halfway from there to 99%, a cell sends guests away** (`ledger/give_back.rs`), to cells that stay below the first limit. The gap between the two keeps items from going back and forth. This also mends a folder that 0.7 has filled.
3. **A write that doesn't fit is told to try again,** if guests and open moves take the room that it lacks, and other cells have that much. Guests then leave at once, with permits that skip the auction, and may fill others to 98%.
   A commit on several cells first pools its shares, so that it asks only for what it adds.

Only guests leave, because a cell without any holds no more than hashing would give it: a pointer is never larger than its item. So a large `{tag}` keeps its cell until that is nearly full. Bundles already gave way in the same turn.

## How large a part

These are fan-outs from `cargo test -p huddle-placement-sim --test workloads`, in clusters that are 80% full, with 7,700 items in a cell and 300 moves a minute. *All* is 0.7's rule.

| part of the free room | all | a half | **a third** | a quarter | an eighth |
|---|---|---|---|---|---|
| `giant`, without bundles, after three hours | 1.00 | 1.02 | 1.08 | 1.19 | 1.25 |
| `giant`, on 60 servers with the default read limit | 4.05 | 4.47 | 4.47 | 4.60 | 4.45 |
| `sparse`, without bundles | 1.11 | 1.12 | 1.41 | 1.43 | 1.40 |
| `sparse`, with bundles | 1.77 | 1.65 | 1.59 | 1.69 | 1.65 |
| `storm`, 95% full | 1.02 | 1.01 | 1.01 | 1.03 | 1.02 |

With a quarter, 50 of those tests' 60 replays were within 1.5% of the old rule. What suffers is a read group that is about as large as a cell's free room, since cold items must leave before it can come.
A quarter was the first guess, and `giant` then missed its bound of 1.1. With a half, the bug's case would end at 96% of the cell, which leaves little. So it is a third.

The usual workloads lose at most 1%. The command is `huddle simulate builtin:NAME,scale=0.1 --servers 39 --rate 30 --slack 0.25`, and a debug build with `HUDDLE_PLANTED_BUG=GatherUntilFull` gives the old rule.

| fan-out before and after | `tallow` | `bazaar` | `drift` | `storm` |
|---|---|---|---|---|
| with bundles | 1.050, 1.048 | 2.222, 2.220 | 0.652, 0.651 | 0.621, 0.624 |
| `--no-bundles` | 1.099, 1.109 | 3.009, 3.013 | 0.701, 0.701 | 0.621, 0.621 |

## On real processes

The bug's case has four cells of 20 MB, which are 61% full, and 20,000 reads. These are single runs on a busy machine.

| | fullest cell after the reads | fan-out | the cluster after 8,000 writes | failed writes |
|---|---|---|---|---|
| a burst of 1.7 s | 74% | 2.67 | 94% | 0 |
| gathered by 0.7, and then upgraded | 86% | 2.62 | 86% | 0 |

## Traps

These were found by reading the code, before any test failed.

- **A refusal is recorded under its commit's id.** If the leader died before its "try again" arrived, the next one would answer the repeat with the recorded `FULL`. So a new leader has every refusal from before its term tried again.
- **An item that has left still has a pointer here** until its move is closed. For tiny items that is nearly all of their size, so those pointers count as room that is coming.
- **The mean is a second old.** In a burst of writes to all cells, each would see only itself fill. So rule 2 goes by a cell's own last report too.

## While moves are paused

At first a pause stopped rule 3 too, so a write got `FULL` for room that gathering had taken before it. Now guests leave for a waiting write, and for nothing else: rule 2 rests, and the coordinator grants only the permits that such writes need.
An operator who wants no move at all sets the budget to 0. Two other options were only argued. Answering `UNAVAILABLE` until `resume` fails the same writes, and later. Sending all guests home as the pause begins makes it the largest burst of moves.

## What is left

- Writes that outrun the budget get `UNAVAILABLE` until guests have left. While the budget is zero they get `FULL`, since waiting would change nothing.
- Guests that leave break up their read groups, which then gather elsewhere. Cold ones go first.
- A cell that writes have taken far beyond the first limit must send that much away before it gathers again. It does so only as fast as items queue for it.

`cargo test -p huddle-node --test cluster room_for_writes` has the tests. The fault simulation accepts any refusal of a write, so they catch the three planted bugs.
