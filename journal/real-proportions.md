# Placement with the memory that a real cluster has

**The problem.** The built-in workloads have a thousandth of the target's 2 billion items. Up to 0.7, `simulate` gave them all of a real cell's evidence, all spare
capacity for bundles, unlimited signs, and no limit on an item's holders. So it said that `storefront` touches 1.8 servers, where 0.7's defaults give about 14.
It also judged load by items served, and so missed a leader that did 14 times the mean server's work.

Unless a table says otherwise, each figure is one run of this, over the second half of the trace. `storefront` and `feed` have `hours=1`.

    huddle simulate builtin:tallow --servers 399 --routers 400 --move-budget 3000 --stands-for-items 2000000000

These are scaled models. No cluster of 2 billion items has been run.

## 1. A model of a real cluster

`--stands-for-items` shrinks the capacity, evidence, bundles, signs, hints and gateways' copies by the catalogue's share. The tables of signs and the limit on holders
are now the production ones. That limit counts revocations a second, so its clock runs slower by the same share.

| 0.7's policy and defaults | `tallow` | `bazaar` | `storefront` | `feed` |
|---|---|---|---|---|
| fan-out, as 0.7's `simulate` had it | 1.9 | 6.2 | 1.8 | 1.6 |
| at real proportions | 4.07 | 7.55 | 14.4 | 21.0 |
| the busiest server over the mean, by items | 3.1 | 1.8 | 1.7 | 1.8 |
| by work | 14.2 | 2.2 | 2.5 | 2.1 |

*Work* is in visits. It takes a visit to cost a server 60 µs, an item 2, a write 240 on each replica, a copy 26 at each end, and a move 100 on each of six servers.
Those are round figures from earlier runs, such as [the price of a move](move-price.md), and weren't measured again. A revocation's 52 µs at each end is derived, and nobody has measured it.

The move budget is not shrunk, because it isn't memory, and a trace's rate needn't be in proportion to its catalogue. 3,000 is a thousandth of `auto`.

**What the model still flatters.** One table of signs stands for all gateways, so it sees every use of a sign. A gateway that has lost hints always finds a set of six or
more moved items. Against that, a written item counts as recently written for 2,000 s and not 2, which limits its holders for longer.

### Against live clusters

One gateway, 24 servers of 0.7 on four busy cores, 300 queries a second, values of 512 bytes, and `scale=0.03,hours=1,seed=5`, to which nothing had been tuned. One run each.

| fan-out, live and simulated | `bazaar` | `tallow` | `storefront` |
|---|---|---|---|
| both with `--move-price 5 --read-limit off` | 1.92, 1.93 | 1.31, 1.30 | 1.17, 1.20 |
| both with their defaults; the live price was 2 to 3 | 1.85, 2.03 | 1.30, 1.32 | 1.18, 1.20 |
| the first row, with a wrong guess | 1.92, 1.83 | 1.31, **0.57** | 1.17, 1.15 |

The wrong guess came with [bug 497's fix](bugs/497-simulate-judges-by-the-format.md). Traces had always been played to gateways that took the mean server to be a quarter
busy, and captures to gateways that took it to be idle. We gave both the first. With a real gateway's 10,000 copies, it then copied whole sets, which a quiet
cluster's gateway never does. The model now works the utilization out from the servers' work.
