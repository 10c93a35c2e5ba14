# Cold cells

*How does a cell serve, restart and rebuild with more data than memory?*

## The problem

The target's cell has 15 million items of 2 KB. In 0.7, a cell of a sixth of that size with half of its table cached failed a quarter of its queries. A query made 49 disk reads, for five reasons.

1. The learner forgot everything after 14,000 read groups. In a simulated hour it packed 1.4% of 150,000.
2. All three replicas cached the same items.
3. The location cache held 14% of the keys, and the others needed a leaf, which might be cold too.
4. Each of those leaves and scattered values cost a call of `mincore`: 103 for a query.
5. A start read every value, and a rebuild read them in the order of their hashes, and lost the packs.

Other engines are no cure. With 500,000 items and little tuning, reading a key took 18 µs in RocksDB with blob files and 12 µs in fjall, against 0.9 µs here.

## What was built

| change | how | what it replaces |
|---|---|---|
| every packed value's place is in memory | 16 bytes a slot, in ordered linear probing at a load of 0.55 to 0.8: 20 to 30 bytes an item | 24 bytes a slot at under half load, for 1.8 million |
| readers keep those places during a commit | the cache lists the keys that the last two commits changed | no place at all from a commit's end until its view was published |
| the learner grows with the keys | one slot for each sampled key, overwritten in place: 2 to 4 bytes an item | two maps that were cleared when full |
| a usual replica | an order of the seats by the group's lowest hash | load alone |
| peers pack it too | advice for each group packed, and reminders at the rate of one table an hour | |
| a cold table checks every read | for 30 s after a miss | for 65,536 keys, which is a third of a second |
| a start skips the packs | leaves on up to eight threads; packs at 100 MB/s afterwards | one thread that read everything |
| a rebuild sends packs as they are | then the keys, with locators | values in the order of their keys |

### Choices

**The usual replica is used only while a cell is cold.** A reply's load has a bit for that. A cached cell gains nothing from it, and would lose two things: routers could no longer spare its leader, and a group would get three signs and not nine. So cached clusters, and the fault simulation, behave as before. If the misses end, the bit clears, reads spread, and the next miss sets it again.

**The standard hash table was not used for places.** Its load falls to 7/16 after each doubling, which is 39 bytes an item, and it can't prefetch. Each slot keeps 40 bits of the key's hash and 32 of the value's checksum, as many as a page's checksum has. The frame's whole checksum and its key are still compared.

**Small values that aren't packed are not all indexed.** They move with each rewrite of their leaf. The branches are in memory, so such a value costs one page, with or without an index.

**A rebuild is physical.** Sending values in the order of packs would have made the receiver insert 15 million keys in random order. An overwrite costs 41 µs, which is 20 s for each GB (*estimated*). So packs go first, holes and all, and the keys follow in order. Values that move to a later pack meanwhile go as values, and reminders pack them again.

### A server with damage that it hasn't found

It is in the same state as one whose disk goes bad a second after its start, which 0.7 had to survive too.

| it may | because |
|---|---|
| vote | the log, the tree and the deferred entries are checked in full first |
| answer | each value is compared with its locator |
| give a rebuild | each pack is compared with its checksum before it is sent, and the receiver swaps only a whole table |
| clean and free packs | each moved value is checked, as is the header of each pack that LMDB frees |
| be the last copy | its disk is kept when the damage is found, and `salvage` still checks all, and refuses it as before |

What is lost: for up to half an hour a cell may count on a disk that 0.7 would have refused, though `huddle recover` [waits for the check](bugs/583-plan-trusts-an-unchecked-disk.md). A server that restarts more often than that never checks its last packs. A copied pack is checked as a whole and not against each locator. So no two packs may share a number, even across a crash ([bug 516](bugs/516-old-pack-is-given-to-a-peer.md)). Tables of up to 256 MiB are still checked whole at the start.

### Slots, counts and backups

A slot of over 2,048 keys now goes in parts of 768. Parts of 512 were tried first, but each takes 52 ms of virtual time, and a slot of 36,000 keys then passed a test's limit of 3 s. A scan now reads its next leaves ahead, so a cold slot isn't one wait for each leaf.

