# Finding items: a fingerprint table, and pilots when it is too small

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
been used since the clock hand last passed, and takes no more snapshots: its room goes to what is
being read or has just moved.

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
