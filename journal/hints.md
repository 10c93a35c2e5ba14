# Finding items: a fingerprint table, and pilots when it is too small

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `cpu_cost.py`.*

*[Signs](signs.md) have since replaced the lists of what is being read, and most of the pilots.*

## The problem

A router must know where each displaced item is without asking, because asking is the fan-out that
we set out to remove. It may spend 5 bytes an item, so it can't keep keys or even whole hashes. And
it must almost never be wrong: with 1% of hints wrong, two in three queries of 110 keys meet one.

## The table

An entry is 32 bits: a 21-bit fingerprint, a cell, and a bit that says "used lately". Other bits of
the hash pick one of a fixed number of sorted buckets, which hold up to 256 entries on average.

We considered a cuckoo table and didn't build it. Without keys it can only grow by giving up a bit
of each fingerprint at every doubling, or else it takes its whole cap from the start. Here the number
of buckets follows from the cap, and each page of buckets is a vector that grows by itself. False
matches are then in proportion to the fill: one key in 9,500 at 500 million entries.

    cargo run --release -p huddle-router --example measure_hints -- 500000000

| entries in a page | bytes a hint, resident | look-up | feed of 50,000 moves a second |
|---|---|---|---|
| 4,096 | 4.18 | 231 ns | 13.1% of a core |
| **2,048** | **4.20** | **200 ns** | **5.2%** |
| 1,024 | 4.26 | 204 ns | 3.7% |

One run each, on a machine loaded far beyond its cores; set `PAGE_ENTRIES_MAX` and `BUCKET_BITS` to
repeat the others. The feed figure is the table's work alone, without reading sockets. An insertion
moves half a page of cold memory, so our first page size missed the 10% that we allow. Smaller pages
cost small tables more: under the default cap of 64 MiB, 100,000 hints take 9.3, 10.7 and 15.2 bytes
each (`-- 100000 67108864`). So the 5 bytes hold for large tables, not for nearly empty ones.

**A wrong guess.** We grew each page by a sixteenth, counted 4.14 bytes a hint, and thought that was
the answer. The operating system said 5.48. All pages grow at the same pace, so each leaves a hole
that is too small for the next. At 20 million entries, with pages of 4,096
(`-- 20000000 88000000`, changing the step in `Page::insert`):

| a page grows by | counted | resident |
|---|---|---|
| a quarter | 4.13 | 5.19 |
| a sixteenth | 4.14 | 5.48 |
| a sixty-fourth | 4.05 | 4.94 |
| all at once, from a quarter full | 4.26 | 4.67, but 7.49 when the table is half full |
| **four entries** | **4.02** | **4.34** |

## False matches

Overwriting an entry that misled would break the key that it belongs to, and the two would then
correct each other for ever. A router can't tell a false match from an old hint, since the hinted cell
says "ask home" for both. So it leaves the entry, and keeps the whole hash in a small table of
exceptions. When an exception ages out it is written into the table, which settles the old hints.

## Filling and aging

Feeds bring new moves. A snapshot brings older ones: one page at a time, with a pause of three times
as long as the page took, so that busy servers are asked less. A full table drops entries that haven't
been used since the clock hand last passed.

## Starting in an old cluster

At Tallow nearly all of a cell's 15 million items end up displaced, and about 450,000 are being read.
Our first snapshot listed them all. This displaces 3.2 million items on five cells, reads 3% of them,
and restarts 40 gateways whose tables hold about 130,000 hints:

    scripts/moves.py herd --value-bytes 16 --servers 15 --items 4000000 --gateways 41 --rate 500 \
        --movers 64 --read-percent 3 --hint-bytes 600000

| a snapshot lists | hints loaded | fan-out: first second, worst, 30th | a gateway that kept running |
|---|---|---|---|
| all that is displaced (`1f52598`) | 2,035 | 2.15, 2.15, 1.94 | 1.04 |
| **what is being read, first** (`7db1288`) | 93,986 | 1.01, 1.05, 1.00 | 1.00 |

One run each, on an overloaded machine. Queries began once all the gateways answered, and in the
second run one took 11 s to start and load.

