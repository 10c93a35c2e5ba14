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

## 2. Memory that follows the cluster's size

| limit | 0.7 | now | how to change it |
|---|---|---|---|
| a cell's evidence | 2 MiB, fixed at the founding | 2 MiB at first, and up to 256 bytes an item or 64 MiB once its tables are crowded | `huddle admin evidence-bytes` |
| a server's bundles | 1 GiB | a sixth of the capacity or 1 GiB, within a quarter of the machine's memory | raise the capacity, or restart with `--bundle-memory` |
| a gateway's signs | 128 MiB | that, or a 16,384th of all servers' capacity, within an eighth of the machine's memory | restart it, with `--sign-bytes` if need be |

At the target those are 64 MiB, 6 GiB and 0.9 GiB. A cluster that an earlier release founded keeps its 2 MiB until it is told otherwise, since the map can't show
whether somebody chose that. The status names whichever of the three is short.

| fan-out | `tallow` | `bazaar` | `storefront` | `feed` |
|---|---|---|---|---|
| 0.7's defaults | 4.07 | 7.55 | 14.4 | 21.0 |
| the new defaults, but 1 GiB of bundles | not run | not run | 12.1 | 13.3 |
| the new defaults, but 4.5 GiB of bundles and 1 GiB of signs | 2.26 | 6.10 | 1.77 | 1.71 |
| **the new defaults** | **2.29** | **6.12** | **1.77** | **1.54** |

**Using memory only as it is needed.** Bundles always did. The other two were harder, because 399 servers and 400 gateways must still fit on one machine.

- *Evidence in zeroed pages,* which the kernel supplies when they are touched, was not built. Hashing touches every page within 16,000 items.
- *Evidence that grows whenever it is crowded* would reach 64 MiB in every cell under one-off queries. So the cell's items bound it too. It forgets what it had when it
  grows. That happens once in a leader's term, early, and again only when the cell's items double. We didn't time the pause for filling 64 MiB; 0.7 allowed the same at an election.
- *A table of signs that may reach 1 GiB* takes over 20 MB for its empty pages, which would be 9 GB for 400 gateways. It can't split its pages later, since it keeps only
  fingerprints. So a gateway sizes it from the map when it starts. One that has outlived much growth needs a restart, and the status says so.

The client library keeps 128 MiB unless its user sets more, since it is a guest in another program.
