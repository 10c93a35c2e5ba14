# Making reads fast

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `cpu_cost.py`.*

[0.3's benchmarks](runs/0.3-benchmarks.md) have the results. This is how we got there, at 399 servers on one
32-core virtual machine with one disk. Its host had other tenants, and most trials below are single
runs of a few seconds on different machines of that kind: trust large differences only. Those that
changed several things at once say so. To repeat one, build the commit and run

    scripts/compare.py --servers 399 --rows steady --systems huddle --rounds 1 --closed-only

with `--rows tallow` or `--rows moving` as needed, and `perf record -a -g sleep 2` beside it. Variants
that lost were never committed.

## Where we began

Just before `v0.1.0`, with reads from any replica, `steady` ran at 34,000 queries a second in a
closed loop, and Redis placed by hand at 41,000 to 43,000. We had expected trouble from the size
itself: elections, descriptors, slow gathering. There was none. The cluster started in 2 s, used one
core when idle, and gathered from a fan-out of 63 to 1.0 in about 10 s.

`tallow` ran at 11,000 to 14,000, with a p99 of 23 to 25 ms. The two had different causes.

## `steady`: don't copy

The servers had 61% of the profile: 11 points in `malloc` and `free`, 10 in checksums (mostly
waiting for memory), 3 in copying, 6 in LMDB, and 5 in the kernel's copy to the socket.

| option | closed loop | CPU µs a query | |
|---|---|---|---|
| a copy of each value, looked up one by one | 34,000 | 793 | |
| lend values from the memory map; locate all, then prefetch and check; AVX2 checksum; thin LTO; mimalloc | 44,900 | 587 | |
| the same without mimalloc, with one allocation a reply and a reused receive buffer | 42,100 | 625 | kept |

- **One buffer for a reply** was not built. With 399 processes that buffer would be cold every time.
- **Lending** pins an LMDB commit, so a slow reader could make the file grow. So whatever the socket
  doesn't take at once is copied, and no pin outlives one turn of the event loop.
- **Every value is still checked on every read.** `twox-hash` computes the same XXH3, so the disk
  format is unchanged. With prefetching, checksums fell from 10% of the profile to 1.5%.
- **mimalloc** was a wrong guess. Side by side on one (noisy) machine it gave 35,900 and 32,300,
  against 34,200 and 33,900 for glibc's, and a server's own memory was 23.5 MB against 9.6 MB.
- The reused receive buffer is what the benchmark's Redis client already had.

What is left is mostly the kernel: two copies of 220 KB, and two wake-ups.

## `tallow`: don't wait, and don't sync

**Parked reads.** A follower held back any read of a key with an unapplied write, for up to 10 ms.
Writes took 20 ms, so it then refused, and the router shunned it. Now it answers for the other keys
and says "ask the leader" for that one. That costs a visit, and counts in fan-out. To make it rarer,
an entry counts only once the follower has told the leader that it holds it: before that, nobody can
have applied it. The p99 fell from 23 ms to between 9 and 16. We considered a separate round that
fences followers after the commit, but that is four more messages for every write.

**Syncs.** A sync costs this machine about 200 µs of CPU, mostly in the locks of its one disk queue.
We had blamed writes, but a move is five entries on three disks, and one more at every home, and a
drifting set is gathered one or two items at a time. So moves made most of the syncs.

| option | closed loop | p99 at a fixed rate |
|---|---|---|
| checkpoint the table within 5 s | 12,700 | 335 ms at 15,000 |
| within 40 s | 17,300 | 161 ms at 15,000 |
| the same, another machine | 14,600 and 18,200 | 525 ms at 14,000 |
| and a move's entries linger 60 ms, to share a sync | 23,600 and 21,100 | 4.4 ms at 14,000 |
| no lingering, with data in memory (**not durable**; it shows the disk's share) | 31,000 | 1.6 ms at 14,000 |

We kept checkpoints within 30 s while entries keep coming and within 5 s once they stop, at random
times. An entry lingers for ten times as long as the last sync took, and at most 80 ms, so a fast
disk delays nothing. Writes never linger. The price is that each step of a move may take that much
longer, and that a restart replays up to 30 s (at most 8 MB) of log.

**Telling homes.** With whole sets moving at one item per six queries, the p99 of reads went from
2.3 ms to 130 ms: one move makes entries in about 85 homes. Nobody waits for those, so they now
linger up to 250 ms. We also found that every pong made Raft send what lingered. With both changed,
the p99 while moving was 3.1 ms.

**Tried, and not kept:**
- Cheaper syncs. In a test of 100 processes that append and sync, one cost 194 µs in a file that was
  only allocated, 150 µs in one already written, and 130 µs with direct I/O. That is about 5% of the
  profile, for which we would have had to replace the log engine's file layer.
- A lower priority for the disk's threads. At 18,000 a second, reads still had spikes of 27 ms, and
  the median write went from 7 ms to 23.

**Small things, not measured alone:** routers renew copies' leases 120 ms ahead instead of 250; recent
changes have a hash index.

## `tallow` again: no one thing is left

A profile of the servers at 399 was flat: waking and sleeping 16%, finding and checking values 17%,
writing to sockets 14%, the allocator 10%. The log's threads added 15% more. For each query the servers
woke about six times. Alternating runs can't see a few percent, so we ran the variants *at the same
time*, on 48 servers at 1,500 queries a second, where noise costs them alike:

    scripts/cpu_cost.py OLD NEW

A query of `steady` took 520 µs of the servers' CPU, and one of `tallow` 1,050. From `drift`, each moved
item costs about 4 ms of that, so moves are nearly a third of it. Two or three rounds each:

| option | servers' CPU a query | fan-out | |
|---|---|---|---|
| a follower's evidence rides with its next word to the leader, instead of a 20 ms timer | -1% to -7% | within 0.03 | kept: it is also less code |
| mimalloc; jemalloc; glibc with huge pages | +3% to -5% | same | no |
| feeds every 200 ms instead of 40 | no change | +0.06 | no |
| don't advance the node after a read or a renewal | -1% to -6% | same | no: the shell would need to know which inputs matter |
| entries that only tidy up wait 250 ms from when they are proposed | 0 to -2% | same | no |
| and a move's other entries rest the disk for 60 ms, however fast it is | -7% to -8% | +0.01 to +0.06 | no |
| and wait at least 30 ms | -8% to -11% | -0.01 to +0.04 | no |

The last two help only while the disk is idle. At the peak, entries linger that long already, and at
Tallow's 225 writes a second in each cell they always find a write to share. They would also add
0.2 s to every operator's move.

We had expected to gain from *fewer, larger moves*. But a new set of 110 items comes from about 75
cells, and a move has one source. Two sets seldom share a source and a target within a second, so there
is nothing to gather them with. What is left is to take entries out of the move itself.

## Overload

Queues were bounded already: a router refuses beyond 262,144 keys in flight, a server stops reading
from a caller with 2 MB unsent, and a leader refuses writes when 8 MB are unapplied. Now moves also
give way to reads. When a leader finds 64 reads waiting, it starts at most 16 items a round for each
purpose. It doesn't stop them, since gathering is what ends most overloads. A target doesn't yet
decline offers because of its reads.

    cargo test -p huddle-node overload

Beyond the peak, Huddle does less than at it: offered 50,000 a second, a machine that could do about
34,000 answered 29,000 to 30,000, seconds late. Servers didn't shed requests that had grown old.
[They now do](cold-caches.md); we didn't repeat this run.

## A mistake in measuring

`compare.py` at first set the budget to a sixth of each rate that it tried. The sliding minute still
held the first gathering, so all moves stopped, and fan-out rose to 5. It now leaves the budget
fixed, and reports the moves that were really made.