`DBSIZE` promises to count each lasting key once, however items move, and a sum of the cells' counts doesn't (bug 93). It now asks every cell twice, and takes the sum if nothing was staged, released, due to expire or being flushed. Otherwise it scans, and keeps trying. **So it still scans a cluster whose items never stop moving.** Counting arrivals and departures instead would be off by one for a key that is made, moved and deleted between two cells' answers, and would lose a removed cell's counters.

A backup's cold pages are now read on the thread that fetches them. They are still in the order of hashes, because cursors, shards and resuming all rest on that. So a cold backup is bound by the disk's random reads.

## Measurements

All are single runs of `scripts/target_cell.py`, with values of 2 KB and each server's memory limited by a control group to half of its fresh table. Every answer was checked, and none was wrong. Three servers shared one disk, which gives about 75,000 random reads a second. A query reads three quarters of a group of 133. The *crowded* machine gave the cluster four cores at a load average of 50 to 80, so only its counts mean anything.

| program | machine | items | queries a second | after | disk reads; CPU, µs, for a query | p99, ms | faults a second on the nodes' threads |
|---|---|---|---|---|---|---|---|
| before | crowded | 1.5 million | 750 | 3 minutes | 45; 2,700 | 69 | 60 |
| first try | crowded | 1.5 million | 750 | 5 minutes | 30; 2,600 | 115 | 35 |
| second try | quiet | 2.5 million | 2,250 | 5 minutes | 31, at the disk's limit; 3,500 | **14% failed** | 3 |

**Both tries were far worse than the trial that the design rested on,** which reached 0.45 reads in four minutes. That trial read whole groups, and its peers packed nothing, which is a third of the work. Offered more than its disk could read, the second try made no progress at all in five minutes. We found three causes by reading the code, and didn't measure them apart.

- Cleaning read one pack, and then its leaves, before the next. Behind a full queue that is two long waits for 64 KiB. It now reads 4 MiB at once.
- Peers' advice came before a table's own groups, so that a slow table would hold its peers back. But advice costs 100 cold reads for each group, and relieves nothing until a server dies. Own groups now come first, and the queue of advice grows with the table.
- A repack was limited to 200 ms, which a slow disk turned into the smallest commits. It now has 500 ms and 16 MiB, and a cold table pauses for only a quarter of that time.

Nearly all faults of a node's thread (273 of 277 sampled) came from looking up the keys of an ordered move, which are now fetched first. Moves that placement begins still look their keys up on that thread.

### The result

These runs had 800,000 items and 750 queries a second, on the crowded machine. It was quieter during the second, so the p99s don't compare. The count of reads is the whole disk's, which others used too.

    sudo scripts/target_cell.py --items 800000 --rate 750 --learn 365 --seconds 30 --death-seconds 20 --rebuild-seconds 20 --backup-seconds 20

| | before | after |
|---|---|---|
| disk reads for a query, in each minute of learning | 58 | 52, 40, 31, 3.3, 5.9, 3.4 |
| then: disk reads; KB read; CPU, µs | 52; 309; 2,750 | **3.2; 107; 1,310** |
| p99, ms; faults a second on the nodes' threads | 123; 51 | 10.5; 0.8 |
| with a follower killed: disk reads; p99, ms; errors | 43; 5,000; 1,156 | **3.5; 10.4; 0** |
| cold start, s | 7.0 | 1.4 |
| rebuild of about 2 GB under that load, s; errors | 68; 0 | 22; **287** |
| backup of 1.65 GB under that load, s; errors; faults a second | 47; 1,437; 342 | 32; 0; 68 |
| a server's own memory, MB | 187 | 298 |

**Missed:** at most 2 disk reads, a p99 of 10 ms, 3 s for each GB of a rebuild (11), and a backup at 100 MB/s (52) that at most doubles the p99 (five times). The target's rate is in the next section, and its size was never run. A sixth of these partial reads go to another replica, so each caches half of the items and not a third, and at this size a server's own memory takes a third of its limit. We don't know why the rebuild had errors; another table was being loaded on the same disk. Repeated at 400 queries a second in a cell that was still learning, it took 14 s for each GB, with no error, and the p99 went from 26 to 40 ms. That run had 10 errors in the four seconds around its death.

