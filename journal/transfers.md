# Rebuilding a replica without hurting the giver

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `rebuild.py`.*

## The problem

In 0.2 the giver froze one view of its table, and sent it page by page. In the largest cell that we ran
([the log of large clusters](runs/0.3-scale.md)) that went wrong in three ways. The table can't reuse space while a view is
open, so it grew by 10 MB/s until the disk was full, and the cell was down to one server. The log since
the view stayed in memory, over 1 GB of it. And pages were read from a cold disk on the thread that
answers reads, whose p99 rose to 1.2 s.

## Options

- **Drop the transfer when the disk is nearly full.** It saves the giver, but the rebuild never ends. Not built.
- **Slow the writes as the table grows.** The users pay for minutes. Not built.
- **Scan the live table, and replay the log over the result.** Commands have conditions and increments,
  so replaying one twice is wrong. Not built.
- **Pre-copy,** as virtual machines are migrated, which avoids the problem. The scan moves to a new view
  every second, or after 4 MiB of changes. Keys that it has passed, and that changed meanwhile, are sent
  again. Once the scan is complete and at most 32 MiB of those are left, the view is kept until they
  have gone. The peer then holds exactly that view (`crates/replica/src/catch_up/transfer.rs`).

So the table holds back about one checkpoint's worth of space, however long the rebuild takes. A peer that
asks for nothing for 1 s holds back none, and no log. Writes are throttled only while more than 256 MiB waits to
be sent again, or as much log. Towards the end both limits fall, so that the peer gains on the writes.
Since 0.5, [heavy writes also give way](bugs/62-refused-writes-go-to-followers.md), and [a command counts for its items](bugs/63-rebuild-beside-small-changes.md).

Pages are read on a thread of their own, which rests for as long as each read took. Each costs a round trip, so since 0.5 they grow
from 256 KiB to 2 MiB while the peer needn't ask for any twice.

## Figures

    scripts/rebuild.py --items 400000

One cell with a cold cache, 400 reads a second at the leader, and 4 MB/s of overwrites:

| | rebuilt in | p99 of reads | the giver's folder grew by |
|---|---|---|---|
| 0.2 (`2435b44`), one run | 8 s | 9.2 ms | 107 MiB |
| now, three runs | 11 s | 7.4, 9.7 and 14.1 ms | 76 to 79 MiB |

**This shows the cost, and hardly the gain.** The rests make a rebuild a third longer. We had expected 0.2 to
do badly here, but 800 MB on a quick disk is too little to hurt it: the 1.2 s came from 5 million items at
full load, with more data than memory. At 9 million items it is [now 12.6 ms](runs/0.3-scale.md#large-cells).

The growth above is mostly the log, and the holes that overwrites leave in any case. What a rebuild adds
depends on how long it takes, so here the new replica runs 1% of the time for a minute. One run each, in
memory, on a busy machine, so only the sizes count:

    scripts/rebuild.py --items 200000 --slow

| | the giver's folder | grew by |
|---|---|---|
| 0.2 | 831 MiB | 999 MiB |
| now | 651 MiB | 72 MiB |

That run also showed a wrong guess. We first throttled at 32 MiB to send again, and writes of 4 MB/s fell
11 s behind. The backlog costs only its keys in memory, so it may now be eight times that, and they don't.

## How it is checked

Every seeded test compares a rebuilt table with the history, and the fault simulation requires that keys
were sent again. `a_slow_transfer_keeps_no_old_view_of_the_table` fails on 0.2's design.
