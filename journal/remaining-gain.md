# Buying by what a move will still save

**The problem.** Release 0.2 bought at one learned threshold, assumed a price of 4 visits, and ranked
bids by visits a *second*. On `bazaar` that gave a short budget to loud sets that were about to end: a
fan-out of 29.0, where a model that is told each query's set, and buys after the best fixed number of
reads, gets 20.4. And a move really cost up to 33 visits ([move-price](move-price.md)), so on small
clusters 0.2 could cost more than hashing.

*Cost* below is `(visits + price x moves) / visits with hashing`, so hashing is 1. The price is 10.
Commit `ab72bc1` has the options behind environment variables, as in `K_SIGMAS=6 huddle simulate ...`.
Most figures were taken while the policy was being built, between `75d8bef` and that commit, so compare
only within a table. Full-size `bazaar` here is seed 1 of a separate generator with the statistics of
`builtin:bazaar`. [Placement](runs/placement.md) has the release's figures.

## What was chosen

Ledgers count, for a sample of items, how often a set is read again and how often it ends. They count
by the kind of query (three sizes, gathered or not), the gap between reads (11 classes) and the reads so
far (24 steps, to 6,144). The market turns that into one number for each class: the reads for each end,
at the least favourable later moment to buy. It is the Gittins index of the stopping problem, in reads.

That number doesn't depend on the price. So one table serves every price, the price can change at any
time, and the same number ranks bids: the auction's cutoff is then the shadow price of the budget.

This is part of the table after 40 minutes of `bazaar`, for sets that are still scattered:

| gap between reads | after 4 reads | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|
| 0.06 s | 91 | 83 | 76 | 166 | 512 |
| 1 s | 27 | 38 | 83 | 197 | 215 |
| 16 s | 10 | 19 | 59 | 99 | 152 |

No fixed number of reads gives that order, which is how the policy can match the model that knows the
sets. The scarcity price was 40 to 70 visits.

## The options

`bazaar`, 399 servers, a budget of 3,000, default options. Each row changes one thing.

| | fan-out | |
|---|---|---|
| as it then stood | 22.68 | |
| don't restart an item's rate when a new set reads it (`K_RESTART=0`) | 24.24 | an old stray read made a loud set look old |
| don't halve rent toward an earlier set's cell (`K_STALE=0`) | 22.96 | |
| the mean reads to come, with no value for waiting (`K_STOPPING=0`) | 22.28 | rejected: see below |
| bids low by 1.5 standard errors, not 3 (`K_SIGMAS=1.5`) | 22.39 | 2 was kept |
| one table for gathered and scattered queries (`K_JOIN=0`) | 22.61 | rejected: `flip-flop` 4.13 against 3.73 |
| separate tables for three sizes of query (`K_SIZES=1`) | 22.57 | kept: cost 0.5 to 1% lower on mixed traffic |
| eight times the weight for the smooth model (`K_MODEL=64`) | 22.58 | no change |
| eight times the memory of ends (`K_ENDS=2048`) | 22.62 | no change |
| a horizon of 15 minutes, not 60 (`K_HORIZON=900`) | 22.75 | no change |
| two watched items a set, not four (`K_PERSET=2`) | 22.68 | no change |
| bursts of 10 s of the budget, not 3 (`K_BURST=10`) | 22.68 | no change |

The mean is a little better on `bazaar`, but it took `tallow` with a budget of 750 from 18.2 to 21.7, past
its goal. The rest of the way to the goal on `bazaar` came from how load is limited ([balance](balance.md)).

At a tenth of the size, on 13 cells:

| fan-out (cost) | `drift` | `long-tail` | `storefront` | `ego-facebook` |
|---|---|---|---|---|
| as chosen | 1.11 (0.122) | 7.55 (0.634) | 5.80 (0.530) | 3.29 |
| buy from a quarter of the price, not an eighth (`K_TRUST=4`) | 1.20 (0.127) | 7.89 (0.652) | 5.91 (0.525) | 3.35 |
| value a scattered set as if all its queries agreed (`K_AGREE=2`) | 1.10 (0.121) | 7.48 (0.638) | 5.72 (0.536) | 3.28 |
| without an anchor, buy at a rent of 4 at any price (`K_UNANCH=4`) | 1.10 (0.123) | 7.57 (0.634) | 5.77 (0.531) | 3.21 |

We didn't build *the set decides*, where the anchor judges a set's life for all its items. The items of a
set are read nearly equally often, so they reach a step within a few reads of each other, and the anchor
has no message by which to tell them.

## The worst case

An item moves at a rent between an eighth of the price and eight times it, whatever the forecast. So one
bet costs at most **9 times** the optimum, plus one read: 9.1 at the default price. In 0.2 the bound was
5.25 at its assumed price, and about 30 at the true one. `cargo test -p huddle-placement bounds --
--nocapture` checks it at prices of 1 to 64, and sets of six items against the exact optimum. As before, it
doesn't cover overlapping sets, a short budget, full or busy cells, or an item that has just moved.

Nine times the optimum can still be far more than hashing. So there is a second bound, which holds for
any traffic. The market keeps an account: queries pay in the visits that they saved, permits are paid for
out of it, and gathering waits while it is empty. Over any run of one coordinator,

    visits + price x moves  <=  1.02 x visits with hashing + 50,000

but for evictions, which never wait. No policy that ever moves can have the 1.02 and the 50,000 at zero.

