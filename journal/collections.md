# Collections in pages

## The problem

A category page starts with a sorted set and ends with an `MGET`, so even the main job needed a Redis beside it. Hashes and sets were lists
of fields that each command parsed and rewrote. One of 30,000 fields took 500 updates a second, and 60,000 product ids didn't fit in 1 MiB.

## The options

Only the last was built. The others were judged on paper.

| layout | why not |
|---|---|
| One record with an array of offsets | Reads need no parsing, but each change still copies and stores all of it. |
| One table key for each member | The table's keys end at 511 bytes, and would give no ranks. |
| Pages that every part of the system knows of, with a protocol for moving them | Moves, backups, scripts, prepared shares and recovery would each need a second path. It is the only way past 16 MiB. |
| **Pages only inside a cell's table** | Chosen. |

An item has one *whole* form, which is all that ever travels: a B-tree with counts, each node inside its parent. A cell splits a large one as it stores it,
in the one function that writes records, and joins it again for whoever asks for the record. Commands read pages on demand, and give a *patch*. A patch is
just another value, so a prepared share holds it unchanged. The price is that a collection must still fit in a frame.

- **One tree serves four types.** Its entries are plain strings. A list uses ranks, a hash or set sorts by a hash of the name, and a sorted set has one of each order.
  The hash makes a scan's cursor a number that survives changes. Sorting by name would have saved four bytes an entry, but no cursor of 64 bits can hold a name.
- **A sorted set stores each member twice.** Keeping only its hash beside the score would nearly halve that, but a client could then choose members that collide.
- **A parent holds the first 24 bytes of each child,** at a fixed width. With separators of varying length, a delete could have made an item larger, and so been refused as full.
- **A record's first 32 bytes must show its whole size,** and had two to spare. So a head is padded until what it lacks is a multiple of 512.
- **A small hash keeps its old form,** and so its order. Entries of earlier formats never make a tree, since another replica may have applied them without one.
- **`SINTER` and its like are a query for whole items,** worked out in the gateway. Running them as scripts are run would have cost a commit for each read.

## What it gives

`scripts/collections_beside_redis.py`, on 32 quiet cores: six servers, one gateway, 32 connections, one key. Redis had no disk and no replica, and ran at 49,000 to 83,000
a second throughout. These are thousands of commands a second, in two runs. A third run was spoiled by a busy host. The largest sorted set has 300,000 members.

| command | 10 elements | 30,000 | a million |
|---|---|---|---|
| `HGET` | 31.6, 34.9 | 26.6, 30.2 | 26.6, 30.3 |
| `HINCRBY` | 14.3, 14.9 | 11.1, 12.6 | 11.3, 13.6 |
| `ZRANGE` of ten | 27.8, 27.9 | 26.2, 30.6 | 27.1, 30.0 |
| `ZINCRBY` | 12.1, 14.0 | 12.9, 13.0 | 11.0, 12.2 |
| `LSET` | 12.8, 13.9 | 12.2, 14.0 | 12.1, 14.4 |
| `PFADD` | 13.2, 15.6 | 14.2, 16.0 | 14.6, 13.9 |
| `SINTER` with a set of ten | 28.8, 29.6 | 10.4, 8.3 | **0.013, 0.013** |
| `RPOPLPUSH` | 7.0, 8.2 | 2.2, 2.8 | **0.005, 0.005** |

At this load a change among a million takes at most 1.3 times as long as one among ten. Most of either is the commit, and the CPU for the change alone wasn't measured.

**The last two rows are the worst gap, and are open.** Those commands, and scripts, carry whole collections to the gateway. The likely cure is to give a run only the head,
let it ask for the pages that it lacks as it already asks for keys, and commit a patch with the version that it saw.

## What went wrong

- **A backup read heads.** It took records straight from the table, so any collection with pages made it fail. A trial with a million elements missed that, because every item was being written, and so came from the old values, which are whole.
- **The leader weighed a change by a few short pages,** but one entry may be a megabyte. A head now says whether it has had a long page, and such an item is weighed whole.
  `small_writes_to_a_large_set_hold_up_no_other_key` had failed for the opposite reason: its changes had become light, so the log took all 200. It now has long members, and its old set has a test of its own.
- **Two seeds of the new workload failed, and both were the simulation's own faults.** In one, a router died during a commit, and a refused request was recorded in place of the commit's last write.
  In the other a rebuild never ended. That log could pin only 32 KB, and seems to have had more than that unapplied in a cell without a quorum. A real server pins 512 MiB, and stops proposing at 4 MiB unapplied. The workload now has 32 times the log.
- Comparing with Redis 7.2 found that reversed ranks counted from the wrong end, and that a sparse sketch could take the last byte of a run of zeros for a run of values.
- Redis 7.2 answers `LSET` with an index of -(2^63 - 1) as if it were small. Huddle says that it is out of range, so the comparison leaves that out.

A page that isn't in memory is read by the thread that needs it, without a fetch. A cold collection of 16 MiB is thousands of such reads when it moves. That hasn't been timed.