**A wrong guess.** We had written that the table would fill with the wrong hints, in a minute or two.
It doesn't fill at all. The list runs in the order of the table's pages, so it overflows the first
page, and the snapshot stops. The gateway then pays a pilot for each set that it hasn't seen.

**What we built.** Each replica keeps the hashes of the displaced items that it has served, each
with a heat (`cell/src/hints.rs`). Two reads list an item, so strays stay out. It drops off the list
within eight minutes of its last read, and at once when it moves. A router asks for that list first.
It then asks for everything, as before: in a young cluster that fits, and spares it pilots; in an old
one it overflows at once, and is dropped.

- *A table too small for what is read* asks each cell for an even sample. A few hints of a set are
  nearly as good as all, since its other keys are tried where those are. For the same reason, fan-out
  is back long before a snapshot ends.
- *A new leader* has its own list, since all three replicas serve reads. With reads from leaders
  only, or after a restart of the whole cell, it starts with none.
- *So a router that has overflowed keeps asking*, each cell for one page in 10 s, and counts those
  hints as used. That also keeps the feed from pushing out the hints of sets that live long. At Tallow
  a round would take nine minutes. Only scenario tests show this part.

**Rejected on paper.** The ledger's Bloom filter knows what is warm, but can't list it, so each router
would cost a scan of 15 million keys. Feeding the list from followers' evidence would fill it three
times as fast, but late evidence would list an item that has left, and a new leader would know nothing.

**What it costs a read.** We guessed a few nanoseconds an item, and were wrong twice.

| a replica notes | the servers' CPU | how we know |
|---|---|---|
| every read (`e779ea1`) | 6.1% | `perf` during a herd's first reads, with 450,000 items listed |
| up to 40,000 items a second (`7db1288`) | 4 to 6% | `scripts/cpu_cost.py` against `5ac8800`; few servers reach that rate |
| **also, nothing if one item is fully hot** (`7aa1857`) | 0.35% | `perf` during `scripts/cpu_cost.py --servers 18 --rate 400 --clients 4`; a small list |

**At Tallow's size for a cell.** Two herds of 40 gateways, both on an overloaded machine, with the
options above but for these. The first read each set only 20 times beforehand, and noted every read.

| | hints from a cell | received | busiest server | fan-out |
|---|---|---|---|---|
| `--read-percent 70 --hint-bytes 11000000 --movers 128` | 384,000 | 3.9 MB | 7% of a core more, for 8 s | 1.02 to 1.12, beside 1.03 |
| `--servers 6 --items 1800000`, all read, default table | 450,000, from both lists | 8.4 MB | up to 46%, for 10 s | 1.11, and 1.00 from the sixth second |

Another client's longest wait was 1.2 s in the first, as 40 processes started, and 156 ms in the
second. It was about 25 ms before either. Where all fits, a snapshot now sends what is read twice.

`measure_hints -- 60000000` takes 12 s to put Tallow's hints into a table, in the order of a snapshot.
[The log of large clusters](runs/0.3-scale.md) adds these up. A hash takes 9.5 bytes on the wire; we didn't pack it.

**Best-sellers used up the guesses.** With hints for three best-sellers and none for the set, a query
spent all its guesses on them, and sent the set's keys to their homes. We saw it while reading the code
for this. Pilots now have three guesses of their own.

## Pilots

While the table is cold, or once it has overflowed, no hint doesn't mean "at home". A query with six
or more such keys tries them where its hinted keys are. If it has none, it first asks one home.

    scripts/routing.py --rate 2000 --rows hints,cold,moving

`steady` at a tenth of its scale, gathered on 120 real servers. One run:

| | fan-out |
|---|---|
| room for all the hints | 1.000 |
| for a quarter | 1.228 |
| for none | 2.057 |
| routers just started: first second, then every later one | 1.119, then 1.000 |
| 40 routers, with whole sets ordered to move at 0.2 items a query | 1.000 |

Pilots cost no fan-out where nothing has gathered, since those homes would be asked anyway. They do
cost up to three more round trips, and a router with an overflowed table keeps paying that on traffic
where they never help. It doesn't yet learn to stop.
