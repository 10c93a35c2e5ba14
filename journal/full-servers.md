# Writes to full servers

**Chosen:** LMDB and raft-engine stay. The table defers its leaves' changes, and keeps its branches in memory.
The log keeps its second sync. The limit is now the leader's one thread.

`scripts/full_cell.py` measures one full cell beside three durable Redis servers, and checks every answer.

## The roofline

We timed plain `pwrite` and `fdatasync` on the virtual disk, ext4 without a journal, while the machine was busy. These are medians.

| | ms |
|---|---|
| 2.3 KB and a sync: into allocated space; over written zeroes | 0.27; 0.17 |
| a sync of 100; 500; 2,800 scattered pages of 4 KiB | 1.2; 5.1; 26 |
| a sync of 16; 64 scattered packs of 64 KiB | 0.6; 1.6 |
| a new log file; deleting one | 0.5; 0.5 |

So **a scattered page costs the disk 10 µs, as much as 26 KB of packs.** A checkpoint of 4 MiB had 2,000 values and about 2,800 such
pages. Its values took 1.6 ms and its pages 26 ms, and the log's syncs waited behind them. At 1,000 writes a second, three
servers did that for 4% of the time, which is more than a p99 forgives.

| for 2 KB, worked out | the limit | why |
|---|---|---|
| bytes for a byte: a load; overwrites | 2.1; 3.5 | once to the log and once to a pack; with 30% of holes, cleaning moves 1.4 values for each |
| a load on one disk for three servers | 95,000 items a second | 1,200 MiB a second, at 2.1 bytes for a byte |
| a lone write | 0.34 ms of syncs, and six hops | two syncs in a row, over written zeroes |
| CPU in each replica | Redis's, and a search | the old record says who owns the key, and what room it frees |

## Deferred leaves

**Larger or sorted checkpoints can't help.** They were sorted already. With 83,000 leaves, even one of 64 MiB puts 1.2 changes on each page that it
writes. Sharing a leaf takes several times as many changes as there are leaves, which is gigabytes of values. But the values needn't wait: only their
locators, of 90 bytes each. `crates/store/src/table/sweep.rs` has the design. It is an LSM tree of two levels, whose upper one is in memory.

    cargo run --release -p huddle-store --example overwrites -- FOLDER 2500000 2048 3 4      # and: 10000000 32 0 4

| the table alone; one run each, on a busy machine | before | deferred, with branches in memory |
|---|---|---|
| 2.5 million × 2 KB, bytes written: a load; steady overwrites | 6,850; 17,990 | 2,588; 6,011 |
| the same: CPU, µs | 36; 94 | 19; 49 |
| the same: bytes of disk an item; memory, MiB; opening, µs an item | 2,928; 43; 0.5 | 2,923; 120; 1.5 |
| 10 million × 32 B, a load: bytes written; CPU, µs | 3,273; 20 | 450; 13 |
| the same: bytes of disk an item; memory, MiB; opening, µs an item | 180; 152; 0.2 | 145; 442; 0.6 |

**That version read more slowly:** 6.1 µs against 4.5 for a key that the location cache didn't know, since every search walked a block of
deferred entries first. Each block now has a Bloom filter. These are three alternating runs, with the file in memory:

| CPU for a key, µs | before | now |
|---|---|---|
| 500,000 × 2 KB: a first read | 3.6; 2.9; 3.9 | 2.5; 3.1; 1.9 |
| a second read | 0.5; 0.5; 0.9 | 0.5; 0.8; 0.5 |
| 2 million × 32 B: a first read | 2.5; 2.0; 3.4 | 2.5; 1.9; 2.9 |
| a second read | 0.3; 0.2; 0.5 | **0.6; 0.6; 0.7** |

So the price is memory, a slower start, and that last row: the location cache can't hold a small value that is deferred, until its set is packed.

- **Deletions are not deferred.** Our first plan deferred them too. A scan of the index of expiries would then have skipped up to a million
  dead entries each time, and deleting everything would have freed no disk. So a deletion of an old key still costs a page.
- **Keys that change again and again** fill no memory, so the sweep would stand still while runs piled up. Their size drives it too.
- **A tree of one page defers nothing.** At first it did, and a test of damage failed: it rots a value in the file and expects the read to stop, and got the right value from memory.
- **We built no second engine.** Leaves are now about a sixth of what an overwrite writes. RocksDB read in 8 to 11 µs while it compacted, and
  fjall [in 47](storage-engines.md), where a packed value takes under 1.

## Each change by itself

One cell and its clients on 32 cores and one disk. Each row adds to the one above, and is **one run.** The first three were disturbed by the host,
which kept the machine's processors waiting for 38 to 87 s in all, so trust their bytes, and their CPU a little. The last of Huddle's rows ran on another machine of that kind.

    scripts/full_cell.py --items 700000 --seconds 6 --steps lone steady writers bulk rebuild -- PROGRAM redis

