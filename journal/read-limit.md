# Keeping the read limit

[Balance](balance.md) has what 0.3 added: a limit by default, and copies for sets that are too hot.

**The problem.** Gathering makes hot spots. With a limit of 200, our first rules, which only
refused to gather on a busy cell, left the busiest server at 251 to 281 items a second: a set's
load is not known until it has arrived, and the hottest sets fit on no cell.

**What was chosen.**

- New sets are steered toward quiet cells: below 70% of the limit, and below 1.5 times the mean.
  The second holds with no limit set, too.
- A cell above the limit finds a group by taking one query and adding those that overlap it. It
  sends the whole group to a quiet cell, which costs no fan-out. It splits a group only if that is
  too hot for any cell, or after four tries, and then prefers the cell that holds the other part.
- An item moves only if the target has room for the reads of as many such items as it takes to save
  a visit. So the halves of a split set leave each other alone.
- Load is averaged over about 300 visits, not a fixed time, so its noise is near 4% at any rate.

The busiest server is now at 160 to 190 in every reference workload. Splitting costs `steady` about
0.025 of fan-out.

## Shedding and gathering must not chase each other

At first a cell gathered up to nearly the limit and shed just above it. The best-sellers' cell sat
at that line, and noise carried it across: one item was shed and gathered back until it had moved
53 times. There is now a gap. A cell sheds above 102%, down to 85%, and gathers up to 88%. Only a
straggler from a set that is already there may pass that. A shed item gets two strikes, and each
strike lowers its line by 3%.

These are from commit `a2f532d`, with `builtin:popular --servers 399 --read-limit 200
--evidence-bytes 16384`:

| gathers up to | fan-out | moves | most moves of one item |
|---|---|---|---|
| 80% (`KNOB_CEILING=0.8`) | 2.66 | 86,699 | 4 |
| **88%** | **2.44** | 86,894 | 6 |
| 100% | 2.45 | 86,821 | 8 |
| 85%, and makes way (`KNOB_WAY=1 KNOB_CEILING=0.85`) | 2.44 | 93,942 | 18 |

*Making way* was our guess that a cell should shed whole sets as soon as its load keeps others out.
It gained nothing, and sent sets round in circles, so it is gone.

**Still weak.** Without it, a set that needs many cells is spread over what room they have left.
`builtin:hot`, where one set takes 30% of the queries, has a fan-out of 9.2 on 133 cells, where
about 6 is possible.
