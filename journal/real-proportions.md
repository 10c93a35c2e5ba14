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

## 3. Shared items stay apart, and load is judged by all work

Moves gathered the best-sellers at one cell. That cell then took all their writes, revoked all their copies, and was visited by every query that lacked one.

- **Stay.** An item that many servers want doesn't move, in a cluster that is large enough to copy whole sets.
- **Spread.** If such an item has 16 holders and would cost a visit anyway, it is read at any of them. One read in 16 still goes to its owner.
- **Work.** A server's load as a holder counts the revocations that it sends and takes. Under a limit such as `3x`, its messages are held to that multiple as its items are.

Each row adds to the one before, unless it says otherwise. These have `hours=1`. Hashing's busiest server on `contended` does 147 visits' work a second.

| | `tallow`: fan-out | busiest over mean, by work | `contended`: fan-out | the busiest's visits a second |
|---|---|---|---|---|
| section 2 | 2.30 | 18.0 | 2.39 | 509 |
| the model asks the replica with least work, not fewest items | 2.32 | 13.2 | 2.42 | 455 |
| stay | 2.26 | 4.2 | 3.63 | 120 |
| spread | 2.29 | 6.2 | 3.58 | 123 |
| a visit counts as 7 items | 2.29 | 2.6 | 3.60 | 126 |
| the same without spreading | 2.22 | 2.9 | not run | not run |
| a visit counts as 30 items, with spreading | 2.27 | 2.2 | not run | not run |

The second row changes only the model: a live router goes by the load that servers report. Staying does most. Spreading gains little by itself, and lost in one run; with
work counted it gave 2.6 and 2.9 on two seeds, against 2.9 and 3.3, and 15 to 19% fewer revocations. Since the weight of a visit mattered, the rule that we kept has none.

**The cost** is `contended`'s fan-out, which rises by half. Its best-sellers are written too often to copy, and are now on several cells.
Groups that overlap widely pay too. These runs have 60 servers, `scale=0.05,hours=1,seed=3`, `--rate 15 --move-budget 150`, and compare section 2 with the result below.
They also differ by the room that gathering leaves since bug 496.

| before, after | `features` | `chain` | `tiles` | `popular` | `skewed` | `merged` | `dashboards` | `overlap` |
|---|---|---|---|---|---|---|---|---|
| fan-out | 1.69, **1.98** | 1.71, **1.94** | 1.85, **1.99** | 1.01, 1.06 | 18.2, 18.8 | 19.8, 19.9 | 1.83, 1.83 | 3.13, 2.92 |
| the busiest's visits a second | 2.6, 2.3 | 2.8, **3.1** | 2.5, 2.6 | 2.3, 2.0 | 8.7, 6.4 | 10.3, 8.4 | 2.9, 2.5 | 4.1, 3.4 |

At first the rule held in every cluster. On 12 servers it took `overlap` from 2.1 to 3.7, and pages that a shared connection merges stopped gathering, which a test on real processes caught.
Each page looks shared there, and small clusters copy no sets in its place.

**What failed.** Staying worked on 399 servers, and not on 120, where the busiest did 1.7 times the work of hashing's. An item counts as shared while *new* servers want it, and
that count fades once all of them have a rent. So the mark now lasts until one set claims the item. Two reads in a row with one anchor proved no claim, and the
busiest still did 1.3 and 2.3 times hashing's at two scales. With 16 it does 0.75 and 0.83 times. The first prototype dropped a shared item's entry instead of marking it.
We didn't keep that, because the advice for gateways' own copies comes from that entry, and runs with 400 gateways have no such copies to show the loss.

## 4. A full shelf asks more for its space

A newcomer must be worth 6 times what it displaces, where it was 1.5. That matters only where memory is short. By itself, with `--bundle-memory 1GiB`, it took `storefront`
from 12.1 to 8.9, and left `feed` at 13.4, from 13.3.

## The result