The changes were not measured one by one here. The trials on 0.7, with 2.5 million items and whole groups, gave: the index alone, 1,000 to 430 µs for a cached query; the usual replica alone, 49 to 32 disk reads; both with the learner, 0.45; the same without advice after a death, 16; and skipping packs, a start of 5.9 s for 10.0.

| other figures, crowded machine | before | after |
|---|---|---|
| opening a cold table of 15 million values of 100 bytes (3.9 GB) on four cores, s | 14.3, for a whole start | 4.4, 4.4, 5.8 |
| a small checkpoint before and after deleting all of those, median ms | | 6.7; 8.4 |
| the same for 1.5 million values of 2 KB | | 4.7; 8.5 |
| the longest checkpoint of each deletion, of 100,000 keys, s | | 1.1; 1.2 |
| `DBSIZE` of 130,000 keys, s | 0.6 to 1.0 | 0.07 to 0.12 |
| the longest turns of two leaders in a drain with a slot of 30,000 keys, ms of CPU | 110; 65 | **72; 61** |
| the same with `GLIBC_TUNABLES=glibc.malloc.mxfast=0` | | 14; 9.6 |

So parsing the free list costs little after those flushes, and was left alone. A flush of 35 GB should add about 40 ms to each checkpoint (*estimated*). **The long turns that remain are the allocator's.** In the four longest, nearly every sample was in glibc's `malloc_consolidate` and its helpers. We think that the thread which frees a large layer fills the fast bins of the node's arena, and the node's next large allocation then merges them all. Turning those bins off cured most of it. That isn't built in, because its cost to the path of reads hasn't been measured.

### At the target's rate

The same store then ran on 32 quiet cores, under the whole load: 2,250 queries of 100 keys, 225 writes and 375 moves each way a second. **The size was scaled to a tenth, and the time to a twentieth:** 1.5 million items, a table of 3.5 GB, 1.73 GB for each server, and one minute in place of 20. The rates were not scaled. All three servers shared one disk. The size was set by the time that we had on that machine, since packing takes longest. This is one run, and [here is its output](runs/0.8-full-cell.txt). No query failed, and no answer was wrong.

| figure | aim | measured | at 15 million items, *estimated* |
|---|---|---|---|
| p99 of reads, ms | 10 | 3.8 | |
| disk reads for a query | 2 | **2.2,** in the last 30 s | |
| p99 in the 30 s after a follower's death, ms | 10 | 9.2; 35 in the worst second | |
| disk reads for a query then | 5 | 3.1 | |
| until all three have packed their groups, at 750 queries a second | an hour | 165 s, with a p99 of 33 ms | 28 minutes |
| cold start, s | 15 | 1.7 | 11 to 17 |
| rebuild, s for each GB of the copy | 3 | **5.6** | 200 s |
| its p99, over the usual one | 2 | **2.1** | |
| backup | 5 minutes | 17 s, at 180 MB/s | 3 minutes |
| its p99 in the median second, over the usual one | 2 | **2.5** | |

A rebuild and a backup cost half of what they had on the crowded machine. The run that failed 14% had offered the whole load to a cell that was still learning, and that wasn't tried again.

**A tenth flatters it in three ways.** Each group is read ten times as often, so the favoured groups stay cached more easily. Each leaf is needed ten times as often by the writer, so fewer are cold. And a minute of overwrites scatters few values, where a day's would scatter most of a group. Against that, a server's own 365 MB took a fifth of its limit.

### Keeping the disk's queue short

A backup's eight pages asked for 1,700 values at once, and the mean disk read went from 0.2 to 0.6 ms. A second run at the same size tried six changes, of which [a patch](runs/cold-cells-switches.patch) switches some off in turn. Its machine's host was busier, and made the cores wait for 210 s in all, against 19. Each figure is one measurement, and no answer was wrong.