| | load: items a second; CPU, µs; bytes for a byte | 64 writers: the same | p99 at 1,000 writes a second, ms | p99 of reads beside bulk writes, ms | rebuild, MB a second |
|---|---|---|---|---|---|
| before | 18,500; 49; 3.9 | 4,200; 145; 4.4 | 32 | 177 | 113 |
| branches in memory | 17,100; 45; 3.9 | 7,100; 109; 4.5 | 68 | 45 | |
| deferred leaves | 29,300; 30; 2.3 | 9,300; 92; 2.5 | 14 | 65 | |
| the three below | 46,000; 24; 2.3 | 13,400; 82; 2.7 | 6.3 | 47 | 271 |
| Redis | 44,000; 15; 1.1 | 7,800; 57; 1.4 | 6.9 | 35 | 90 |

These steps are too short for cleaning to begin. With it, an overwrite writes 6 KB of table and 2.3 KB of log: 4.1 bytes for a byte.

- **Zeroes ahead of the log's small appends** take 0.1 ms from a bare sync. A lone `SET` took 1.50, 1.47 and 1.47 ms with them; 1.66, 1.48 and 1.47 without; and
  1.64, 1.70 and 1.42 in 0.5, in alternating runs on 20,000 items. So the gain is within the noise. We kept them for file systems with a journal, which we haven't measured.
- **A copy of a table** no longer searches twice for each key, at either end. Reads beside it had a p99 of 13 ms, against 6.9 beside steady writes.
- **Less work on the leader's thread.** It asked the kernel for the free space at each write (5.5% of its profile), encoded each entry into a buffer that
  grew (4 to 6%), and searched twice for a new key. We didn't time these apart.

Two more were tried and left out.

- **Checkpoints at 1 MiB,** in place of 4. The p99 of steady writes was 7.1 and 8.8 ms against 13 and 8.5, and bulk writes ran at 35,800 and 37,000 a second against 30,800 and 35,100.
  That is too little to be sure of. Fewer arriving sets would be packed for nothing, and the fault case `full_disk_is_called_an_io_error` could no longer set itself up.
- **mimalloc,** since glibc's allocator is a fifth of the profile. A load took 32 µs an item with it, and 28 to 30 without.

**A wrong guess: that the disk would be the limit once the leaves were cured.** The leader's thread is 99% busy in every closed loop, the table's 20 to 75%, and the log's 20%.
In a load that thread spends 20% on searches, 18% on keeping and freeing recent changes, 15% on sending entries, and 8% on encoding and decoding them. Copies of values are only 6%, and their checksums 1%,
so one buffer from socket to table would gain little, and we didn't build it. The next step is to search on other threads, while an entry is being synced.

## Beside 0.5 and Redis

These are three alternating runs on 32 quiet cores and one disk, with default options and every answer checked. Each figure is the median, with the worst run in brackets. They are too short for cleaning to begin.

    scripts/full_cell.py --items 250000 --runs 1 --seconds 6 --steps steady writers bulk rebuild -- PROGRAM redis

| | 0.5 | `2808babb` | Redis |
|---|---|---|---|
| p99 of writes at 1,000 a second, ms | 27 (42) | 6.9 (9.1) | 7.6 (9.4) |
| 64 writers, a second | 10,100 (7,500) | 13,300 (13,200) | 11,700 (10,600) |
| a load, items a second | 28,000 (27,500) | 41,800 (39,400) | 74,900 (63,400) |
| CPU for a loaded item, µs | 31 (36) | 24 (26) | 8.2 (9.6) |
| bytes written for a byte, in bulk overwrites | 5.8 (6.0) | 3.9 (3.9) | 1.1 (1.1) |
| p99 of reads beside those, ms | 54 (131) | 34 (35) | 18 (22) |
| a rebuild, MB a second | 148 (125) | 228 (208) | 132 (129) |

## One sync in place of two

Not built. The second sync tells a damaged last record from a torn one ([bug 11](bugs/11-flipped-bit-in-the-log.md)). Merely leaving it out, which is unsafe, took a lone `SET` from 1.55 to 1.28 ms in one run,
and 64 writers from about 12,400 to 14,200 a second. That is the most to be had. We weighed two other ways.

- **Judge by sectors,** as etcd does: a record is torn only if one of its sectors is still all zeroes. That notices a flipped bit. But a last record that damage has zeroed
  or cut off would pass for torn after a power cut, so an acknowledgement would mean less.
- **Write each record to two files, and sync both at once.** That is as strong, but it doubles the log's bytes and needs a second thread and a repair at open. It saves
  one sync less one wake-up, 0.1 to 0.2 ms here. It would be worth building for disks whose syncs take milliseconds.

