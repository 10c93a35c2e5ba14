# Reads on every core, and never waiting for the disk

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `read_path.py`.*

**Chosen:** reading threads own the data port's connections, and answer from a frozen state of the
replica that the node's thread publishes (read-copy-update). A read, a log entry or an offer whose
records aren't in the kernel's cache waits for a pool of threads, while everything else goes on.

## The problem

One thread did everything. It was over half busy at the share of one server of our model shop, so a
cell could only just lose a server. It also stopped for every page that wasn't cached, and
[once lost its leases that way](cold-caches.md).

## How threads share a replica

We built the last of these. The others were judged on paper, from a profile of the one thread.

| design | why not, or why |
|---|---|
| the node decides each read, and other threads only check and send the values | a third of the work stays on one thread, and every read costs two more wake-ups |
| the node behind a lock for readers and one writer | a reader that is descheduled stops the thread that renews the lease, and the ledger's work stops all readers |
| a lock for the table, and atomics for the lease and the pending keys | "absent" needs the slots and the table at one instant, so it needs a protocol of its own |
| **a frozen state, replaced whole** | nobody waits for anybody, and safety needs no new argument |

The argument is in `cell/src/reading/reader.rs`. The node publishes *before it sends anything*, so the
published state is that of a replica which was paused just then, and pauses were already safe. That
leaves no interleaving for `loom` to explore: the hand-over is one atomic pointer (`arc-swap`). What
can go wrong is the order of publishing and sending, and that is a matter for the simulation:

    cargo run --profile checked -p huddle-fault-sim -- --reading-threads
    cargo run --profile checked -p huddle-fault-sim -- --reading-threads --plant PublishAfterSending

There, reads go on while the node's own thread stands still. The planted bug broke 52 seeds of 60.

Freezing is cheap because nothing large is copied. A commit of the file and a sealed layer never change.
The open layer has a twin in a persistent map (`rpds`), which exists only if there are reading threads.

| one server, 110 values of 2 KB a query, three runs | queries a second | p99, ms | all three servers' CPU a query |
|---|---|---|---|
| 0.2 (two runs, just afterwards) | 5,520; 5,740 | 4.6 to 5.0 | 173 to 181 µs |
| `--threads 1` | 7,842; 7,694; 8,402 | 3.3 to 3.8 | 119 to 131 µs |
| `--threads 3` | 23,613; 21,501; 21,691 | 1.4 to 1.6 | 133 to 147 µs |

    # at 5475451, on a quiet machine with 32 cores
    scripts/read_path.py 1=huddle,--threads=1 3=huddle,--threads=3 --servers 3 --scale 0.3 --clients 20 \
        --learn 4 --seconds 3 --bench-arg=--reads=leader

That is 2.8 times, and 2.6 in the worst pair. The three threads are beside the node's own, which still
keeps the ledger, so the server used about 3.1 cores.

**Many servers on one machine.** With `--threads 1` nothing is published, and the node answers as before.
`huddle up` gives each server its share of the cores, which is 1 once there are over half as many servers
as cores. A reading thread starts with its first connection, and a read wakes no other thread. A write
costs two more wake-ups.

## Not waiting for the disk

LMDB can't say which page a search will touch next. So reads now walk its tree themselves
(`store/src/table/tree.rs`), and can ask `mincore` before each page. LMDB still does all the writing.

- **Asking about every page** would add up to nine system calls to a look-up of one key, of a visit that
  takes 15 µs. So while all is cached, one key in 32 is checked, and one in each large read. That is
  1.2% of a server's profile. A miss turns on checks of every key, until 65,536 in a row were cached.
- **The stopwatch of 0.2** noticed a stall only after it, and then went on waiting. It is gone.
- **The pool only loads pages.** The read then starts again, with a new check of the lease. So the pool
  holds no state that could go stale, and the simulation needn't know of it.
- **An entry's fetch starts when it reaches the log,** and so mostly passes during its sync.

[Packs](packs.md) has the figures for a small cache.

## Known limits

- "Never" is not quite true. When the cache first goes cold, a thread waits for up to about 32 keys before
  it notices. A page can be evicted between the check and the read. Scans of keys (`SCAN`, hints,
  handovers, the sweep of expiries) and the leader's choice of what to move still read leaves of the tree
  on the node's thread, in bounded batches.
- A connection stays on one thread, so a server uses no more threads than it has routers.
- Reads that ask a leader for a copy, need a staged item, or find an expired one go to the node's thread.
- When the node's thread falls behind, the ledger sees only 512 reads for each of its turns.
