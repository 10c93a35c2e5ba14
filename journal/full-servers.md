# Writes to full servers

**Chosen:** LMDB and raft-engine stay. The table defers its leaves' changes, keeps its branches in memory, and checkpoints at 1 MiB.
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
| a lone write | 0.34 ms of syncs, and six hops | two syncs in a row |
| CPU in each replica | Redis's, and a search | the old record says who owns the key, and what room it frees |

## Deferred leaves

**Larger or sorted checkpoints can't help.** They were sorted already. With 83,000 leaves, even one of 64 MiB puts 1.2 changes on each page that it
writes. Sharing a leaf takes several times as many changes as there are leaves, which is gigabytes of values. But the values needn't wait: only their
locators, of 90 bytes each. `crates/store/src/table/sweep.rs` has the design. It is an LSM tree of two levels, whose upper one is in memory.

    cargo run --release -p huddle-store --example overwrites -- FOLDER 2500000 2048 3 4      # and: 10000000 32 0 4

TABLE1

- **Deletions are not deferred.** Our first design deferred them too. A scan of the index of expiries would then have skipped up to a million
  dead entries each time, and deleting everything would have freed no disk. So a deletion of an old key still costs a page.
- **Keys that change again and again** fill no memory, so the sweep stood still in that design, and runs would have piled up. Their size now drives it too.
- **A tree of one page defers nothing.** At first it did, and a test of damage failed: it rots a value in the file and expects the read to stop, and got the right value from memory.
- **We built no second engine.** Leaves are now about a sixth of what an overwrite writes. RocksDB read in 8 to 11 µs while it compacted, and
  fjall [in 47](storage-engines.md), where a packed value takes under 1.

## Each change by itself

TABLE2

## One sync in place of two

Not built. The second sync tells a damaged last record from a torn one ([bug 11](bugs/11-flipped-bit-in-the-log.md)). We weighed two ways around it.

- **Judge by sectors,** as etcd does: a record is torn only if one of its sectors is still all zeroes. That notices a flipped bit. But a last record that damage has zeroed
  or cut off would pass for torn after a power cut, so an acknowledgement would mean less.
- **Write each record to two files, and sync both at once.** That is as strong, but it doubles the log's bytes and needs a second thread and a repair at open. It saves
  one sync less one wake-up, about 0.1 ms here. It would be worth building for disks whose syncs take milliseconds.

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