## The collapse with little memory

With a sixth of the data in memory, just after many sets had been repacked, 64 writers got 540 writes a second, and some
ended as `UNKNOWN`. We repeated that on 0.5, with a million items of 2 KB on four busy cores. Every 5 s we read each thread's
major faults from `/proc`, and the number of the table's last commit from its header.

    scripts/full_cell.py --items 1000000 --seconds 25 --query-rate 200 --steps bulk bulk scarce -- PROGRAM

**One commit of the table took 20 to 30 s, and waited for about 60,000 pages, one after another.** It repacked up to 32 MiB of
scattered values, which made as many holes. It then cleaned four times that much of packs, and looked up each of their values'
leaves. No checkpoint could end meanwhile. So 32 MiB of changes gathered in memory, applying stopped, and all 64 writes that were in
the log missed their deadline. A fresh table hides most of this, since nothing is cleaned until holes reach 30%.

- A commit now repacks 1 MiB, and the other groups wait for the next.
- The writer asks for the leaves and values of many keys at once, if a sample of them is cold.
- An overwrite used to fetch the old value, which it never reads, and to count that as a read of a set. It now fetches the leaf alone.

| one run each, on a machine whose load varied | 0.5 | with these three |
|---|---|---|
| a commit of the table, s | 20 to 30 | about 1, and at most 5 |
| 1,000 writes a second: median; p99, ms | 7,395; 11,906 | 22; 211 |
| 64 writers: writes a second; `UNKNOWN` | 2,270; 64 | 2,602; 0 |

With deferred leaves too, one more run gave 31 and 278 ms, and 2,354 writes a second with no `UNKNOWN`. A rebuild from that cold peer ran at only 58 MB a second.

## Less work for the leader's thread

We made four more changes, and built them together. So each one's own gain is read from two profiles of a load of 2 KB items, in µs of each replica's CPU for an item.
That is rough: the machine was crowded, and the second table was three times as large.

| change | the work | before | after |
|---|---|---|---|
| A Bloom filter of the file's keys | searches for a new key, on the node's thread; at the checkpoint | 1.0; 1.6 | 0.3; 0.2 |
| One thread frees every large layer | freeing, on the node's thread | 0.4 | 0, and 0.5 more on that thread |
| A decoded value is a slice of its entry | decoding an entry | 0.2 | 0.2, and one allocation less |
| The layer's tree holds each key's prefix | an insertion | 0.2 | 0.3 |

So the first two gain, and **the last two show no gain of their own here.** We had chosen them from a profile of small values, where comparing keys took 7% of the nodes' threads, and decoding 3%.
We didn't repeat that profile. Together, in three alternating runs of `redis-benchmark` against one cell on four cores, without link-time optimization:

| µs of CPU for a `SET` | the leader's thread, before | after | all servers and the gateway, before | after |
|---|---|---|---|---|
| 8 pipelines of 100 new items of 2 KB | 11.0; 12.0; 13.3 | 8.1; 8.2; 8.3 | 63; 68; 74 | 54; 56; 56 |
| one pipeline of 1,000 items of 100 bytes | 9.4; 10.2; 10.5 | 6.4; 6.9; 7.4 | 44; 49; 49 | 35; 36; 39 |
| 64 writers of 2 KB | 32; 38; 42 | 33; 35; 35 | 192; 206; 219 | 181; 191; 197 |

The filter takes 37 MiB with 15 million keys. An overwrite pays for a look at each of its parts, and queries don't use it. It never forgets a key, so after 35 million different ones it stops helping until a restart.
[The runs](runs/0.6-writes.md) have the result beside 0.5 and Redis.

**The crash test hung** once ordinary layers went to the freeing thread, since it waits for a store's threads and that one belonged to the process. Each table now has its own.

We didn't build a cache of each thread's last leaf, since only the sweep and backups search neighbouring keys. Nor did we prefetch a batch's leaves, which takes a second walk through the branches.

## A table that is a little cold

With 8% of a table of 15 million small items out of the cache, every key of every read was checked first. That took 60% of the servers' CPU, and the reads themselves 4%.
The check searched for each key three times: for its leaf, for its pack's number, and for its place. It then asked the kernel about the same leaf again.
It now searches once, and asks once. By that profile this saves about a fifth of those servers' CPU. **We didn't measure it afterwards.**

## What is left

- **The largest table that we ran** was the store alone, loaded with 15 million items of 256 bytes (`overwrites FOLDER 15000000 256 0 4`). It wrote 2,949 bytes for each, since
  values of that size lie in the leaves, and 128 MiB defers too few of them. It took 384 MiB of memory, and 790 at its peak. [A whole cell](runs/0.6-writes.md#a-cell-of-15-million-items) of that size has run only on a crowded machine.
- Kept branches take more memory if keys are long. We didn't measure that.
