# Bundles in three zones

**The problem.** A bundle had one holder, in one zone. A model that used 0.7 as a platform team would found that 67% of gathered bytes crossed zones, which clouds bill.
A zone's death scattered a third of all queries. The aims were 90% of bytes within the gateway's zone, and at most twice the visits after a zone's death.

**They are met for lasting groups, and missed where the budget or the shelves can't pay for three copies of each bundle.**

`simulate --zones 3` puts a server of each cell, and a third of the gateways, in each zone. Each query goes to a gateway at random, so even one user's cart is read from all three.
One query in 16 is also tried with a zone dead and its signs ignored. That is the first moment after routers have noticed, before anything is bought again.

Unless a table says otherwise, each figure is one run of this, over its second half. Runs that differ in nothing that matters differ by about 5%.

    huddle simulate builtin:NAME,scale=0.3,hours=1 --servers 120 --routers 120 --rate 90 --move-budget 900 --stands-for-items 600000000 --zones 3

Each entry is **the fan-out, the share of items that cross, and the fan-out after a zone's death.**

## The design

A *twin* is the same bundle on another server of its holder's cell. Keeping to one cell means that what the cell owns, or gains by moves, serves all three.

1. A router reads a near holder if it knows one that isn't busy. Otherwise its probe names the twin that it lacks, and the reads after which one pays.
2. The holder asks each owner for a copy there. No query is scattered to show the owners, as one is for a busy holder. Repeats are ever rarer.
3. The owner buys the copy out of its purse. If the twin's shelf asks too much for the space, and the item is worth a move, it moves to that cell.

**The prices.** At two cents a GB and four cents a core-hour, 2 KB across zones costs as much as 40 visits. By that price no bundle would ever be read from afar, and twins would outbid all first copies.
So a crossing read counts as 1.5 scattered reads of the item, and one whose holders are all in one zone as 0.06. While permits are dear, a twin must be worth the cube of their dearness.

A twin can be any seat in the message, so a busy holder could ask for one in the same way. That isn't built: load still uses queries that pass the holder by.

## Copies, moves or both

[A patch](runs/zones.patch) on `0dd8178a` has the losing designs, behind variables of the environment. These runs had earlier prices: 0.3 visits an item, and the square.

| | `tallow` | `tallow`, 1 GiB of bundles | `bazaar` | `storefront`, 3 hours | `feed` |
|---|---|---|---|---|---|
| no zones | 1.61 | 1.95 | 4.39 | 1.50, in 1 hour | 1.45 |
| one holder, as in 0.7 | 1.61, 66%, 8.6 | not run | 4.39, 61%, 10.9 | 1.50, 65%, 10.6, in 1 hour | 1.45, 66%, 9.4 |
| only twins | 1.68, 1.8%, 1.7 | 2.47, 26%, 5.3 | 5.03, 8.6%, 5.6 | 1.61, 21%, 3.9 | 2.83, 28%, 6.2 |
| only moves (`MOVE=1`) | 1.91, 40%, 3.0 | 1.93, 43%, 3.1 | 5.79, 46%, 10.7 | 3.12, 39%, 7.1 | 3.18, 53%, 8.7 |
| **a move where a twin is refused** | 1.68, 1.9%, 1.7 | 2.08, 14%, 2.2 | not run | 1.60, 19%, 3.8 | 2.72, 32%, 6.6 |

Moves alone take five times the permits of two twins, and can't serve overlapping groups. They took 71 MB of shelves on `tallow`, where twins took 361 and one holder 192.

**That table is unfair to moves.** A query of a moved group went to a far server of its own cell if that had its best-sellers. Once only near servers could cover shared items,
the run with 1 GiB gave 2.37, 3.7% and 2.5 without the moves of step 3, and 2.21, 1.4% and 2.2 with them. So those gain less than they seemed to. We didn't run moves alone again.
The rule costs `tallow` 0.04 of fan-out.

## What failed

- **A first holder in the reader's zone.** It would need no twin if a session stays in one zone. But a set's items are bought at different reads, so each zone bought a part.
  `storefront` went from 1.5 to 12.9, with no twins at all. The first holder is now the same from every zone.
- **Twins that bid like first copies** took `storefront` to 2.59 and `feed` to 4.58. With the square they had 1.72 and 2.75, and with the fourth power 1.64 and 2.13, but 37% crossed.
- **Each owner judging by its own purse** bought half twins, and took twice the wishes: 1.77 a query against 0.82. Now the router's threshold decides, and the purse need only have the permits.
- **A second probe at the far holder, for what a new twin lacks,** gained nothing: 1.68 against 1.70 on `tallow`, 5.03 against 5.05 on `bazaar`, and 2.83 against 2.79 on `feed`. We had expected to need it.
- **Preferring a near replica of a moved group for its stragglers** gained 2%, which is noise.
- **A fixed price for crossing** was above a first copy's worth in small clusters. On 39 servers at a move price of 10, `storefront` went from 1.65 to 2.53. The relative price and the other changes gave 2.25.
  We didn't find why that stays so high. More budget cures it, and a higher power doesn't.