| change | without | with | kept |
|---|---|---|---|
| A backup asks for 32 values at once, and for more only behind a lasting queue. Its pages are checked off the node's thread. | p99 8.2 ms in the median second, or 2.5 times the usual; 187 MB/s | **5.1 ms, or 1.5 times;** 109 MB/s | yes |
| A rebuild's giver asks for its next packs while it sends the last. | 5.6 s a GB, in the first run | **5.0,** with a p99 of 1.5 times the usual | yes |
| A draining leader hashes each pending repoint's key once, and not in every turn. | up to 9 ms of a turn, by sampling | not timed | yes |
| The table's writer paces its reads too. | packed in 165 s; p99 33 ms; no error | about 195 s; 269 ms; **105 errors** in one stall | no |
| A scan asks for its leaves before it needs them. | 250 faults a second on the nodes' threads in a backup | 210, in a slower one | no |
| Servers turn glibc's fast bins off. | 913 and 988 µs a query; p99 7 and 12 ms | 930 and 891; 45 and 8 | no |

The last three are in [another patch](runs/cold-cells-left-out.patch). **We don't know whether the stall was the host's or theirs,** and had no time for another run. So what was kept has not run without them, and the backup's gain wasn't measured apart from the scan's change. With all six, the judged p99 was 3.8 ms again, with 2.6 disk reads a query, and 3.7 ms through a death.

The backup now meets its aim for the p99, and a full cell's would take 4.7 minutes (*estimated*), which is barely within the other. **A rebuild still misses 3 s a GB.** Its receiver's one writer checks, copies and syncs each pack, and then inserts every key, which we estimate at over 3 s a GB by itself.

**A slot of 30,000 keys still holds turns of far over 10 ms, and the allocator is not the only cause.** On a crowded machine, the longest turn of a drain's source took 90 ms of CPU, and its target's 34. Without fast bins, two runs gave 68 and 30, and 11 and 13. The longest that we sampled was mostly the ledger's sample of items to move, which seems to walk past the keys that have just left. The next were the repoints above, and applying a part.

`DBSIZE` still scans while items move, since an exact count would need a new protocol. Bug 524 is still open.

## Mutations

The simulated disk has no packs, so each rule was broken by hand instead of by a planted bug. Each mutation failed the test named.

| mutation | test |
|---|---|
| an earlier view gets a changed key's new place | `packing::batches_and_frozen_tables_stay_right…` |
| an earlier view teaches the cache an old place | the same |
| an earlier view gets a place in a leaf | the same |
| a commit keeps the place of a value that has left its pack | the same, and the crash test `packing_what_a_peer_advises` |
| the pass skips a pack's checksum, or ends after one step | `damage::a_large_table_is_served_before…` |
| a salvage skips the packs | the same |
| the pass skips a pack's header | `damage::random_damage_to_a_table_that_is_served_at_once…` |
| a rebuild locates a value in a pack that it never sent | `transfer::tests::a_copy_is_exact…` |
| its receiver cleans packs before their locators come | `transfer::tests::a_copy_keeps_together…` |

The rules of `DBSIZE` about expiries, flushes and unknown cells have no such test.

## What another model tried

It read the changes, and found no stale place in the location cache, and no entry of format 9 that does anything new. These runs were on real processes of a debug build, and no answer was wrong.

- **Rebuilds.** Each server of a cell with 320 MiB was emptied in turn beside overwrites and reads of groups, so that copies were made of copies. All 150,000 keys were then compared.
- **Damage.** A stopped server's packs got 20 wrong bytes. It started, found them within 4 s with or without reads, and was rebuilt.
- **A recovery from a disk with damage that it hadn't found,** while the third server was away. The plan called that disk sound. The cell stopped, and a second recovery took the third server's older disk whole.
- **`DBSIZE`.** Over 1,200 counts of 40,000 keys were exact beside 22,000 moves, transactions, a killed leader, a new cell and a drain. So were those of another database after 15 flushes and 15 expiries. Most took 0.1 s, where a scan took 0.7.

It found bugs [516](bugs/516-old-pack-is-given-to-a-peer.md) and [524](bugs/524-a-rebuild-outgrows-its-room.md). It ran no table that was larger than memory, and no handover in short parts on real processes.
