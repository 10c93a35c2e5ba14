# When an item moves

Since 0.3 a forecast has replaced the learned threshold, and the bound has changed: see
[remaining-gain](remaining-gain.md). In the code, *doubt* is now the noise factor, a *trial* a holdout test,
and a *strike* a recent move.

**The problem.** An item should move when the visits that it wastes will outweigh the price, and
nobody knows how long its queries will last. Buying at a fixed rent of 4 is safe, but it is late
for sets that last and wasteful for sets that don't. And among millions of items, some rent reaches
any fixed price by luck.

Figures marked (k) come from commit `a2f532d`, which has the rejected options behind environment
variables, such as `KNOB_THRESHOLD=4 huddle simulate ...`. `BIG` stands for
`--servers 399 --read-limit 200 --evidence-bytes 16384`.

## Rent

Each of the `m` items that a query reads at a cell pays `1/m` of the visit. At a cell where the
query reads `n` it would pay `1/(n+1)`, and at the query's *anchor* nothing. The difference is its
rent toward that cell. It is signed, and stops at zero. An entry keeps three such cells.

Our first rules (`85ab432`) counted only the anchor, and evicted guests blindly. They gave 2.00 on
`drift`, 5.08 on `tallow` and 17.5 on `ego-facebook`.

| on `ego-facebook`, mean of seeds 1 to 4 (k) | fan-out |
|---|---|
| as chosen | 2.97 |
| two cells in an entry (`KNOB_SLOTS=2`) | 2.95 |
| summaries of 8 cells, not 16 (`KNOB_LISTED=8`) | 2.99 |
| shares of `1/m^1.5` (`KNOB_POWER=1.5`) | 2.93 |

Seeds differ by 0.05, so none of these is a clear gain. We kept `1/m`, whose shares add up to the
visits made, and three cells, with which an entry is 64 bytes.

## Learning the threshold

Each cell watches up to 16 items whose queries agree on an anchor, before they move and after. It
reports, for each of nine steps of rent, how many went on and how many were never read again. The
market takes that as a survival curve, and picks the step where buying is cheapest. Cells clamp the
answer to between 1.1 and 16 visits.

| (k) | learned | always 1.1 | always 4 |
|---|---|---|---|
| `builtin:drift BIG`: fan-out | 1.196 | 1.197 | 1.425 |
| `bait`, whose sets stop lasting at half time: budget used after that | 7% | 96% | 96% |

`bait` ran as `builtin:bait,scale=0.2 --servers 78 --rate 60 --move-budget 600 --read-limit 200
--evidence-bytes 16384`. All three had the same fan-out there, within 0.1.

## Learning how much rent is luck

The learned threshold did nothing for random queries on a catalogue small enough that each item is
read often. A test of significance alone was no answer either: strict enough for those, it would be
too slow for real traces. So a cell now holds back up to four items that could move, and checks
their rent on fresh reads. The share of the promise that is kept sets a *doubt*, from 0.4 to 4,
that multiplies both the price and the significance required.

| (k) | with doubt | without (`KNOB_DOUBT=0`) | hashing |
|---|---|---|---|
| `builtin:random,scale=0.2 --servers 120`: fan-out, moves | 34.72, 77 | 34.72, 20,861 | 34.72 |
| `builtin:random,scale=0.02,hours=24 --servers 120` | 32.63, 10,252 | 30.19, 15,066 | 34.72 |
| `ego-facebook` | 2.97 | 3.03 | |

The second row is the cost. Packing a small catalogue into fewer cells is a real gain, but a faint
one, and doubt is slow to believe it.

Real sets mixed with many stray items fooled it at first (`8956a2e`). The sets earned trust, and the
strays, each read a few times, spent the whole budget on it without ever being tried. Trials now
take whatever could really move, rent of under 16 reads gets no discount, and old trials fade after
512 visits rather than 8,192. We first blamed the threshold, and counted reads with another anchor
against a bet. That changed nothing there, and slowed sets that are read in small parts.

## The worst case

`cargo test -p huddle-placement bounds -- --nocapture` counts visits wasted plus 4 for each move,
against the exact optimum from a dynamic program over every placement of 6 items on 3 cells.

| times the optimum | learned | stuck at 1.1 | stuck at 16 |
|---|---|---|---|
| one item, against an adversary who stops when it moves | 2.25 at first | 3.00 | 5.25 |
| 100 cases of separate sets: mean, worst | 1.88, 3.50 | 1.72, 4.00 | 3.45, 8.50 |
| 100 cases of sets that are cut anew three times | 3.01, 11.0 | | |

So the bound is 5.25 for an item and the anchor that it is given, whatever the market says, and
twice that for a set, whose anchor may hold few of its items. It does not cover sets that overlap,
a short budget, full or busy cells, or an item with strikes: each recent move doubles its next
price, which stops ping-pong at the cost of the bound. The exact optimum found one flaw: a cell with
four of a set's six items was not yet "more than chance", and the set gathered somewhere else.

## A small ledger

16 KB holds about 200 entries, and a cell may have thousands of scattered items. An entry must
live long enough to pay. This went wrong twice, and both times the table was full of newcomers.

- A first read was valued by its age, so the items of one large visit pushed out everything else.
  It now counts for a tenth of the usual rate of the others.
- That usual rate was learned from entries that had been read twice. In a crowded table those are
  the lucky ones, so it was far too high. It is now learned from entries with five reads.

| fan-out | `cad2368` | first fix | both (`8956a2e`) |
|---|---|---|---|
| `builtin:huge,scale=0.2` on 26 cells | 5.96 | 1.46 | 1.48 |
| `builtin:drift,scale=0.2` on 3 cells, no read limit | 2.86 | 1.96 | 1.10 |
| `builtin:storm BIG`: the busiest server | 889 | 611 | 107 |

The first two ran with `--rate 60 --move-budget 600 --evidence-bytes 16384`.

## Wrong guesses

- That any cell with room could be the anchor. When few have room, they become the anchor of every
  query, and draw in strangers. Only the cells of a query's first four keys may now stand in.
- That two queries in a row with one anchor are proof. A best-seller sees that by chance every few
  hundred reads, and one moved 18 times. Shared items now need five.
- That rent with no votes against it is free of noise. Two lucky reads have none.

**Still weak.** A set of 6,000 items that is read 2% at a time, on 133 cells, never starts to
gather: its queries agree on no anchor. The threshold and the doubt are one number each for the
whole cluster, so two kinds of traffic share a compromise.
