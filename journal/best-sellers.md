# Why did one cell set the peak of `tallow`?

**The problem.** We rehearsed the [large run](runs/0.3-scale.md#tallows-rates-all-at-once) on 48 two-core machines, with
Tallow's rates for each server and values of 512 bytes. The p99 passed 20 ms at about 23,000 queries a second, while the
average machine was a quarter busy. Each server's counters showed why:

| 48 routers, 25,000 queries a second | visits a second | other messages from routers | cores of its machine |
|---|---|---|---|
| the leader of cell 6 | 5,950 | 3,456 | 1.35, which is all that these machines give |
| its followers | 3,800 | 1 | 0.89 |
| the mean leader | 836 | 400 | 0.65 |

Placement had gathered the best-sellers at one cell. Without copies that is right, since it saves a visit or two of every
query. But each write to one of them revokes a copy at every router, and each router then fetches it again, and all of that
falls on one leader. More servers would not have helped at all.

Balance should have broken that cell up, and failed for two reasons. It judged a cell by the mean of its three servers,
which hid the full leader. And it shared the cell's load out among items by their reads, so a best-seller, which is
read alone, seemed about a twelfth as heavy as it was. The cell shed whole sets instead, which didn't help.

## What was tried

Commit `675e9af` has the options behind environment variables. Each row is one run on a new cluster, on the same machines,
in this order. It is the last 20 s at 39,600 queries, 3,950 writes and about 6,000 moves a second. Nothing failed.

    scripts/machines.py client --part J/12 --at T -- builtin:tallow,scale=1.2 --draw-part --direct --load none \
        --value-bytes 512 --clients 33 --rate 3300 --ramp 25 --warmup 20 --seconds 30 --force-moves 280 --scattered

| 396 routers | fan-out | p50, p99 of reads, ms | p99 of writes |
|---|---|---|---|
| as it was (`K_STAY=0 K_REV=2 K_BUSIEST=0 K_VISITS=0 K_PASS=0`) | 3.5 | 6.0, 123 | 156 |
| shed by visits, judge by the busiest server, and send the feed in passes (`K_STAY=0 K_REV=2`) | 3.8 | 4.2, 41 | 116 |
| and a copy must answer 5 reads to pay, not 2 (`K_STAY=0`) | 4.0 | 4.4, 32 | 43 |
| **and a shared item that is copied stays where it is** (`K_STAY=3`) | 4.2 | 5.0, 27 | 38 |
| the same, but 2 reads pay (`K_STAY=3 K_REV=2`) | 4.2 | 7.5, 38 | 51 |
| **48 routers** (`--clients 4`) | | | |
| as it was | 2.1 | 2.1, 36 | 34 |
| **all the changes** | 2.2 | 2.0, 8.0 | 17 |

We kept all of them. The three in the second row were not measured apart. **They raise fan-out,** and the average machine's
CPU by 6 to 12%, to lower the busiest one's. The last change does so even in an idle cluster, if it has many routers.
This is `huddle simulate`, with its default copies:

| fan-out | as it was | 5 reads | and copied items stay (`K_STAY=1`) | **and only if they are shared** (`K_STAY=3`) |
|---|---|---|---|---|
| `tallow,scale=0.5,hours=1 --servers 399 --rate 150 --move-budget 60000` | 1.53 | 1.54 | 1.54 | 1.53 |
| the same, `--routers 48` | 1.84 | 1.88 | 1.86 | 1.84 |
| the same, `--routers 400` | 2.75 | 2.54 | 3.83 | **3.83** |
| `bazaar,scale=0.3 --servers 399 --rate 90 --move-budget 900` | 21.0 | 21.1 | 21.2 | 21.1 |
| ego-facebook, `--servers 120 --passes 20 --move-budget 60000` | 1.69 | 1.66 | 1.99 | 1.66 |
| online-retail, the same | 1.61 | 1.65 | 1.74 | 1.73 |
| `contended,scale=0.15 --servers 120 --rate 45 --move-budget 6000` | 1.83 | 1.82 | 3.04 | 1.82 |
| `overlap`, the same | 2.14 | 2.16 | 2.52 | 2.15 |

Six other workloads changed by 2% or less. On 16 cells, shedding alone comes close. We chose to keep the items apart
as well because shedding takes seconds for each group, and on 133 cells it would have to split the heap dozens of times.

## The feed

A leader sent its feed to all routers at once, 25 times a second. With 396 routers an almost idle leader's machine used
0.40 of a core against its followers' 0.22, and the p99 was 10 ms where 48 routers had 6 to 8. It now sends to 32 routers
every 10 ms. So up to 128 routers hear as soon as before, 400 hear every 130 ms, and a leader sends at most 3,200 a second.

## What is left: one hot key

On `tallow` one query in 36 writes a best-seller, and each query reads three. So with 400 routers a copy answers
2.7 reads before it is revoked, whatever the rate, and copies can't help. The best-seller of all is in three queries
of ten, and its cell must answer all of those. This is one key of 256 bytes, on three servers, read by 198 routers:

| reads a second | 12,000 | 37,000 | 63,000 | 88,000 | 140,000 |
|---|---|---|---|---|---|
| p99 with 2 cores a server, ms | 4.7 | 26 | 32 | 41 | 87 |
| with 4 cores | 3.3 | 4.0 | 6.3 | 8.9 | 12 |

    echo a > one.trace
    scripts/machines.py client -- one.trace --value-bytes 256 --load-only      # once; then on 22 machines:
    scripts/machines.py client --at T -- one.trace --direct --load none --copies 0 --clients 9 --value-bytes 256 \
        --rate 7000 --ramp 30 --warmup 0 --seconds 30

Letting followers grant copies too would about double a cell's capacity for such a key. We didn't build it.

## Wrong guesses

- We expected the feed to be the limit with 400 routers, since it is 10,000 messages a second from each leader. It was the smaller problem.
- An earlier run had seen the busy cells ([separate-machines](separate-machines.md)), and put them down to the slow network.
- The run on one key reported eight stale reads, each a client's first. All 22 clients had loaded that key at once, and the
  checker allows only one writer for a key: each "stale" value was another loader's, of the same instant. The command above loads it once.
