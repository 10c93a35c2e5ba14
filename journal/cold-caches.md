# A cell with cold caches

**Chosen:** routers' requests get the server's thread for only 2 ms at a time. A connection that
is 100 ms behind has its reads refused, and the router then holds the rest back. A read that stalls
asks the kernel for all its values at once.

Since 0.3 such a read is [set aside](reading-threads.md#not-waiting-for-the-disk) before it stalls.

## The problem

Offered Tallow's rate with nothing in the kernel's cache, [large cells](runs/0.3-scale.md#large-cells)
stopped answering. We expected the disk: a query waited for 110 values in turn, and those disks give
19,000 reads a second one at a time, against 120,000 when asked for 110 together.

That was only the trigger. Twenty seconds in, the server that we profiled was idle 85% of the time.
Followers kept losing their leases, so reads went to the leader, which was too busy to renew them.

## What each step did

Two cells of 5.5 million items, 4,500 queries a second, all six caches emptied. The command is that of
[the log of large clusters](runs/0.3-scale.md#large-cells), with no warm-up and `--force-moves 1600`. One run each, and each row adds to the one above.

| | queries answered | times that a server lost or regained its lease or role | after a minute |
|---|---|---|---|
| `1f52598` | 7% | 42 to 166 | still failing |
| read ahead, as in `cbfb430` | 12% | 22 to 202 | still failing |
| rounds of 2 ms, as in `b1bb69b` | 1% | 0 to 2 | still failing |
| refusals, as in `c54174a` | 79% of 48 s | 0 to 8 | no failure after 26 s |
| `c54174a`, freshly loaded, with six client machines instead of three | 92% of 70 s | 0 | no failure after 13 s |

**Reading ahead** cut a server's waits for the disk from about 330,000 to 90,000. Most of those left
should be leaves, whose place LMDB doesn't tell. So opening a table now ends by fetching its tree again.
To ask the kernel about every value would cost each read a system call, so a batch watches the clock.
Our first limit, 40 µs for 16 values, was wrong: a profile showed it firing on a warm table, where
a look-up takes 3 µs. It is now 100 µs for 8.

**Rounds** kept the leases. While some task is ready, tokio looks at its sockets only once in 61
turns, and a turn was up to 64 reads. [An earlier try](scale.md#a-collapse-and-a-fix-that-wasnt-one) at short turns
had shown nothing, and we had dropped the idea. Alone it made things *worse*: all three servers now
worked flat out on requests whose deadline had passed, and routers sent each to all three.

**Refusing** old reads ended that. A request carries no time, so the server goes by how long its
connection has gone without being empty. A router tries a refused read again within 20 ms, which
would be a flood of its own. So after a refusal a server may owe it only four reads, and one more for
each that it serves. We built those two together, and didn't measure them apart. Writes are never
refused for their age, and none failed in the last two runs.

## What it costs when all is warm

Twelve servers on one machine with 8 cores, fresh for each run, alternating with `1f52598`:

    huddle up --servers 12 --dir /dev/shm/cluster --move-budget 10000000
    huddle bench builtin:steady,scale=0.2 --gateway 127.0.0.1:6379 --direct --copies 0 --clients 8 \
        --load read --settle 20 --warmup 1 --seconds 8

Neighbouring runs differed by -1.5, +1.4, -14, -0.5 and +1.7% in queries a second. The machine slowed
between the runs of the third pair, and stayed slow for both programs. With `--placement hash` and
`scale=0.1` it was -0.6, +47, -1.6, -0.3 and +25%, as the machine changed speed twice more.

## Known limits

- For the first seconds, as few as 2% of the queries are answered in time.
- One request is never interrupted. A huge one on a cold, slow disk can still outlast a lease.
- A restart reads the whole table through the cache. If it doesn't fit, that pushes the hot items out.
