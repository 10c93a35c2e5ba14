# Backups: through a gateway, key by key

## The problem

0.2 had no way to get data out, or in from Redis. And copies of the servers' folders are not a backup:
they are taken at different times, so an item that moved between two of them is in both or in neither.

## The options

Only the last was built. The others lost by argument.

| option | why not |
|---|---|
| Each cell's snapshot, with moves paused | The fastest, and each cell is of one instant. But moves stop for as long as it takes, open moves must be settled, and the file depends on the table's format. |
| The client library, straight to the servers | It saves a hop, but needs the cluster's own certificate, which can do anything that a server can, and a route to every server. |
| `SCAN`, `TYPE`, `GET`, `HGETALL` and `PEXPIRETIME` | A pipeline is a query, so placement would learn sets that nobody reads. It takes 16 scans of one shared order. And no Redis command writes a hash only if its key is absent. |
| **Two commands for whole items, `HUDDLE.DUMP` and `HUDDLE.LOAD`** | Chosen. |

A page is [a scan's page](scanning.md), of all databases at once, whose items are then read from their owners
in a query that teaches nothing. Its cursor means the same at every gateway and through every move. So a
retry is just the same question again, and ranges of cursors can be read side by side.

At first the pages still taught the *table*, which [packs](packs.md) values that are read together: a few
nightly backups would have packed them by hash. Such reads now take a way that it doesn't learn from.

Sizes aren't known beforehand, and 1,024 keys may weigh 1 GiB. The tool sizes each page by the last one,
aiming at 1 MiB. If that is wrong, the gateway drops the query at 4 MiB and lists an eighth as many.

[Snapshots](snapshots.md) later made a backup of one instant, read cell by cell.

## Scaling

At the target, one process with eight connections would take 3.6 hours for a backup of 4.1 TB, and 3 to 19 hours for a restore. Neither could resume.

| option | what we found |
|---|---|
| Each server writes its own part | It scales by itself, but needs storage that all servers can reach, and credentials for it on each. Not built. |
| A folder with a file for each cell | A folder can't take another's place atomically on every file system, nor be copied as one thing. One process gains nothing from it. Not built. |
| **One file for each process, and *shards* for several** | Chosen. Pages are compressed side by side, and only the append takes a lock. |

Shards must share an instant. If each began one under an agreed name, a late shard could begin a second, and all would succeed with a set that can't be restored. So one process holds the instant, and its exit code
speaks for all. A new shard never replaces an old one, since its siblings may fail.

Each frame ends with its part's bookmark, so a draft is its own record of progress. `--resume` is not the default, because the result lacks writes that were confirmed before that command began.
Cells wait for a silent backup about as long as it has run, which is what starting again would cost, unless something waits for them. A restore doesn't resume: it would have to trust that nothing has changed.

`scripts/backup_speed.py PROGRAM --items 500000` on one machine of 32 cores, with 48 servers and 1 GB of items, in seconds. Three runs each, alternately. Those in brackets waited minutes in all for their host's CPUs.

| | 0.5 | 0.6 | gain, best against best |
|---|---|---|---|
| backup, one disk for all | (4.87), (1.73), 1.36 | (1.46), 1.20, 1.24 | 1.1 |
| restore, one disk for all | (10.6), (9.46), 6.37 | (6.54), 5.45, 4.55 | 1.4 |
| backup, in memory; 0.6 with four gateways | (1.41), (1.64), 1.19 | (1.54), 0.65, 0.70 | 1.8 |
| restore, in memory; likewise | (7.80), (6.57), 4.08 | (3.65), 2.74, 2.62 | 1.6 |

**We had aimed at five times, and missed.** We had taken 0.5 for one slow stream, but on a quiet machine its eight connections already move 740 MB a second, and keep 8 to 13 cores busy in a restore.

- A restore sends 7.2 GB to the disk: three logs and three tables. The disk takes 2.1 GB a second of long writes, so 4.55 s is 76% of its limit, and 5.45 s is 61%.
- A restore takes about 60 s of CPU, four fifths of it in servers, so 32 cores need 1.9 s. The profile is flat. Dropping the round that asks for versions would help most, and would reopen [bug 90](bugs/90-late-write-of-a-restore.md).
- A backup takes 8.5 s of CPU, against 6.0, for a file of half the size. It is at neither limit: the disk needs 0.25 s, and so do the cores. We didn't find out what it waits for. In so short a run, half of the tool's time is in the kernel, much of it for new memory.

Afterwards we made the tool read replies 128 KiB at a time, and not 8, and keep its compressors. Together they cut its CPU for 100,000 items from 0.49 and 0.68 s to 0.34 and 0.47 s, on a busy machine. They weren't timed apart, or on the quiet one.
Shards are what should make the time fall with more machines. They are tested as processes of one machine, and were never timed on several.

### What it waited for: new memory

A profile of each process showed it. A page was *just over* 1 MiB, the size from which a gateway maps every buffer afresh, and its reply grew by doubling.
These are µs of CPU for an item of 2 KB, in three alternating runs on 12 servers of a crowded machine.

| | the gateway | the leaders | the tool |
|---|---|---|---|
| before | 3.2; 3.3; 3.6 | 4.7; 4.8; 4.9 | 3.9; 4.0; 4.5 |
| pages of 448 KiB, listed only that far, decoded in place, and encoded into one allocation | 1.4; 1.5; 1.7 | 3.5; 3.9; 4.3 | **6.2; 6.5; 6.6** |

**The tool got worse.** glibc keeps twice the largest buffer that it has seen, and a page takes about three. So each thread gave its memory back after each page, and faulted it in again: 34% of the tool's profile.
It now sets the allocator as the gateway does. We didn't time that apart.

With both, a backup takes 0.65 s where it took 1.2, and is [three times as fast as 0.5's](runs/0.6-writes.md). It takes 6.6 s of CPU, of which compression is the largest part.
A restore's profile is that of a load, plus a placeholder that is written and replaced for each key. It gained only what loads did.

## What is dangerous is a backup that succeeds

A nightly job goes on running after a disaster. While a cell is down it fails, which is harmless. But a
write-off makes the cell's keys absent, and so does a new, empty cluster at the same address. The next run
would then replace the only copy of those keys with a sound file that lacks them.

- A backup that spans a write-off fails.
- A file records its cluster and its lost cells. If either differs, the earlier file is kept under a second
  name. Refusing to run would have protected it too, but would leave the surviving data without backups.

We assumed that `HUDDLE.STATUS` knew of a write-off once it was confirmed. [It didn't](bugs.md).

## Writing twice

A gateway never resends a write whose outcome is unknown. A restore does, or any election would end it.
Both tries store the same item, so the risk is that either is applied over an application's newer write:
[the first](bugs/90-late-write-of-a-restore.md), or [the second](bugs/155-restore-writes-a-key-twice.md). The report counts them.

An expired item is left out, not written. Writing it would delete the key, and with it a newer value.

## Import

`DUMP` would need a parser for each of Redis's encodings, and replication a right that hosted services
withhold. So it scans, and reads each value together with its expiry in a `MULTI`. It asks for types and
sizes first: one `HGETALL` of a hash of gigabytes would stop that Redis, for a key that we then skip.

## Checked by

    cargo test -p huddle-backup                       # every cut and flipped bit of a file
    cargo test -p huddle --test cluster backups::     # real processes
    .ci/stock/run target/debug/huddle DataInAndOut    # a real Redis; passwords and TLS

One test makes backup after backup while keys are written, deleted and moved, each leader and the gateway
are killed, a leader is paused, and a cell is drained. Each file is checked key by key against what had been
confirmed before it began, and sent before it ended. It catches the planted bug `ScanSkipsPointers`.

## Known limits

- A plain import reads Redis over one connection.
- There is no incremental backup.
- A backup can't leave out a cell that is down: write it off first.
- The order of a backup's syncs and rename has not been tested with power cuts.

## A cell that is removed during a backup

A backup once asked a removed cell for its pages for a minute, and gave up. A cell that has a backup doesn't seal itself, so we had thought that impossible.
But it may have sealed itself just *before*. The map still lists it, so it takes part in the cut, and the coordinator removes it on a report that was already on its way. It may also have given the backup up, and sealed itself afterwards.

The client can't tell which. In the first case the cell had nothing, and in the second its items are missing. So a removed cell counts as one that has given the backup up. The tool empties its file and begins again under a new id, so the result is of one instant.
Not reporting the seal during a backup would only narrow the race, and was not built.

`a_cell_that_is_removed_during_one_had_nothing_at_its_instant`, in the node's tests, plays the race. `backups::removed_cells` gives the real tool a removed cell to read.
