# Second holders first, signs that last, and all work under a multiple of the mean

**The problem.** [With three zones](zones.md), `tallow` and `feed` missed their fan-outs of 2.6 and 1.9. Up to 32% of items crossed zones, and a zone's death multiplied visits
by up to 4.8. A read limit such as `3x` [counted only a cell's items](crowded-rents.md#counting-all-work-under-a-multiple-of-the-mean-which-failed).

**The fan-outs now hold with zones. The aims for crossing (10%) and for a zone's death (twice the visits) are still missed where groups are brief.**

Each figure is one run, over its second half, of this at some *size* S. Runs that differ in nothing that matters differ by up to 10%.
Entries are **the fan-out, the share of items that cross, and the fan-out after a zone's death.** [A patch](runs/second-holders-first.patch) on `cc1c5bde` has every variant.

    huddle simulate builtin:NAME,scale=S,hours=1 --servers 399S --routers 400 --rate 300S --move-budget 3000S --stands-for-items 2000000000S --zones 3

## The result

This has size 1 and seed 4107, which was run only at the end. The earlier figures are of seed 1, and `tallow`'s of two hours.

| | `tallow` | `bazaar` | `storefront` | `feed` |
|---|---|---|---|---|
| before | 2.73, 2%, 2.75 | 6.43, 16%, 8.97 | 1.85, 32%, 8.96 | 2.27, 30%, 7.97 |
| **now** | 2.55, 2%, 2.54 | 6.27, **18%**, 8.28 | 1.85, **32%, 7.57** | 1.82, **28%, 5.47** |
| the busiest server's work, over the mean | 2.1 | 1.6 | 1.5 | 1.7 |
| with eight misled probes, and twice the forecast (below) | 2.50, 2%, 2.51 | 6.25, 18%, 8.26 | 1.85, 29%, 7.05 | 1.82, 22%, 4.71 |

`tallow`'s "now" had eight misled probes, not four, but its groups don't overlap. Without zones we ran only the last row's variant. `tallow` had 2.36, and `contended` 3.67,
whose busiest server did 115 visits' work a second, as before. Hashing's did 147 on earlier seeds. The manual's figures without zones are still the earlier ones.

## What was wrong with `feed`

We took it for a lack of memory, and spent half of our runs on making twins yield. That gained little, and crossed more.

| `feed`, size 0.1 | |
|---|---|
| as it was; without zones it had 1.38 | 2.12, 28%, 3.3 |
| a twin must be worth 4 or 16 times the price of space | 1.99, 32%, 3.4; 1.97, 35%, 3.6 |
| 8 times, and nothing moves in a twin's place | 1.88, 31%, 3.2 |
| a second probe at a twin, for what the first lacked | 2.09, 29%, 3.3 |
| ample memory for signs | 2.10, 28%, 3.2 |

Evicting a twin's signs before its other copies gained nothing either, and nor did asking for more signs before a probe.

Then we sorted the wide queries by what the best server had of them. Only a quarter of their visits were for groups that no server had. Most went to the wrong holder, or to one with holes.
**Friends' lists overlap, so they draw each other's probes, and two such probes turned a bundle's sign into a shared item's.** The group lost its signs and was bought again. Twins have three times the signs to draw such probes with.

| `feed`, size 0.15, with twins that yield | |
|---|---|
| two misled probes end a sign | 1.84, 36%, 3.8 |
| eight do | 1.51, 31%, 2.9 |
| two do, but what a bundle lacks counts on three times the forecast | 1.45, 39%, 3.6 |

But that rule was made for shopping baskets, whose signs should end at once. These runs replay `online-retail`, padded tenfold, with `--servers 120 --routers 400 --passes 10 --unseen-every 5 --move-budget 3000`.

| rule | `feed`, size 0.15 | baskets: fan-out | round trips | the busiest's work, over the mean |
|---|---|---|---|---|
| two probes | 1.84 as above | 2.5 to 2.7 | 1.7 to 1.8 | 2.7 to 4.3 |
| eight | 1.72 | 3.05 | 2.6 | 3.9 |
| two, but a probe that finds everything earns credit | not run alone | 2.4 to 2.6 | 1.7 to 1.8 | 3.7, **8.8** |
| the same, unless shared items made it whole | 1.80 | 2.7 | 1.7 | 2.8, 4.1 |
| eight, or one if 15% of what it found is shared already | 1.70 | 2.2, 2.4 | 1.2 | 2.3, **6.0** |
| that, and twice the forecast for what a bundle lacks | 1.60 with a like rule | 2.5, 2.5 | 1.2 | 2.2, 2.4 |

**We kept four, or one among shared items.** Eight broke the read limit on `sparse`, whose busiest server served 1.9, 2.1, 2.7 and 3.0 times the mean at two, four, six and eight.
Its fan-out was 1.49, 1.58, 1.58 and 1.68. We didn't run the baskets again at four.

The baskets' busiest server swings between seeds under every rule, and often passes three times the mean. We didn't find why.

**The higher forecast failed.** At three times, it took `bazaar` from 3.74 to 3.46 at size 0.15, but `feed` only from 1.84 to 1.80 at size 1, where a hole pays a whole visit.
At twice, `giant` was copied where it should move: its fan-out went from 4.9 to 6.9, and its busiest server served 5 times the mean. An item of `flip-flop` moved seven times. Two tests caught that.

## Two holders of many bundles, before three of few

A second holder ends half of a bundle's crossing and all of its exposure. A third ends only the other half. But both far zones asked for theirs at the same read.
Now all routers agree on the second, which keeps the price of 1.5, and the third has 0.7. A move in a twin's place must now clear a twin's threshold too. Such moves had taken a fifth of `feed`'s budget.

| size 0.2, with twins that yield space | `feed` | `storefront` |
|---|---|---|
| one price | 2.16, 33%, 5.1 | 1.80, 29%, 4.5, without yielding |
| the third at 0.4 | 2.08, 36%, 4.8 | 1.69, 33%, 4.0 |

## Why 10% can't be had for carts

`storefront`'s carts are 35.5% of its queries. One has 70 items, and is read 27 times, from any zone, and never again. So one holder for each takes 0.91 copies a query, of the budget's 1.67.
Nearly all need one, since a scattered read costs 48 visits. A move costs ten copies.

So carts have at most 1.83 holders each, and **14% of all items cross, even if lasting groups cost nothing.** Knowing each cart's life beforehand would give 10.1%.
In the first hour, three holders for each lasting group take 0.58 more. That leaves carts 1.2 holders, for 21% and a fan-out of 6.2 after a zone's death. We reach 32% and 7.6.

We have no such bound for `feed` or `bazaar`. Both spend all of the budget, and fill the shelves. That budget is the default at the target's *peak* rate, so a quieter cluster has more for each query.

## All work under a multiple of the mean

A cell's load now counts visits, writes and moves, as under the automatic limit. The earlier try stopped there, and a server then served 3.5 times the mean of the items on `skewed`, and 5.8 on `giant`.
So the market now gives each cell the lesser of two limits: the multiple of the mean work, and the multiple of the mean items plus the cell's other work. No message changed.

By itself, this took `tallow` with zones at size 1 from 2.93 to 2.52. With items alone, a third less was on the shelves, and 0.23 visits a query were redirects, so we think that groups had moved in the first minutes.
We didn't trace that. Counting visits only in holders' loads changed nothing at size 0.3.

## The extra visits of the large run

399 servers in virtual time, with `tallow` at scale 10, touched 3.9 to 4.5 servers ten seconds after a cold start, where the table above has under 2.6.
[A patch](runs/large-run-visits.patch) sorts the requests of `huddle-large-run --servers 48 --gateways 48 --rates 2:5000,9:5000`. These are of its last second, which had a fan-out of 2.04.
Its build had the higher forecast. The simulator plays the same traffic from cold, and its figures are the mean from 225,000 to 450,000 queries.

| visits for each query | the large run, 48 servers | the simulator, 399 servers and scale 10 |
|---|---|---|
| the group's holder | 1.01 | 1 |
| best-sellers, at their owners or at other holders | 0.62 | 1.38 |
| stray items, and items never read before | 0.20 | 0.29 |
| the rest of the group | 0.21 | 0.14 |
| fan-out | 2.04 | 2.81 |
| repeats for the snapshot's sake, which the fan-out doesn't show | 0.40 | not modelled |

**Most extra visits are for best-sellers, and most of the difference is age.** Scale 10 has 10,000 of them. After 200,000 queries a server has read 1,500, so about a third of those reads are
that server's first of the item. No copy on demand can save those. The simulator has 5.4 after 170,000 queries, 3.5 after 210,000, 3.05 after 240,000, and 2.7 after 430,000.

On 48 servers the two agree: the simulator settles at 1.9. On 399, the large run had 4.2 after 250,000 queries and 3.9 after 300,000, so **about one visit is unexplained.**
One leader was full by then, and queries pass full holders by, which the simulator lacks. We couldn't run that size to check.

We didn't build *hubs*, a few dozen servers that hold all best-sellers, at which a query reads those that its holder lacks. By our arithmetic they would save 0.45 of `tallow`'s visits once settled,
and none in the first ten seconds. Two thirds of that is for the few items that are written too often to copy widely.