| `bazaar` at 15,000 queries a second, with an ample budget: cost | 399 servers | 48 | 12 |
|---|---|---|---|
| 0.2 | 0.55 | 0.96 | 1.38 |
| now, with no copies and no read limit | 0.53 | 0.86 | 1.02 |

On 12 servers it is the account that holds the cost down, not the forecast. An item's share of a visit
overstates its gain there: a visit is saved only once *all* its items have left, and one new member keeps it.

**What the account costs.** An investment that saves nothing until it is complete is cut off at 5,000
moves. With 100 Zipf keys a query from 20,000 on six cells, 0.2 moved all 16,700 onto one cell, and then had
a fan-out of 1.1. Now it stops at 6,000 moves and 5.2.

## Unrelated keys among few cells

On six cells, one random query in six has the same anchor as the last. The forecast made that worse at
first: such an item keeps meeting that anchor, so its "set" seemed never to end. Now a watch also ends
after several reads in other company, and the fewer the cells, the more queries must agree.

| items moved in 20,000 queries of 8 keys from 20,000, on 6 cells | uniform | Zipf |
|---|---|---|
| 0.2 | 1,191 | 6,780 |
| `9ca94eb` | 1,646 | 5,423 |
| four queries must agree (`3b4ed1d`) | 32 | 2,463 |
| the same, with rent also reduced by the chance of being the anchor (`K_LEAK=1`) | 23 | 2,277 |

The last row was rejected: it took `ego-facebook` from 3.17 to 3.29, and `flip-flop` from 3.42 to 3.73.

## An even pace

In 0.2 the pace applied only while permits were short, so a minute's could go in 20 s. Now every permit
that a ledger gets comes from a token bucket, and unused ones go back into it. The bucket holds 3 s of the
budget, or a quarter of a small budget, up to 256 permits. The cost is to a new hot set under a small budget:
`flash` at a tenth of its size went from 1.36 to 1.57 with bursts of an eighth of the budget, and to 1.45 with the
quarter that was kept.

## Services that it was not tuned on

We wrote five models of services before the policy. `storefront` was used in making it, and the other four were
first run at `28ba665`. `4886e80` has them with 0.2's policy.

    huddle simulate builtin:feed,scale=0.2 --servers 78 --rate 60 --move-budget 600 --copies 0

| fan-out (cost) | 0.2 | `28ba665` | the same, with copies |
|---|---|---|---|
| `storefront`, budget 600 | 19.7 (0.95) | 9.0 (0.47) | 8.4 (0.45) |
| `feed` | 9.9 (0.51) | 8.4 (0.44) | 7.9 (0.42) |
| `tiles` | 3.3 (0.21) | 2.7 (0.17) | 2.7 (0.16) |
| `dashboards` | 6.3 (0.34) | 5.3 (0.30) | 4.5 (0.26) |
| `features` | 5.0 (0.31) | 4.7 (0.30) | 3.1 (0.22) |
| `storefront`, budget 6,000 | 4.2 (0.62) | 7.2 (0.46) | 6.6 (0.43) |
| `feed` | 4.2 (0.28) | 4.9 (0.29) | 4.2 (0.26) |
| `tiles` | 1.6 (0.11) | 1.9 (0.11) | 1.9 (0.11) |
| `dashboards` | 4.3 (0.26) | 4.6 (0.25) | 3.9 (0.22) |
| `features` | 3.6 (0.23) | 3.7 (0.23) | 2.1 (0.15) |

With a short budget it is better on all. With an ample one and no copies, it moves less, has a higher fan-out, and
costs the same on the four. On 30 new seeds of `drawn` (`scripts/held_out.py --seeds 201-230`) fan-out was 4.5%
above 0.2's, with 4% fewer moves. The worst, 4.9 to 7.6, is the read limit: its busiest server fell from 22 times
the mean to 3. The second worst brought back a rule that we had dropped (below), so those seeds are no longer unseen.

## Wrong guesses

- That the forecast would be the hard part. Its first version was right, and `bazaar` still rose from 29
  to 31: the new default read limit cost 7, and anchors that changed while a set gathered cost 2.
- That a busy cell need not hold a quarter of a query to be its anchor. Dropping that rule gained 0.6 on
  `bazaar`, whose loud sets made their own cell busy. But a drawn workload on a nearly full cluster then went
  from 3.4 to 4.8, with twice the hot spot. The rule is back (`K_CONG=2`), and costs `bazaar` 0.1. Without
  copies it costs 0.5, and 1.9 at a budget of 750.
- That an anchor should count only if it also has the most rent. It took `drift` from 1.26 to 1.29, and gained
  nothing elsewhere (`K_LEAD=0` removes it).
- That allowing for a move's delay would matter at speed. It saves a tenth of the moves on 48 servers, and
  changes the cost by under 1%.

**Still weak.** Delay itself is what costs at speed. With an ample budget `bazaar` touches 8 servers at 300
queries a second, and 26 at 15,000, where its loudest sets end within the 0.3 s that a move takes. A
ledger of 16 KB can't keep a quiet set for the hundred reads that a short budget asks for. And traffic is
told apart only by size and rate, not by its keys' names. A set whose queries agree on no anchor waits for rent of
the whole price, which is slower now that the price is 10: `giant` at a tenth of its size, with no limit, is at
2.0, 1.6 and 5.2 on three seeds, where 0.2 had 1.1, 1.0 and 1.6. At a price of 4 the first is 1.1 again.