- **Moves that only a doubled price held back** moved one item of `flip-flop` ten times in an hour. An item must now have stayed for an hour.
- **Five times the price of exposure,** for gateways without a domain, took `bazaar`'s fan-out after a death from 6.1 to 5.0, and `feed`'s before it from 1.69 to 2.01.

## The result at the target's size

These have `--servers 399 --routers 400 --move-budget 3000 --stands-for-items 2000000000`, which is one permit for six queries. `storefront` and `feed` have `hours=1`.
Shelves hold 2,300 MB in all, and the budget pays for 1.6 copies a query.

| | `tallow` | `bazaar` | `storefront` | `feed` |
|---|---|---|---|---|
| no zones: fan-out | 2.31 | 6.27 | 1.77 | 1.55 |
| copies and moves a query; MB of shelves | 0.18, 0; 810 | 1.00, 0.003; 2,090 | 0.90, 0; 2,110 | 0.56, 0; 1,860 |
| the busiest server's work, over the mean | 1.6 | 1.5 | 1.4 | 1.5 |
| three zones | 2.73, 1.9%, 2.75 | 6.43, **16%**, 8.97 | 1.85, **32%, 8.96** | 2.27, **30%, 7.97** |
| copies and moves a query; MB of shelves | 0.36, 0; 1,290 | 1.57, 0.002; 2,290 | 1.55, 0.005; 2,300 | 1.54, 0.005; 2,270 |
| the busiest server's work, over the mean | 2.0 | 1.6 | 1.5 | 1.7 |
| three zones, and three times the budget | not run | 6.32, 3.6%, 6.56 | **3.01**, 3.1%, 3.38 | **4.86**, 5.0%, 5.18 |

With that budget both aims are met, but twins then crowd first copies off the full shelves. Smaller runs showed the same without the moves of step 3.
A lower price for crossing would trade that back: on 120 servers, half the price took `feed` from 2.76 and 16% to 2.31 and 25%.
With no zones and a new seed, `tallow` had 2.35 in one hour, and `bazaar` 6.15. The last row and those two had an earlier form of [the sampling of rents](crowded-rents.md).
They also had that page's patch for read limits, which was then taken out. With it, three zones gave 2.43, 6.34, 1.85 and 2.09, and 12% of `bazaar` crossed, so it is worth finishing.

## Against live clusters

These have 24 servers of a debug build, three gateways with `--domain` and `--copies 0`, `--move-price 5 --read-limit off`, and values of 512 bytes.
They play `scale=0.015,hours=1,seed=21` at 150 queries a second, to which nothing was tuned. One run each.

| live, simulated | `tallow` | `bazaar` |
|---|---|---|
| fan-out | 1.33, 1.36 | 1.73, 1.64 |
| the share that crosses | 0.3%, 0.2% | 2.0%, 1.4% |
| copies a query | 0.20, 0.22 | 1.48, 1.43 |

A first try ran four clusters at twice that rate on a machine with four times as much work as cores. Reads failed in all four, with zones and without, and these two had 1.48 and 2.85, against 1.35 and 2.04.

## What another model tried

It ran 12 servers and three gateways in three zones, with 60 overlapping sets, writes, and a budget of 400. A zone was killed and started again, another was paused, and a cell was drained.
That ran once with roomy shelves and once with full ones. No answer was wrong, no command failed, and no shelf passed its size. The first minute used 400 and 377 permits. Restarts blurred the later counts.

With room, the fan-out stayed under 1.2 through the death, the return and the pause. **But 57% of the bytes crossed zones while first copies took the whole budget,** and 17% after a minute, against 5% before anything was gathered.
In the simulator, 12 or 40 zones left `tallow`'s fan-out and its busiest server's work within 7% of one zone's, as 40 did for `hot` and `popular`.

## What is left

- [A later page](second-holders-first.md) changes the prices, and meets the fan-outs.
- Brief groups need three times the copies, and at the target's peak the budget hasn't those. `storefront`'s carts are 35% of its queries.
- A twin that nobody reads, which only guards against a zone's death, loses its copies to writes and is dropped after an hour. Only the second makes a holder wish again.
- With over three zones, a cell has no server in some. Those read from afar, as they do under hashing.
- The forecast sees only a third of a bundle's reads once it has twins, so it is too low from then on. We didn't measure what that costs.
