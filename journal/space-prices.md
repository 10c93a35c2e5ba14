# Full cells

**The problem.** A set can't gather on a full cell until something leaves. In a large catalogue
most items are cold, and any of them will do. In the two real traces every item is read, so each
eviction costs something, and the wrong one costs more than the move gains.

`REAL` stands for `--servers 120 --slack 0.1 --passes 100`. Figures marked (k) come from commit
`a2f532d`, which has the options behind environment variables.

## A cell with cold items evicts them

It keeps room for a hundredth of its capacity, or 256 items, and evicts only for items that have
come or are waiting. Guests go first, home if they fit, and only to cells with room to spare, so no
eviction sets off another. A cluster that is 95% full (`drift`, `--slack 0.053`) gathers as well as
an empty one, for about a quarter more moves.

"Cold" comes from two generations of a Bloom filter. At first a generation ended whenever it was a
quarter full. On a busy cell that is every second or so, and items read every few seconds looked
cold: they were evicted and gathered again for ever. The read limit had hidden this, by keeping
cells quiet. A generation now lasts a minute at least, and a gathered item must also have missed
several of its own reads.

| no read limit, scale 0.2, 26 cells: fan-out, budget used | `e1e7452` | `a2f532d` |
|---|---|---|
| `builtin:storm` | 5.37, 96% | 1.00, 0% |
| `builtin:giant` | 5.52, 96% | 1.12, 9% |

## A cell with none raises its price

Swaps need two cells to agree on a pair of items. A price needs no agreement. It rises while items
queue for a full cell and falls while the cell has room, and every item is charged the difference
between two cells' prices as rent. So the item that gains least by staying leaves, for the cell
that suits it next best, by the same rule as any other move.

| (k) | `ego-facebook REAL`, mean of 4 seeds | `online-retail REAL` |
|---|---|---|
| no prices (`KNOB_UP=0`) | 3.32 | 11.62 |
| fast prices (`KNOB_UP=0.3 KNOB_DOWN=0.02`) | 3.04 | 7.73 |
| **slow prices** | **2.97** | **7.43** |

Our first prices were the fast ones. They overshoot, and items chase them from cell to cell: they
took about 40% and 85% more moves for a worse result.

A set that lies half in each of two full cells pays no rent toward either, and stayed split: 4 of
20 sets did, in a cluster with room for two and a half sets a cell. Such a query now takes an empty
cell for its anchor, and all 20 gather.

**Still weak.** Gathering stops at 98% of capacity, to leave room for writes and swaps. A cluster
that is fuller than that everywhere hardly moves at all.
