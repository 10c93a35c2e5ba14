# Storage engines

*[Since removed](README.md#what-was-removed), and last in `49d9341`: the example `layouts`, the example `searches`.*

**Chosen:** the table is LMDB (`heed`) under a layer of recent changes in memory. The log is
`raft-engine`. We add the checksums and the checks at open that the two lack.

Since 0.3, large values lie in [packs](packs.md), so what this entry says of their space is history.

## The problem

A query reads about 110 values of 2 KB from one table of up to 15 million. Every write waits for a
log sync, and up to 1,000 servers may share one disk, with 25 MB of memory each. The build may need
only Rust and a C compiler, which rules out RocksDB. Damage must be found, and never served.

## Measurements

The program that made these, and its dependencies on the engines that lost, have been deleted.
It is in 0.2:

    git checkout 2435b44
    cargo build --release -p huddle-store --features rivals --example engines
    target/release/examples/engines table ENGINE 200000
    target/release/examples/engines log ENGINE 64

One 32-core virtual machine with ext4, busy with other work (load average 10 to 57), so read these
as ratios. Each cell is the range of three runs; `huddle`, our finished store, ran twice.

**Table.** 200,000 random keys, loaded in synced batches of 2,000. Reads are warm, 110 at a time,
and include copying the value into a reply. redb and fjall had caches of 8 MB, to fit the memory.

| engine | read | synced writes/s | disk per item | own memory | threads |
|---|---|---|---|---|---|
| LMDB | 1.2-1.5 µs | 49,000-87,000 | 4,200 B | 12 MB | 0 |
| redb 5 | 4.0-5.1 µs | 17,000-23,000 | 4,208 B | 13 MB | 0 |
| fjall 3 | 47-54 µs | 40,000-97,000 | 2,455-2,858 B | 32-38 MB | 4 |
| `huddle` | 1.6-2.1 µs | 38,000-51,000 | 4,211 B | 12 MB | 3, with the log |

At 2 million items (8.3 GB, one run) `huddle` read in 3.3 µs, used 16 MB, and took 2.6 s to open
and check everything, from a warm cache.

**Log.** Each log syncs one entry of 2 KB at a time, and drops the 256th before it.

| engine | one log, writes/s | 64 logs, writes/s | 64 logs, p99 | written per entry |
|---|---|---|---|---|
| LMDB, two syncs a commit | 3,400-3,800 | 8,000-10,500 | 16-23 ms | 28-34 KB |
| LMDB, one sync (unsafe) | 5,800-6,600 | 6,600-8,500 | 11-18 ms | 27-34 KB |
| redb | 3,700-4,300 | 4,800-5,800 | 17-29 ms | 31-35 KB |
| raft-engine | 4,100-6,600 | 19,500-24,900 | 4.1-5.4 ms | 6 KB |
| a bare file, the limit | 4,600-5,500 | 24,200-32,300 | 4.0-5.3 ms | 4 KB |
| `huddle` | 4,500-4,600 | 25,500-34,100 | 4.5-5.0 ms | 6 KB |

## Why

- LMDB reads three times as fast as redb, and lends its pages, so the kernel's cache is the only one.
- **The price: a value of 2 KB takes a page of 4 KB.** The disk needs twice the data, so a cell
  of 15 million items needs 63 GB. redb pays the same. fjall doesn't, but with a cache this small
  its reads were 35 times slower.
- A wrong guess: that LMDB would do for the log too, if its second sync could be saved. That helped
  one log, and did nothing for 64. The cost is the seven scattered pages that a tree writes per commit.

## A value of 2 KB takes 4 KB, and we kept that

Two such values just miss fitting in one page. We built four other layouts in LMDB itself:

    cargo build --release -p huddle-store --example layouts
    target/release/examples/layouts whole 4096 500000      # or halves, shelves; or larger pages

500,000 items are inserted in random order, and 3% of them are read. Bytes are for each item, and
were the same in every run. Reads are the range of three rounds, on a virtual machine whose speed
drifted, each as a share of that round's first row (1.4 to 2.4 µs). At `ff5bda1`.

| layout | disk | cache, for a hot item | written, for an update | a warm read |
|---|---|---|---|---|
| **a page for each value (ours)** | 4,178 | 5,673 | 7,868 | 1 |
| two halves, in leaves | 4,573 | 6,966 | 9,326 | 1.34-1.45 |
| in leaves of 8 KiB | 4,207 | 7,990 | 12,222 | 0.72-1.08 |
| in leaves of 16 KiB | 3,633 | 11,216 | 18,391 | 0.67-0.92 |
| in leaves of 32 KiB | 3,500 | 13,667 | 33,030 | 0.74-0.90 |
| shelves of 15 values, and an index | 2,283 | 7,707 | 5,840 | 1.06-1.30 |

- **A wrong guess: that packing would halve the cache too.** Hot items are few and scattered, so each
  costs at least a page whatever lies beside it. Packed, it often straddles two. Every other layout
  needs *more* cache.
- Halves save nothing: three fit in a leaf, and random insertion leaves about two.
- Larger pages save 16% of the disk at most, for 2.4 times the cache and four times the writes. Their
  warm reads were faster here, though this program lacks the store's trick of fetching values ahead,
  which hides the extra step to a value's page. We didn't try them in a server. LMDB has no setting
  for them: the example forges a file's header.
- Only shelves save much. They read more slowly, and are shown at their best: a replaced value leaves
  a hole, and reclaiming those would be a storage engine of our own.

## Finding damage

- Every value has a checksum, checked on each read. Every commit of the table and of the log stores
  the sum of all checksums, so a key that is missing, extra or old shows at open.
- LMDB trusts its pages, and can crash on a bad one. Two ways around that were dropped unbuilt. A
  marker file saying "I died while checking" would discard a good disk after a kill at the wrong
  moment. A scan through LMDB in a child process would survive the crash, but never look at the list
  of free pages, where damage makes a later write destroy live data. So `table/inspect.rs` walks the
  file with plain reads before LMDB opens it. It ties us to LMDB's file format, version 1.
- raft-engine panics at open on a hole in its entries, which damage can make. So we store entries as
  its plain pairs. That keeps a second copy of the live log in memory.
- The log and the table each record how far the other had got, so neither can go back alone.

`cargo test -p huddle-store` damages 1,400 copies of a disk at random: flipped bits, zeroed,
scrambled and misplaced pages, cut and missing files. Each is refused, or else holds exactly what
was written, and still does after more writes. With `HUDDLE_FUZZ_RUNS=30000`, all 60,000 passed.

## Damage while the table is open

Until late in 0.3, a running server believed any page whose pairs were sound. The independent audit got stale reads from one
flipped bit, so we wrote a test that damages a table in ten ways while it is read and written:

    cargo test -p huddle-store --test disk live_damage -- --nocapture

Of its 600 runs, 68 gave a wrong answer: 62 after pages had gone back to earlier contents, as lost writes would leave them,
and 6 after one flipped bit. Now none does, nor any of 20,000 (`HUDDLE_FUZZ_RUNS=20000`): 10,488 stopped with an error,
194 crashed, and in the rest the damage hit nothing that was used. We weighed four cures, and built the last:

- **A commit verifies its misses.** That mends the audit's case, and no page that has gone back.
- **A slow scrub against the table's digest.** It only limits how long wrong answers last, to minutes or hours.
- **A checksum for each page number, in an array.** A flipped pointer may lead to a free page that is old and sound,
  so every branch on the way must be hashed too: three or four pages for each search.
- **A tree of page numbers and checksums in memory** (`table/page_checksums.rs`). It says which leaf belongs at each place, so a search
  hashes only that leaf. It takes 24 bytes a page, about 12 MB for 15 million items, and nothing on disk.

A commit must not give a checksum to damage. So it checks the pages that it replaced, compares the pairs in its new leaves
with the table's digest, and verifies its misses too. The location cache now keeps each value's checksum, since a lost write
can leave an old value of the same key in the same place. A read that it serves hashes nothing more than before.

    cargo run --release -p huddle-store --example searches -- /dev/shm 200000      # at 26d0aa7, and at c713559

These are the ranges of five alternating runs on a machine with a load average of 75, so they are only a guide. Syncs cost nothing there.

| µs for each key | before | after |
|---|---|---|
| a new key, put and committed | 7.7-9.7 | 10.9-11.6 |
| a search that finds its key | 0.9-1.6 | 0.9-1.6 |
| a miss | 1.3-1.9 | 1.0-1.8 |
| a value from the location cache | 0.4-0.8 | 0.3-0.8 |

So the table's writing thread does about a third more work. A search's extra hash is lost in the noise here; with 30,000 items,
whose leaves stay in the processor's cache, it added about 0.2 µs.

## Known limits

- Opening reads the whole table, and holds 16 bytes for each large value meanwhile.
- Damage while the table is open is found only when a read or a commit meets it. It may crash LMDB's writer, which is a stop too.
- A log that loses its tail since the last checkpoint looks like an old disk, and is handled as one.
- raft-engine reports a failed sync by panicking. Nothing is acknowledged, but the message is its own.
- A table's file never shrinks, except when a snapshot replaces it.
