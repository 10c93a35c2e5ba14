# Packs

*[Since removed](README.md#what-was-removed), and last in `49d9341`: the feature `index-alone`, `read_path.py`.*

**Chosen:** a value of over 512 bytes lies outside the leaves of LMDB's tree, in a *pack* of 64 KiB with
others. Its leaf holds a locator. Each replica repacks the values that it sees read together, and keeps
an index in memory of the values read lately. `crates/store/src/table/mod.rs` is the way into the code.

## The problem

Gathering put a set on one server, but that server still treated it as 110 unrelated keys.

- About 40% of its CPU went on searching the tree.
- With too small a cache, each value was a disk read of its own, so gathering saved none.
- A value of 2 KB took a page of 4 KB, [wherever we put it in the tree](storage-engines.md).
- To prove a key absent, a read checked both its neighbours' whole values: see [the bug](bugs.md).

In 0.2 we had built packs of unrelated values, found that they needed *more* cache, and given up. They pay
only if what shares a pack is read together. Bandana (Eisenman and others, 2019) does that offline.

## The design

- **A pack is an ordinary LMDB value, and never changes.** So it commits with everything else, and recovery
  is LMDB's. Each value in it has its own key and checksum, which every read checks.
- **An overwrite, a delete or a departure leaves a hole.** When holes pass 30% of the data, the emptiest pack
  is written again. Nothing about holes is stored: opening a table counts them.
- **A locator has the value's checksum, its length and its first 32 bytes.** So the digest doesn't depend on
  the layout, and an overwrite, a handover or a miss touches no pack. Snapshots carry plain pairs.
- **Repacking is rent-or-buy** (`grouping.rs`). A set is recognised by the lowest hashes of its scattered
  values, and is packed on its 17th read from memory, or its 3rd from the disk. One that has just arrived is
  still among the recent changes, so it is packed for nothing, when it is first written.
- **Only the scattered values move,** not the whole read. A query reads three quarters of its set, so moving
  all that it read would keep tearing good packs apart.
- **The index describes one commit.** The writer carries it over to the next. An earlier plan tagged each entry
  with a commit, so that old views could use it too. They are old for a millisecond, so that bought nothing.

## The options

*Index alone* is the same program with `--features huddle-store/index-alone`: each large value keeps a page of
its own, and nothing is repacked or cleaned. Runs alternated on a quiet machine with 32 cores. 0.2 also has
the older moves and policy, so on `tallow` only the other two can be compared for their layout.

    cargo build --release -p huddle -p huddle-store --features huddle-store/index-alone

**All in memory,** 48 servers, at `5475451`. The three figures are the three runs.

| workload | layout | queries a second | servers' CPU a query, µs | p99 of writes, ms |
|---|---|---|---|---|
| `steady` | 0.2 | 41,290; 42,128; 42,248 | 324; 317; 315 | |
| | index alone | 44,934; 45,223; 46,193 | 294; 292; 288 | |
| | **packs** | 48,521; 48,940; 49,139 | 249; 251; 250 | |
| | packs, and mimalloc | 49,657; 49,139; 48,789 | 240; 248; 249 | |
| `tallow` at a fixed rate | 0.2 | 8,000 | 646; 670; 685 | 41.3; 4.2; 4.6 |
| | index alone | 8,000 | 532; 553; 587 | 4.3; 4.7; 5.0 |
| | **packs** | 8,000 | 506; 527; 509 | 4.5; 4.9; 4.7 |
| `bazaar`, still learning | index alone | 10,234; 13,022; 3,737 | 1,261; 1,020; - | 17.2; 15.9; 5,000 |
| | **packs** | 9,610; 12,482; 14,215 | 1,190; 1,068; 880 | 20.7; 12.3; 13.7 |
| | packs, and mimalloc | 12,166; 12,906; 15,395 | 1,082; 1,022; 851 | 13.3; 13.4; 12.1 |

    scripts/read_path.py old=OLD alone=ALONE packs=huddle --seconds 3 --learn 9 --scale 0.4
    scripts/read_path.py ... --workload tallow --rate 8000 --seconds 4 --learn 8 --scale 0.3
    scripts/read_path.py ... --workload bazaar --seconds 3 --learn 6 --scale 0.15

In the last `bazaar` run of the index alone, 307 writes timed out, just after the script had woken the frozen
cluster. We lost its logs, and 24 more such wakings showed nothing. A bug in how replicas
[exclude each other](exclusion.md) after a long pause was found that day, and may have been the cause.

**With a cache of an eighth of the data,** 12 servers, at `af00092`. The script evicts pages in file order, so
it keeps no hot ones. *Cache* is what was really cached, over that limit.

| workload | layout | queries a second | disk reads a query | p99, ms | cache |
|---|---|---|---|---|---|
| `steady` | 0.2, hashed | 1,045; 1,000; 1,032 | 115; 114; 117 | 57 to 68 | 1.0 |
| | index alone | 839; 993; 825 | 105; 89; 95 | 273 to 301 | 1.05 |
| | packs, **not valid** | 8,868; 14,817; 19,526 | 5.6; 2.2; 1.7 | 10 to 51 | 2.5 to 5.7 |
| `tallow` | index alone | 9,519; 6,695; 7,133 | 9.7; 15.3; 13.8 | 16 to 46 | 1.7 to 2.0 |
| | **packs** | 13,094; 16,900; 15,527 | 3.5; 2.5; 2.4 | 10 to 20 | 1.4 to 1.6 |
| `bazaar` | index alone | 7,542; 8,539; 9,470 | 11.7; 10.6; 9.1 | 22 to 27 | 1.0 |
| | **packs** | 11,527; 10,116; 11,844 | 6.6; 7.1; 6.0 | 19 to 28 | 1.0 |

    scripts/read_path.py hash=OLD,--placement=hash alone=ALONE packs=huddle --servers 12 --cache-share 0.125 \
        --seconds 3 --learn 25 --scale 0.5     # tallow: --learn 14 --scale 0.12; bazaar: --learn 6 --scale 0.05

On `steady`, eviction fell behind the packs, which so had a third of their data cached, or more. It fell behind on
`tallow` too, but less for the packs than for their rival. The index alone is *worse* than 0.2 when nearly
every value misses: it pays for checks and hand-overs, and saves no read.

So the aim on `steady`, 3 times 0.2's hashing and 10 disk reads a query, is **not yet shown**. The script now
evicts from separate processes. Its limit has held for packs on `steady` only on a busy machine, whose count of disk reads includes other
programs' (`--servers 3 --clients 8`). With the cache at its limit, successive runs there made 72, 25, 17, 9.7 and
5.6 reads a query as the packs were learned. Another series, starved to under 600 queries a second, had come
to only 25 when it ended. A set needs about ten reads at each replica.

**At 399 servers,** `steady` in memory ran at 1.06 of Redis placed by hand in a closed loop (worst run 1.04), and at
0.87 at the peak (worst 0.81). 0.2 had 0.95 and 0.78, and we wanted 1.15. The router changed too.

    # at af00092; each rate is held for only 3 s
    scripts/compare.py --seed 91 --servers 399 --rows steady --hours 1 --seconds 3 --warmup 1 --settle 15 \
        --systems huddle,redis-placed

**Steady overwrites** of a million items of 2 KB, three times over. Bytes are the same in every run.

| layout | disk an item: fresh | overwritten | written for an overwrite | CPU, on a busy machine |
|---|---|---|---|---|
| 0.2 | 4,168 | 4,208 | 7.7 KB | 1 |
| index alone | 4,284 | 4,391 | 12.2 KB | |
| **packs** | 2,281 | 3,013 | 15.1 KB | 1.5 |

    cargo run --release -p huddle-store --example overwrites -- FOLDER 1000000 3

**This is the price: an overwrite writes twice as much,** on the table's own thread. Cleaning moves about 1.4
values for each, and every one rewrites a leaf. A busy table also holds up to 80 MB of pages that
recent commits have freed, which shows in a small one: 3,113 bytes an item at 500,000, and 3,346 at 200,000.

## What was missed, and wrong guesses

- **We wanted twice the queries for a second of CPU, and got 1.27 times** at 48 servers, and 1.4 on one server alone.
  We had extrapolated from a large table, where the search was 40%. These tables are small. Now half of a
  server's profile is the kernel's (waking the client, zeroing and filling socket buffers), and a sixth is
  fetching and checking the values. Even free look-ups wouldn't reach 2.
- **Packs help in memory too:** 14% less CPU than the index alone. We had expected them to matter only on disk.
  A set then spans half as many pages, in a few runs, and one reference count serves each run.
- **A second attempt, on the allocator,** which was 12% of the profile. mimalloc gained 1 to 4% on `steady`, as
  [it had before](speed.md), so that time is mostly the first touch of cold memory. It did better on `bazaar`, within
  that workload's spread. We kept glibc's, reused the buffer of small frames, and stopped advancing the node after each read.
- **A second memory map of the file** was simpler than finding LMDB's. But pages that the writer had touched were then
  mapped twice, counted twice in the process's size, and couldn't be paged out on request.

## Known limits

- A scattered hot value still takes a page or two of cache. Only sets get denser.
- An item lies in one pack. One that many sets share is a read of its own for all but one of them.
- A rebuilt replica starts in key order, and learns its packs again. A restart keeps them, but not the index.
- Reads can make a table grow, by its holes and freed pages, even if nothing is written.
