# The figures behind the sizing guide

[The guide](../../docs/sizing.md) has the rules. This record says where each constant was measured, and how the formulas compare with runs.

The formulas and the three sizes are *worked out*: nobody has run those clusters. Each constant says where it was *measured*.
[Check the result](../../docs/sizing.md#check-it) before you buy machines. **The formulas size for throughput, and don't predict a p99.**

## 1. Data

    data    = items x (key + value + 16 bytes)
    servers = 3 x data / what one server holds

A server holds its items on disk, so they needn't fit in memory. Let it hold **18 GB**. That is the most that we have run (9 million items of 2 KB,
[in 0.3](0.3-scale.md#large-cells)). More should work, but takes longer to restart and to rebuild.

## 2. CPU

    ms a query = 0.11 x fan-out + 0.008 x KB read + 1.3 x moves a query
    cores      = (queries a second x ms a query + writes a second x 1.4) / 1,000
    servers    = 2 x cores / cores in a server

The factor of two leaves room for bursts, and for a dead server, which gives its two peers half as much work again.

`huddle simulate` gives the fan-out and the moves a query [for your traffic](../../docs/evaluating.md). Without a capture, take a fan-out of 2 and 0.07 moves if your sets last.
The sets of `tallow` [drift, and count as lasting](../../BENCHMARKS.md).
If they overlap or soon end, take half of the cells and 0.3. For the cells, start with a third of the servers that your data needs.
With hashing, fan-out is a little under the smaller of the cells and a query's keys.

| constant | measured |
|---|---|
| a visit, 0.11 ms; a KB, 0.008 ms | [in 0.3](../separate-machines.md#what-limits-the-gain-now), with values of 2 KB, on virtual machines whose network costs much CPU. Over loopback a whole query cost [a seventh as much](../packs.md#the-options), so a good network should need fewer cores. Count a small item as 0.25 KB; that is a guess |
| a move, 1.3 ms | about [twelve visits](../busy-cells.md#wrong-guesses) on those machines |
| a write, 1.4 ms in its three servers together | [in 0.4](../cheap-entries.md#figures), for small writes that come one at a time |

**Against 0.4's [runs on 48 machines](0.4-machines-48.md),** the formula allows 48 one-core servers 11,000 queries a second of `tallow`, and 9,000 of `bazaar`.
At about those rates the measured p99 was 19 ms on `tallow`, and 55 to 140 ms on `bazaar`. So if your sets overlap or soon end, it gives you the throughput, but not a short tail.
Even on `tallow`, one run of three [missed a p99 of 20 ms at the lowest rate](0.4-machines-48.md#the-rate-that-each-held).
**On [120 such machines](curve-120.txt) it is too hopeful.** It allows about 27,000 queries a second of `tallow`, where the p99 was nearly a second; 100 ms held up to 15,000.
If the p99 matters and your machines are as noisy, double the servers for the CPU.

The formula also shows what Huddle can save you: only the first term. Many small values gain most.

## 3. Network

    servers = 2 x queries a second x bytes read by a query / what one server's link carries

Gathering saves requests, not bytes. A link of 10 Gbit/s carries 1.25 GB a second.

## Three sizes

Each has servers of 4 cores and 10 Gbit/s, and one write for ten queries.

| | a small shop | a large shop | the largest that Huddle is designed for |
|---|---|---|---|
| items | 5 million of 1 KB | 100 million of 2 KB | 2 billion of 2 KB |
| queries a second; keys in each | 2,000; 30 | 20,000; 100 | 300,000; 100 |
| fan-out; moves a query | 1; 0 | 2; 0.07 | 3; 0.17 |
| data, with keys | 5.3 GB | 210 GB | 4,200 GB |
| servers for the data | 0.9 | **35** | **394**, at 32 GB each |
| ms a query; cores | 0.35; 1 | 1.9; 41 | 2.15; 690 |
| servers for the CPU | 0.5 | 21 | 344 |
| servers for the network | 0.1 | 7 | 98 |
| **servers** | **3**, and a spare | **36**, and 2 spares | **396**, and 4 spares |
| with hashing: fan-out; cores | 1; 1 | 12; 61 | 70; 2,800 |
| what gathering gains | nothing: there is one cell | a third of the CPU | three quarters of the CPU |

The last was rehearsed [on 120 machines](0.4-five-minutes.md), with three tenths of its rates and smaller values. The rates held, but the p99 was about 40 ms, not 10.

## Each server

These were measured with values of 2 KB: [in 0.3](0.3-scale.md#large-cells) with 18 GB on each of six machines, and [in 0.4](0.4-scale.md#a-large-cell) with 3 GB a server on one machine.
The figures are 0.3's unless they say otherwise, since those are the larger.

| | give it | why | holding 18 GB |
|---|---|---|---|
| `--capacity` | 1.25 times what it holds | Gathering needs room. **The default is only 4 GiB.** | 23 GB |
| disk | 3 times the capacity, with quick syncs; [more for small items](#disk-space) | A value of 2 KB takes 3 KB under steady overwrites, and a rebuild keeps two tables. | 70 GB |
| memory | 1 GB, plus [1 GiB for bundles](../../docs/concepts.md#when-an-item-moves), plus 170 bytes an item, plus 1.5 times its items that are read often | The process takes 100 to 180 MB, up to 860 MB while a peer is rebuilt, and in 0.5 up to 960 MB while one lags. A full table adds up to 300 MB, and twice that as it opens. The rest is the kernel's cache, and is worked out. | 16 GB is what we ran |
| cores | 4 | Any cell may come to own the hottest key, and rebuilding a peer takes half a core. | 4 |
| time to restart | 1 s for each GB in 0.4, on a fast disk | It checks its table first. Its peers serve meanwhile. On slower disks, with more data than memory, an earlier release took several times as long; that wasn't measured in 0.4. | allow a minute or two |
| time to rebuild | 21 s for each GB | It copies a peer's table, under load. In 0.4, on one machine, it took 13 s for each GB. | 6 minutes |

## Disk space

The capacity counts keys and values, and a table takes more. A cell answers `FULL` before its capacity if two of its disks lack this, or one does while another server is down:

    disk = 2 x table + 3 x its tree, up to 3 GiB + its packs of values, up to 128 MiB + 64 MiB

That is the table, a copy of it, the pages that checkpoints rewrite, and the log. Other files on the disk come on top, such as a `replaced/` table
that you haven't deleted. A disk of under 512 MiB keeps an eighth of itself for the log.

| items | table, over what the capacity counts | disk for a large cell, over its capacity | `FULL` came at |
|---|---|---|---|
| `u:N`, 1 byte | 3.5 | 7, and 3 GiB | 16% |
| 42-byte key, 1 byte, expiry | 4.6 | 9.2, and 3 GiB | 12% |
| 40-byte key, 100 bytes, expiry | 2.8 | 5.6, and 3 GiB | 18% |
| 40-byte key, 2 KB | 1.5, under steady overwrites | 3, and up to 3 GiB | 72% |

The tables were measured in 0.4, and the disks are worked out from them. The last column was measured in 0.5, as a share of a capacity of 128 MiB on disks of
384 MiB. In so small a cell the rewritten pages weigh most. Deleting small items frees a page only once it is nearly empty, so you may have to delete most of them.

## Gateways

Run at least two. Every value passes through one, so its link carries its queries' bytes in and out.

- **Cores.** One thread answered 4,400 to 6,500 queries of 220 KB a second, and eight 17,000 to 34,000 ([0.4](../one-router.md#the-gateways-rate), over loopback).
  Plan for 1,000 such queries a second for each core.
- **Memory.** Allow 1 GB for [its buffers](../../docs/gateway.md#limits), and add the hints and signs below. A flood of 30 MiB `MSET`s took one to 324 MiB.
- **How many.** Up to 64 is best: [more of them keep no copies](../../docs/limits.md#where-it-gains-nothing-or-loses).

Each hint or sign takes 4.2 bytes. While a hint for every moved item fits in `--hint-bytes`, a gateway finds any item at once. Beyond that it finds sets by their signs, and
a key that is in no set costs one or two more visits at first sight. These sizes are worked out for 2 billion items of 2 KB on 400 servers.

| what a gateway keeps | how many | memory |
|---|---|---|
| hints of the strays that it has read | at most 16 million | 64 MiB, the default |
| nine signs for each gathered set that is being read | 15 million, for 1.6 million sets | 60 MiB, within the default |
| signs of bundles, if those fill the default of 1 GiB on each server | about 28 million | 115 MiB more: give `--sign-bytes 256MiB` |
| the same for 7.5 GB on each server | about 200 million | 0.8 GB more: give `--sign-bytes 1.2GB` |
