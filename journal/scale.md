# What broke on the way to Tallow

**The problem.** Every part had been tried on a few dozen servers with a few thousand items each.
We listed what we expected to break at full size, and measured each. The figures and their commands
are in [the log of large clusters](runs/0.3-scale.md). This is what we changed, and what we got wrong.

## Suspects that were innocent

| we expected trouble from | what we found, on 8 cores at the time |
|---|---|
| 400 routers, each connected to 333 cells | 0.16% of a core for a server, and 4.5% for the coordinator |
| whole maps, outlooks and overviews being sent | they are in those figures |
| a feed of 50,000 moves a second | 1.3% of a router's core |
| all gateways restarting together | 40 took four leaders to 58% of a core, for 5 s |

Those gateways had room for every displaced item. Where they hadn't, they loaded almost no hints, and
stayed at twice the usual fan-out. Cells now [list what is being read](hints.md#starting-in-an-old-cluster).

## A restart would have ended in a rebuild

A server checks its whole table when it starts: 22 s for 5 million items, so about 65 s for 15 million.
Its peers kept 32 MiB of log for it, which is 27 s of Tallow's writes and moves. So every restart would
have ended in a snapshot, with seven more minutes away and twice the disk.

Peers now keep a sixty-fourth of the table's size, up to 512 MiB (256 since [bug 62](bugs/62-refused-writes-go-to-followers.md)), and only while somebody lacks it. The
check and the allowance then grow together. We found this by arithmetic. The largest cell that we
could run restarts just inside the old bound, so only a scenario test shows the fix.

## A snapshot waited for the disk once for each value

Values of 2 KB lie on pages of their own, all over the file, and LMDB's read-ahead is off. The server
that gives a snapshot now asks the kernel for the next page's values while this page travels. Two idle
cells, side by side, each with 21 GB on disk and 16 GB of memory, over the same 15 s:

| the giver | the new table grew by |
|---|---|
| `a2f532d` | 53 MB/s |
| with the prefetch, `0b09bd8` | 144 MB/s |

They were different machines, and their caches held different things, so the ratio is rough. It
matters because a rebuild that outlasts the log kept for it starts again.

## A bulk load starved a rebuild

This is 0.2. [Transfers](transfers.md) have since changed, and need far less log.

We saw that happen. While we loaded 120 MB a second into a cell, one follower fell behind, and began
its snapshot nearly twenty times. It finished only after the load.

Keeping more log would only put that off, since the log is in memory. So the leader now slows its
proposals (`replica/src/catch_up/throttle.rs`). A quarter of the log that it may keep is free. Half is earned as
the peer takes the snapshot, and after that the peer must gain ground. A trickle of 1 MiB a second
always passes, so that a slow or dead peer can't stop its cell. We built no other rule.

In the next load, of 100 MB a second, one follower fell behind by itself, and we wiped the other. Each
was rebuilt with one snapshot, the wiped one in 40 s, while the load fell to about a tenth.

    cargo test -p huddle-replica rebuilt

What is still weak:

- Nothing keeps a follower from falling off the log in the first place. In a bulk load a hiccup of a
  second or two is enough, and its snapshot then needs room beside its table.
- A rebuild at Tallow's size and load would take 13 to 16 minutes on our machines. With the 1 GiB of log
  that we first allowed, its writes would have been slowed from the sixth minute, and the log would have
  run out near the end, at every try. A rebuild may now keep a sixteenth of the table, up to 2 GiB. That
  slows nothing for 18 minutes, and lasts for 25. This is arithmetic, and a test of it
  (`cargo test -p huddle-replica tallow`): we had no disk that could hold such a cell.
- The leader gives the snapshot, and is the busiest server already.

## A collapse, and a fix that wasn't one

Our first run on the large cells offered the full rate at once, to cold caches, while every set was
gathering. Answers fell to a few a second, with both leaders at 100% of a core. We guessed that a
backlog of reads delayed the followers' leases, and ended each router's turn after 100 µs. On one
machine with 8 cores:

    huddle up --servers 6 --dir cluster --move-budget 1000000 --capacity 16GB
    huddle bench builtin:tallow,scale=0.25,hours=1 --gateway 127.0.0.1:6379 --direct --copies 0 \
        --clients 12 --rate 12000 --warmup 0 --seconds 12 --force-moves 750

| | answered a second | errors |
|---|---|---|
| `0b09bd8` | 4,308 | 78,871 |
| short turns (never committed) | 4,338 | 79,296 |
| `08fb2ce`: cheaper reads, and moves that give way | 11,999 | 0 |

So we took the guess to be wrong, and dropped it. When we repeated the cold start on the large cells,
they collapsed again, and the guess turned out to be [a third of the answer](cold-caches.md).

## A refused offer still costs its target

In a storm, the target's capacity and inbound rate held, and its p99 rose ninefold. An offer carries
its values, so the limit on what a cell *admits* was no limit on what it *receives*. A source now
holds an operator's orders back while it has its share of the target's burst under way.

| read p99: before, while filling, when full | at 16 MiB/s | at 1.5 MB/s |
|---|---|---|
| `08fb2ce` | 3.0, 27.7, 30.8 ms | 3.6, 13.8, 7.7 ms |
| paced, `6987c97` | 3.9, 20.0, 8.9 ms | 3.3, 11.9, 11.9 ms |

One run each. It helps at the default rate, shows no gain at the low one, and doesn't reach 2x.

We expected that asking before sending the values would cure it. We built that later, and it was the
smaller part of the cure: see [storms](storms.md).

## Mistakes in measuring

- We sized the large cells to fill their disks, and forgot that a server grows while it gives a
  snapshot. The leader ran out of room, so the rebuild was measured again on smaller cells.
- We ran 1,000 servers at a fan-out of 95 on a machine that other work kept filling, three times with
  the same options. Its load reached 150 to 460. Fan-out was 6.2, 17.3 and 7.8 against the simulator's 3.3
  (`61f0ea4`, `08fb2ce`, `39e3304`), and 11,000 to 81,000 reads failed. We feared a real overload. With the
  machine nearly to itself, `1f52598` matched the simulator and failed nothing, with values eight times as large.
- `--force-moves` starts from the same sets each time, so a second run orders them to where they
  already are. We asked for 750 moves a second and got 183. The tables give the moves that happened.