| | `tallow` | `bazaar` | `storefront` | `feed` | `contended` |
|---|---|---|---|---|---|
| the aim for fan-out | 2.6 | 6.7 | 2.0 | 1.9 | none |
| fan-out | 2.31 | 6.27 | 1.77 | 1.55 | 3.67 |
| with `hours=1,seed=12`, which was run only at the end | 2.56 | 6.45 | 1.77 | 1.55 | 3.66 |
| busiest over mean by work, for both; the aim is 3 | 1.6, 2.0 | 1.5, 1.3 | 1.4, 1.4 | 1.5, 1.6 | 9.9, 9.7 |

`contended`'s busiest server does 115 visits' work a second with both seeds, and hashing's 147.

## Why shelves stayed empty while moves used up the budget

That happened with 20 times `tallow`'s read groups, which last for a day: 12 million at the target's size. [A patch](runs/real-proportions.patch) makes that workload, and counts what
becomes of each read. The runs have `scale=0.3,hours=4`, 120 servers, `--rate 90 --move-budget 900 --move-price 10`, and only the evidence differs.

| evidence stands for | reads that found no rent | fan-out | moves a query | copies a query | shelves at the end |
|---|---|---|---|---|---|
| 64 MiB | 86% | 16.7 | 0.154 | 0.06 | 2% full |
| 256 MiB | 21% | 5.7 | 0.084 | 0.35 | full |
| 1 GiB | 10% | 6.4 | 0.095 | 0.34 | full |

**The table of rents forgets a group before it is read again.** Of the reads that did find their rent, only one in 28 was judged worth a copy, and the purse could afford a sixth
of those, since moves had bid the permits up. Our reading, which we didn't test, is that the forecast for copies takes a forgotten rent for a group that has ended. Moves suffer less,
because their table admits fewer items when it is crowded, and their forecast comes from a sample that is never dropped while silent.

## A second model's check on real processes

These are single runs of a debug build, on four cores of a busy machine. They found one bug, [509](bugs/509-start-needs-proc-meminfo.md).

- **Reads at any holder.** On 33 servers, lone `GET`s of four shared keys went to 21 or 22 servers each, and all 160 reported fan-outs matched a packet capture. Beside writes, transactions, expiry,
  ordered moves, three pauses and two kills, 64,000 reads gave no old or torn value and no error. The slowest took 0.1 s. The cluster didn't grow meanwhile.
- **`admin evidence-bytes`** worked on a folder of 0.7 and just after a coordinator was killed, refused bad values, and outlasted a restart and a recovery.
- **Growing the evidence** in cells of 300,000 items took about 52 MiB more on each leader. The slowest query took 133 ms in those seconds, and 18 to 89 ms in the others.
- **Gathering on 24 servers,** over the last 1,000 of 5,000 queries: groups with three written shared items touched 1.06 servers, and 1.02 with 0.7. Overlapping groups touched 1.25, and 1.10 with 0.7,
  which agrees with section 3's cost. `huddle demo` ended its seasons at 1.06, and 0.7's at 1.02.
- By its code, `sysinfo` reads only the limit of the topmost control group in sight. That is a container's, but not a systemd unit's `MemoryMax`. We ran under neither limit.

## What is left

- [A later page](crowded-rents.md) takes up that workload, and the losses of `features`, `chain` and `tiles`.
- A cell's own limit under `Nx` or `N` still counts only items. That page has a try that failed.
- Shopping baskets gather far less at real proportions. `online-retail`, padded tenfold and with a write after every tenth query, touches 4.0 servers for unseen baskets with a real
  cluster's defaults, and 15.2 if it stands for 2 billion items, where hashing touches 22.5. Those runs have `--passes 20 --unseen-every 5`. The report blames the capacity and the read limit.
- Sections 3 and 4 are measured only in the model. A hot key that is read at its holders also costs messages without keys, which the model lacks.
- Signs and bundle memory that an operator has fixed change only with a restart.
