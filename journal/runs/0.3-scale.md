# Large clusters and separate machines, in 0.2 and 0.3

**This is a log of 2027-01-04.** Its figures, defaults and limits are 0.3's, or 0.2's where it says so, but for the
arithmetic about relays. To size a cluster, use [sizing](../../docs/sizing.md).

What a cluster needs, worked out for *Tallow*, the shop that Huddle is designed for: 2 billion items
of 2 KB on 400 servers, with 400 gateways, and 300,000 queries, 30,000 writes and 50,000 moves a
second. **Nobody has run that.** We ran its rates for each server [all at once on 48 machines](#tallows-rates-all-at-once),
ran its other dimensions apart, and multiplied.

Each figure is from one run, on virtual machines, unless it says otherwise. Their network is a tunnel
in user space, which costs CPU for every byte, and their processors differ by up to 2x. No run on
this page saw a wrong answer.

A *cell* is three servers that hold the same items, and one of them is its *leader*. A *router* is the part of a gateway, or of
the client library, that chooses servers. It keeps *hints* of where *displaced* items are, those that have left the cell that their hash
names, and each cell's *feed* keeps those fresh. With more than 16 routers, up to 16 followers act as *relays*, and merge the feeds. [The architecture](../../ARCHITECTURE.md) defines the other words.

## Where it falls short

- **The run on 400 machines was not made for this release.** We twice asked for the machines, and didn't get them.
- **One very hot key that is also written is limited by its cell's three servers,** once there are hundreds of routers. [That is the next limit.](#the-next-limit)
- **A network that is offered more than it can carry** stays [mostly useful](../overload.md), and the excess reads are refused. Still, leave it slack.
- **A value of 2 KB takes 3 KB** of disk under steady overwrites, and each overwrite then writes 15 KB: see [packs](../packs.md).
- **The largest cell that we ran has 9 million items**, not 15. Its p99 was 5.7 to 9.8 ms, against an aim of 5.
- **On 48 separate one-core machines `tallow` gained 1.6x over hashing, and `bazaar` 1.1x.** The aims were 1.8x and 1.3x.
  At full load their p99 was **worse** than hashing's, 1.3 and 1.9 times. Their network makes bytes dear. That was measured before
  the changes for [best-sellers](../best-sellers.md) and [loud sets](../loud-sets.md), and not since.
- **On `flash` the busiest of those servers used 1.4 times the mean CPU,** against an aim of 1.3.
- **Reloading hints was measured a cell at a time.** Tallow's 20 to 30 s for 133 cells is extrapolated.
- **With 400 routers, the busiest idle server takes 0.7 to 0.9% of a core,** against an aim of 0.5%. The mean is 0.3%.

## Tallow, worked out

A server holds 15 million items. It holds the sets of 750 queries a second, answers about 3,300 requests with the
best-sellers' included, and its cell takes 225 writes and
375 moves a second each way.

| each server | | how we know |
|---|---|---|
| capacity | 31 GB held; set 39 GB, to leave room to gather | arithmetic |
| disk | 45 GB, or 57 GB when full. **Give it 120 GB**: a snapshot lies beside the table that it replaces | 3,013 bytes an item, measured at a million |
| own memory | 100 to 180 MB; up to 860 MB while a peer is away or being rebuilt, which it doesn't give back | measured at 9 million items |
| cache | 1.3 GB for the 450,000 items in sets, 2.5 GB for the tree, 0.1 GB of page tables. **Give it 16 GB** | extrapolated; we ran with 16 GB beside 23 GB on disk |
| CPU | about half a core, more than that for the network on our machines, and a whole one while it rebuilds a peer. **Give it 4 cores**; `--threads` spreads reads over them | measured at 9 million items |
| network | 170 MB/s out; 260 MB/s with a peer down; 3.6 MB/s of feeds from a relay | arithmetic |
| connections | 400 for reads, and up to 700 more at a leader | 409 measured when idle; the rest is arithmetic |
| a restart | 2 minutes | 41 s measured in 0.2, times 2.7 |
| a rebuild | about 11 minutes at full load | 348 and 406 s measured, times 1.7 |

| each gateway thread | | how we know |
|---|---|---|
| CPU | 0.1 of a core to route 750 queries a second, and 0.09 for the feed; the Redis protocol is extra | measured in parts |
| network | 170 MB/s in and as much out; 0.5 MB/s of feeds | arithmetic |
| hints | 250 MB for the 60 million items in sets. **Set `--hint-bytes`**: the default holds a quarter of them | 4.2 bytes a hint, measured |
| connections | 533 | arithmetic |

### The next limit

It is **the cell of the hottest key.** Copies spare a cell the reads of a best-seller only while each router reads it several times
between two writes. With 400 routers on `tallow` that is 2.7 times, so its cell must answer every read: about 60,000 a second at
Tallow, where the mean cell answers 10,000 requests. [Measured on one key](../best-sellers.md#what-is-left-one-hot-key), a cell of
two-core servers passes a p99 of 20 ms below 37,000 reads a second, and one of four-core servers answers 140,000 at 12 ms. Any cell may
own that key, which is why **every server needs 4 cores.** Fewer and busier routers help too: with 48, copies work, and fan-out is 2.2 instead of 4.2.

Since 0.4, above 64 routers, [mirrors](../mirrors.md) share such a key's reads. On 48 one-core servers, a key that is read 1,000 times for
each write was served 45,000 times a second within 20 ms, where its cell alone served 10,000. They haven't been shown to raise the peak of `tallow`,
so the advice on cores stands.

After it come the hints. Within days nearly every item is displaced, and
a gateway holds hints only for those being read. Any other item costs a visit to its home first.

**Restarting every gateway.** Each loads the hints of the items being read. This is worked out from
[runs](../hints.md#starting-in-an-old-cluster) of 40 gateways and 2 or 5 cells.

| | measured | at 133 cells and 400 gateways |
|---|---|---|
| a gateway receives | 9.5 bytes a hint: 4.3 MB for a cell | 570 MB |
| its CPU | 0.2 µs a hint, both live and in a table of 60 million | 12 to 20 s, in 6,600 pages |
| it has them all after | | 20 to 30 s, or longer if servers are slow to answer |
| its fan-out is usual after | the first second of queries, with 96,000 hints to load | about 3 s: a tenth of each set's hints is enough |
| a leader sends | 160 MB to 40 gateways | 1.7 GB: 70 MB/s |
| its CPU | about 0.55 s for that | 6.5 s: a quarter of a core |
| afterwards, for ever | | 1.1 MB/s to each gateway, and 3.4 MB/s from each leader |

A server's list takes about 10 MB at Tallow, and never more than 21.

## Tallow's rates, all at once

**This is the rehearsal on 48 machines, with 12% of Tallow's rates, and values of 512 bytes.** It is one run, of `224c335`. The servers
had 3 cores each, and held 10 million items. 13 client machines of 6 cores ran 403 routers; we left out three more, which a bare socket
had shown to be about half as fast. The options are the defaults, but for the budget.

    scripts/machines.py server --hosts 'db{}' --id I --servers 48 --dir data -- --move-budget 6000000
    scripts/machines.py init --hosts 'db{}'         # and start two gateways, which only order moves and give totals
    shop="builtin:tallow,scale=5,hours=3 --draw-part --direct --value-bytes 512"
    scripts/machines.py client --gateway HOST --part J/13 -- $shop --clients 2 --load-only
    scripts/machines.py client --gateway HOST --part J/13 --at T -- $shop --clients 31 --load none --read-back \
        --rate 2770 --ramp 90 --warmup 90 --seconds 300 --force-moves 270 --scattered > client-J.json
    scripts/machines.py record --at T --seconds 390 --step 5 > server-I.json
    scripts/machines.py merge --step 15 --warmup 90 client-*.json server-*.json

The rate was held for five minutes, in which the average set was replaced twice. Halfway through, four machines of four
cells were destroyed for good, one of them the busiest of all and one a host of the coordinator. [Every step](machines-48.txt) is kept.

| over the five minutes | aim for 48 servers | reached |
|---|---|---|
| queries and writes a second | 36,000 and 3,600 | 36,010 and 3,603 |
| items moved a second; 3,500 were ordered, and scattered | 6,000 | **5,727** |
| wrong answers; failed reads | 0; 0 | 0; 0. Every item that was written was read back |
| writes of unknown outcome | | 58, when the machines were lost |
| p50 and p99 of all reads | p99 20 ms | 2.2 and 13.5 ms |
| p99 in each 15 s | | 8 to 17 ms, but **221** when the machines were lost, and 23 once |
| the longest read; p99 of writes | | 630 ms; 24 ms |
| fan-out; moves a query | | 3.6, against 15.8 hashed; 0.16 |
| cores that a server's process used: mean; most | | 0.33; 0.44 |
| CPU of the machines, seen from outside: median; most | | 63%; 82%. After the loss 64%; 93% |
| memory of the machines, seen from outside; a server's own | | 12 to 13% of 12 GiB; at most 146 MB |

A client can judge the age only of items that it writes, which is a thirteenth of them. It checks the contents of all.

**Hash placement** ran on the same machines just before, with the rate rising to 32,000 in 40 s (`--rate 2460 --ramp 40`).
[Its p99](machines-48-hashed.txt) was within 20 ms up to about 7,200 queries a second, 27 to 61 ms up to 26,000, and 221 at 31,000. So at 20 ms
Huddle held five times its rate. But those steps are of 2 s, and hashing's p99 rose slowly: **at 50 ms the gain shown is only 1.4 times.** We did not search for Huddle's peak.

**The network** can't carry values of 2 KB at this rate, even with no store. With 1 KB, an earlier rehearsal of 0.3 on other machines [collapsed](../full-network.md).

    scripts/bare_network.py client --hosts 'db{}' --servers 48 --at T --value-bytes 2048,1024,512,256 --seconds 3 --in-flight 2

| a bare socket, with one request for each query | 2 KB | 1 KB | 512 bytes | 256 bytes |
|---|---|---|---|---|
| replies a second, of the 36,000 needed | 29,700 | 62,400 | 84,400 | 105,200 |

For 400 servers, multiply the scale, the client machines and the rates by about eight, and keep 400 routers. Expect it to be
harder: a new set lies on 70 cells and not 16, and the hottest key's cell gets eight times the reads.

## Background work

The script *idle* made these, with `--servers 30 120 400 1000 --gateways 1 40 400`. It has [since been removed](../README.md#what-was-removed).

One machine with 32 cores, at `b901397`. CPU is in percent of a core. On a machine with 8 cores, `389b7e7`
took about half as much; we didn't run both on one machine.

| servers | routers | ready in | CPU: mean, most | memory: most | messages sent a second | connections: mean, most | coordinator: CPU, memory, connections |
|---|---|---|---|---|---|---|---|
| 30 | 1 | 0.6 s | 0.15, 0.26 | 2.1 MB | 16 | 9, 10 | 0.6, 2 MB, 60 |
| 120 | 1 | 0.7 s | 0.15, 0.28 | 2.1 MB | 16 | 9, 10 | 1.0, 3 MB, 240 |
| 400 | 1 | 1.3 s | 0.15, 0.26 | 2.2 MB | 16 | 9, 10 | 2.3, 5 MB, 800 |
| 1,000 | 1 | 4.2 s | 0.15, 0.26 | 2.6 MB | 16 | 10, 12 | 5.9, 12 MB, 2,000 |
| 400 | 40 | 2.0 s | 0.17, 0.31 | 2.5 MB | 16 | 22, 49 | 2.7, 6 MB, 878 |
| 120 | 400 | 1.5 s | 0.34, 0.89 | 3.2 MB | 17 | 135, 409 | 2.4, 6 MB, 1,038 |
| 400 | 400 | 3.9 s | 0.27, 0.71 | 3.8 MB | 16 | 140, 411 | 4.7, 11 MB, 1,598 |
| 1,000 | 400 | 16 s | 0.27, 0.71 | 4.9 MB | 16 | 145, 411 | 8.9, 18 MB, 2,398 |

A server's work doesn't grow with the cluster. A leader's grows with the routers: each costs it a
connection, and a notice every 3 s that the message column leaves out. The coordinator's grows with both.

## A thousand servers under load

    scripts/thousand.py --value-bytes 2048

`tallow`, with 2 million items of 2 KB, 40 gateways and 1,500 queries a second, for 12 minutes. The budget
is one move for six queries, and copies are off. Every minute 10 servers are killed and restarted. One
machine with 32 cores ran it all, and other work took up to a third of them. Figures are of the second half.

| commit | fan-out | the simulator's | moves a query | p50, p99 | failed reads, writes; wrong answers |
|---|---|---|---|---|---|
| `1f52598` | 3.27 | 3.27 | 0.110 | 1.1, 48 ms | 0, 0; 0 |
| `0b89cd0` | 3.29 | 3.28 | 0.111 | 1.0, 48 ms | 0, 0; 0 |

The aim was within 15% of the simulator. Hashing touches 90 servers here. The sets are still gathering
when the second half begins, and fan-out ends at about 2.4. We didn't look into the p99.
[Three earlier runs](../scale.md#mistakes-in-measuring) failed, on a machine that other work had filled.

After each run, `huddle audit` ([since retired](../audit.md#one-audit)) checked the cluster for a minute while the killing went on. Durability,
latest values, complete answers, capacity and the budget all held. It couldn't check single ownership or the
count of fan-out from outside. [The independent audit](../independent-audit.md) checks those too, on
1,000 servers of its own, under a lighter load.

With all three of the coordinator's hosts dead for five minutes, 45,000 queries and 4,485 writes
all succeeded. It was back 0.9 s after they were.

## Finding items

    scripts/routing.py --rate 2000 --scale 0.5 --value-bytes 256 --rows hints,cold,moving --seconds 15
    cargo run --release -p huddle-router --example measure_hints -- 500000000
    scripts/moves.py herd --value-bytes 16 --servers 12 --items 4000000 --gateways 41 --rate 500
    scripts/moves.py herd --value-bytes 16 --servers 15 --items 4000000 --gateways 41 --rate 500 \
        --movers 64 --read-percent 3 --hint-bytes 600000

| | measured | aim |
|---|---|---|
| fan-out added at 0.19 moves a query, with 40 routers that see a set 2 or 3 times | 0.001 | 0.05 |
| bytes a hint, at 500 million | 4.2 | 5 |
| `steady` with room for all the hints, a quarter, none | 1.00, 1.16, 2.17 | 4 with none |
| a router's CPU for a feed of 140,000 moves a second, from 133 cells ([below](#moves)) | 5.0 to 5.1%, with a small table: 1.8% for 50,000 | 10% |
| what a table of 500 million hints adds, for 50,000 | 7.8% on a busy machine; 5.2% [earlier](../hints.md) | |
| 40 gateways restarted at once, with 3 million items displaced and room for all (an earlier snapshot): fan-out in the first seconds | 4.2, 3.2, 2.1, 1.0 | usual in 30 s |
| meanwhile: the busiest of 12 servers; another client's longest wait | 58% of a core for 5 s; 26 ms | no overload |
| the same with 3% of them read, and room for only those, at `9d25702`: first second, worst | 1.01, 1.03; it was 1.9 or more after 30 s | usual in 30 s |
| meanwhile: the busiest of 15 servers; another client's longest wait | 34% of a core for 1 s; 6 ms | no overload |

## Moves

    TMPDIR=/dev/shm scripts/moves.py rate --value-bytes 16 --servers 30     # or 399; or 999 --movers 1024
    scripts/moves.py rate --servers 6 --items 100000 --movers 32 --inbound-rate 1000000000

Sets of 100 items are ordered from cell to cell for 70 s. The aim was 50,000 items a second. The first three
rows are three runs each of `b901397`, on one machine with 32 cores, and none of the reads beside them failed.
The last is one run of an earlier commit, on 8 cores.

| servers | values | items a second | CPU an item, all servers | a coordinator's busiest host |
|---|---|---|---|---|
| 30 | 16 bytes, in memory | 107,000; 116,000; 111,600 | 103 to 111 µs | mostly its cell's work |
| 399 | 16 bytes, in memory | 134,500; 141,000; 140,500 | 199 to 213 µs | 18% of a core, with its cell's work |
| 999 | 16 bytes, in memory | 133,900; 144,100; 149,300 | 199 to 226 µs | 11 to 12%, with its cell's work |
| 6 | 2 KB, on disk | 7,100 each way in each cell; Tallow needs 375 | 145 µs | mostly its cell's work |

On 8 cores, earlier commits moved 45,000 a second at 399 servers. At 999 that machine was overloaded:
17,400 a second, and 673 of 7,000 reads failed.

These are whole sets, in 0.2. [Cheap moves](../cheap-moves.md) has 0.3's figures, for items that move one by one.

**A storm,** in 0.2; 0.3 has [1.1 to 1.4 times](../cheap-moves.md). 15 cells aim every item at one, whose servers each answer 750 queries a second. Values are
2 KB, on disk, and the inbound rate is 16 MiB/s. One quiet machine, at `9d25702`, alternating:

    taskset -c 0-19 scripts/moves.py storm --servers 48 --items 150000 --rate 2250 \
        --target-cores 26-29 --reader-cores 30-31      # and with --by ledgers

| made by | most of the rate, over 2 s | each run's read p99: before, while filling, when full | while filling |
|---|---|---|---|
| 256 operators | 102% | 0.8, 3.4, 1.8; 0.5, 2.8, 1.0; 0.8, 3.9, 2.1 ms | **4.3x, 5.4x, 5.1x** |
| ledgers | 101% | 0.7, 1.3, 1.2; 2.2, 2.3, 1.9; 0.9, 2.1, 1.4 ms | 1.8x, 1.1x, **2.3x** |

At 1.5 MB/s, which is twice Tallow's rate, [an earlier build](../storms.md) had 0.8x to 1.3x. No read failed.

The capacity always held. The rate may be passed by a tenth of a second's worth and one move, which is
5% of that window or more. A cell is sent values uninvited at no more than that rate, and invites others
at no more than that rate. On one-core machines an earlier version had 3.6 to 5 times its usual p99,
and that wasn't run again.

## Large cells

Two cells of 9 million items of 2 KB, on six machines with 4 cores and 16 GB, at `bb91918`. That is 60% of
Tallow's, and about all that their 25 GB of free disk held. Six more machines were the clients.
`scripts/machines.py --help` shows how each part is started.

    scripts/machines.py server --hosts 'db{}' --id I --servers 6 --dir data -- --move-budget 2000000 --capacity 21600000000
    huddle workload tallow --scale 9 --hours 1     # large.trace is its first line, and the next 440,000 for each run
    # On each client. --force-moves is on one only; about half of its sets are at their target already.
    scripts/machines.py client --part J/6 -- large.trace --direct --clients 8 --load-only
    scripts/machines.py client --part J/6 --at T -- large.trace --direct --clients 4 --load none \
        --rate 750 --warmup 16 --seconds 60 --force-moves 1000

Each server had 750 queries a second, and each cell 225 writes. The runs are in the order of time. The machines
slowed after the second, and those after the rebuild repeat earlier queries.

| run | moves a second, both ways | p50, p99 of the median client, ms | p99 of the best and the worst client |
|---|---|---|---|
| 1 | 950 | 2.4, 5.7 | 5.2, 31 |
| 2 | 880 | 2.4, 5.9 | 5.4, 9.8 |
| 3 | 910 | 2.6, 7.1 | 6.3, **1,336** |
| **440 s, in which a follower of each cell is rebuilt** | 740 | 3.5, 12.6 | 12.0, 18.6 |
| with `--copies 0`, as in 0.2 | 750 | 2.8, **9.8** | 9.4, 11.3 |
| a tenth of the rate, no forced moves, 25 s | 3 | 3.5, 6.0 | 5.6, 8.2 |
| the full rate, no forced moves, 30 s | 17 | 2.9, 8.6 | 8.4, 10.2 |
| 4 | 760 | 2.8, 7.2 | 6.6, 8.6 |

0.2 had 10.2 to 13.9 ms, with 5.5 million items. The aim of 5 ms was missed even at a tenth of the rate, so
most of the time is probably the network's, for 220 KB. In run 3 one client machine stalled again and again, and one of its
writes had an unknown outcome. The p99 of writes then rose from 12 to 320 ms, probably because they waited for its copies.
Nothing else failed.

| | 9 million items | 0.2, at 5 to 5.5 million |
|---|---|---|
| loading both cells | 3 minutes | |
| disk for an item | 2,260 bytes fresh; 2,650 after 20 minutes and still growing, toward [3,013](../packs.md) | 4,200 |
| a server's CPU | 0.42 to 0.49 of a core; 0.76 to 1.03 while a peer was rebuilt | 0.35 to 0.8 |
| a server's own memory | 105 to 175 MB; 680 to 860 MB during a rebuild, and nearly as much after it | 50 to 75 MB; up to 1.1 GB |
| a rebuild from an empty disk, under load | 348 and 406 s | 262 and 319 s |
| reads meanwhile | p99 12.6 ms, against an aim of 50; the longest 0.7 s | p99 1.2 s |
| the giver's folder meanwhile | grew by 3.2 to 3.6 MB/s; it was growing by 2.9 to 3.5 before | 10 MB/s, until its disk was full |

For the rebuild, kill a follower, delete its folder, start it again, and run `scripts/machines.py ready` beside it.
Every write that was acknowledged was read back (`--read-back`). The run also showed that
[the log's folder grew without limit](../bugs.md#the-logs-folder-grew-without-limit), which is fixed, and is in the figures above.

These were measured only in 0.2, at `c54174a`, with 5.5 million items:

| | measured |
|---|---|
| all six caches emptied, at the full rate | 8% of 70 s of queries failed, all in the first 13 s, and no write. The median was under 50 ms after 19 s. [Before](../cold-caches.md), 93% failed |
| a follower restarts with a cold cache, under load | 41 s, of which 37 to check the table; no failure. With no load, whole cells took 36 to 83 s |
| a follower is down for 4 minutes | no failure; p99 about 20 to 75 ms, with the leader's thread full |
| a follower is wiped during a bulk load of 100 MB/s | rebuilt in 40 s at the first try, at 1 million items; the load fell to about a tenth meanwhile |

## Separate machines

With `scripts/machines.py` and values of 2 KB. A p99 is the median client's.

**48 one-core servers** and 16 client machines of 4 cores, at `c0df939` with the change of `02dc7d3`. The options are the
defaults but for an ample budget. 128 clients run a closed loop, on 2 million items. `scripts/machines.py --help` has every step.

    scripts/machines.py server --hosts 'db{}' --id I --servers 48 --dir data -- --move-budget 2000000
    scripts/machines.py client --part J/16 --at T -- builtin:bazaar,hours=1 --direct --load none \
        --clients 8 --warmup 20 --seconds 20

The systems alternated. Huddle had a new cluster for each run, and saw no query twice. Hashing and Redis, which learn
nothing, kept their data, and were measured for 12 s after 4 or 10. Nothing failed.

| | queries a second | Huddle's over this | p99 of reads; of writes, ms | fan-out | moves a query | price |
|---|---|---|---|---|---|---|
| `bazaar` | 7,860; 7,870; 7,740 | | **77 to 89; 128 to 153** | 7.4 to 7.6 | 0.26 | 7 to 8 |
| hashed | 7,360; 7,050; 7,070 | **1.07; 1.12; 1.10** | 44 to 45; 53 | 15.8 | | |
| hashed, without `02dc7d3` | 7,680; 7,350; 7,370 | 1.02; 1.07; 1.05 | 42 to 44; 53 | 15.8 | | |
| Redis, hashed | 5,280; 5,030; 4,980 | 1.49; 1.56; 1.55 | 47 to 54; 30 | 36 | | |
| `tallow` | 11,670; 11,760; 12,300 | | **54 to 57; 92 to 97** | 2.9 | 0.07 | 10 to 11 |
| hashed | 7,310; 7,400; 7,420 | **1.60; 1.59; 1.66** | 40 to 44; 47 | 15.8 | | |
| Redis, hashed | 4,600; 4,640; 4,510 | 2.53; 2.54; 2.73 | 49 to 60; 31 | 40 | | |
| `tallow`, without `02dc7d3` | 7,290 | | 84; 145 | 2.2 | 0.05 | 12 |
| `flash` | 13,340 | | **85** | 1.3 | 0.01 | 5 |
| hashed | 8,280 | 1.61 | 42 | 15.6 | | |

That change makes balance see what the network costs. It seems to cost hashing 4%, which flatters the ratios in bold by
as much. Huddle's median is lower than hashing's: 9 to 10 ms against 16 on `bazaar`, and 6 against 15 on `tallow`. 0.2 had 0.61x
on traffic like `bazaar`, and about 1x on `tallow`. [The journal](../separate-machines.md) says what limits the gain.

| the busiest over the mean CPU (aim: 1.3) | `bazaar` | `tallow` | `flash` | `tallow`, without `02dc7d3` |
|---|---|---|---|---|
| servers' processes | 1.16; 1.14; 1.18 | 1.27; 1.20; 1.21 | **1.41** | 1.86 |
| their whole machines | 1.22; 1.19; 1.22 | **1.48; 1.35;** 1.30 | **1.37** | 2.3 |

A server's process used about 0.14 of its core, and its machine 0.65. Seen from outside the machines, in two samples, the
median one was 76 and 78% busy, and the busiest 85 and 89%.

In 0.2, at `389b7e7`, `steady` gained 1.4x on 48 such servers, with half as many client machines. At 3,000 queries a second
its median was *slower* when gathered, 2.6 ms against 1.6: one server then sends all 220 KB, where 16 had shared the work.

**400 one-core servers** and 40 client machines, in 0.2, at `08fb2ce`, with copies off. Both clusters ran on the same machines.
`tallow --scale 0.5` has a million items. The budget was one move for six queries at 3,000 a second.

    scripts/machines.py server --hosts 'db{}' --id I --servers 400 --dir data -- --move-budget 30000 --capacity 19500000
    scripts/machines.py init --hosts 'db{}'
    scripts/machines.py client --part I/40 -- builtin:tallow,scale=0.5 --direct --clients 2 --copies 0 --load none --rate 75

| | adaptive | hash |
|---|---|---|
| 3,000 queries a second: fan-out; p50, p99 | 4.6 from 120 to 150 s, still gathering; 5.1, 11.5 ms | 71.5; 5.3, 11.4 ms |
| 80 clients, closed loop: queries a second; p99 | 14,600; 14 ms | 8,900; 28 ms |
| 240 clients, ten times the budget, two runs | 21,200 and 20,400; 50 ms | 8,600 and 8,800; 62 ms |

Then every set changed at once (`seed=2`), and each cluster took 1,500 queries a second for 200 s.
A p99 in the first four rows is the median among the clients' single seconds.

| | adaptive: fan-out; p99 | hash: fan-out; p99 |
|---|---|---|
| the first 10 s | 35.8; 15 ms | 69.8; 11 ms |
| 100 s later | 2.3; 12 ms | 69.8; 10 ms |
| 20 machines cut off for 25 s, each from another cell, one a host of the coordinator | 2.6; 84 ms, then 34 | 71.2; 12 ms |
| 4 machines lost for good | 2.3; 12 ms | 69.2; 13 ms |
| the whole run: p99; longest read | 36 ms; 1.5 s | 72 ms; 2.1 s |
| failed reads; writes of unknown outcome | 0; 36 | 0; 3 |
| moves a second | 293 | 0 |

Every write that was acknowledged was read back. Seen from outside the machines, with their tunnels
and caches, the median one used 11 to 19% of its CPU and 11% of its 4 GiB. That median includes 108
clients and other machines. The busiest, which began as both coordinators' leader, used 75%.
