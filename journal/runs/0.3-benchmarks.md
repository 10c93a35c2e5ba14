# The benchmarks of 0.3

**This is a log of 2027-01-04, and its figures and defaults are 0.3's.** [BENCHMARKS.md](../../BENCHMARKS.md) has the present ones.

Huddle is faster than hashing when there are many servers and the same sets of keys are read again and again.
When sets are short-lived the gain is smaller. With a dozen servers there is little to gain, and it is often slower.

| values of 2 KB, closed loop | `steady` | `tallow` | `bazaar` | `ego-facebook` | `online-retail` |
|---|---|---|---|---|---|
| the traffic | sets never change; no writes | sets drift; best-sellers; 1 write for 10 queries | sets overlap, change and end; 1 write for 5 queries | [real, small and replayed](#real-traces) | [real, small and replayed](#real-traces) |
| servers, on one machine | 399 | 399 | 399 | 120 | 120 |
| queries a second | 44,895 (41,693) | 25,396 (22,365) | 8,972 (8,494) | 90,350 (77,605) | 63,188 (52,754) |
| over hash placement | 8.7x (8.2x) | 6.9x (6.8x) | 2.2x (2.1x) | 5.2x (4.9x) | 2.6x (2.5x) |
| over hashed Redis | 8.8x (8.4x) | 5.0x (4.9x) | 1.3x (1.3x) | 6.2x (6.0x) | 3.1x (2.5x) |
| over 0.2 | 1.0x (1.0x) | 1.1x (1.1x) | 1.7x (1.3x) | - | - |
| over 0.1 | 1.2x (1.2x) | 2.1x (1.9x) | 2.3x (2.1x) | - | - |
| fan-out; with hash placement | 1.0; 67 | 2.1; 71 | 11.2; 58 | 1.0; 21 | 1.0; 16 |

A figure is the median of its runs, with the worst in brackets. [Sizing](0.3-scale.md) has the runs on separate machines.

## Where it falls short

- **Small clusters are often slower than with hash placement.** On 12 servers, 13 of 29 workloads ran at under 0.95 of its rate,
  and the worst at 0.75. On 48 servers, 3 of 15 did, and the worst at 0.91. [Each was one short run](#12-and-48-servers).
- **Redis placed by hand is still faster** on `steady`. Huddle has 0.83 (0.83) of its peak, and 0.98 (0.98) of its closed loop.
  The aim was 1.15. Through gateways it has 0.50 (0.49) and 0.61 (0.58), and the aim was 0.8.
- **0.3 is little faster than 0.2 where sets last.** Its peak is 1.08 (1.07) times 0.2's on `steady`, and 1.13 (1.13) on `tallow`,
  where the aim was 1.4. A moved item still costs [more than a third](../loud-sets.md#three-figures-that-we-had-not-explained) of the CPU that it did.
- **Redis has the better p99 on `bazaar`:** 10 ms against 18 for reads, and 11 against 31 for writes. Huddle holds
  10 ms there only up to 5,360 queries a second, which is 60% of its closed loop.
- **Gathering makes load uneven.** At 399 servers the busiest used 3.0 times the mean CPU on `tallow`, and 4.2 on `bazaar`
  (at worst 9.3), against 1.6 with hash placement. Only a server that is really busy sheds load.
- **Moving delays the slowest reads.** With one scattered item moving for six queries, at 70% of the peak, the p99 rose
  [1.8 to 2.3 times](../loud-sets.md#three-figures-that-we-had-not-explained) at `3d426d3`. The aim was 1.25.
- **On 48 separate machines the gain was smaller, and the p99 worse** than with hash placement: see [sizing](0.3-scale.md#separate-machines).
- **These runs are short, and have an ample move budget.** The default is 60,000 moves a minute. At these rates `tallow` makes
  about 100,000 and `bazaar` 300,000, so set `--move-budget`. [Placement](placement.md#the-budget) shows what a short budget costs.

## Terms

- A *query* reads many keys at once, about 100 in the three models. Its *fan-out* is the number of servers that it reads from.
- *Hash placement* is Huddle with `--placement hash`, which never moves an item.
- *Hashed Redis* is as many Redis 7.0 servers, with the keys hashed among them. They have no disk and no replicas.
  Redis *placed by hand* has each set whole on one server, which is the best that any placement could do.
- In a *closed loop* each client sends its next query when the last is answered. The *peak* is the highest fixed rate
  that was held for 5 s with no error and a *p99* (the time within which 99% of reads are answered) of at most 10 ms.
- *Copies* are values that a client's router caches under a lease. Each may keep 2,000 by default.
- 0.1 is commit `0c09b54`, and 0.2 is `2435b44`. Each ran with its own client library. As in their own benchmarks,
  0.1 had no copies, and 0.2 had 2,000 except on `steady`.

## How it was measured

The commit is `1a1ed07`. The last build, `224c335`, differs from it only in how a replica rejoins or joins its group.
A virtual machine with 32 AMD EPYC cores and one disk ran the servers and 32 clients over loopback, and nothing else.
Each client has its own router, as with the client library. Options are the defaults, but for a budget of 2,000,000 moves a minute.

Each run has a new cluster, which sees each query of a model once, and each round has a seed that was never used before.
Only the items that the trace reads are loaded, and they fit in memory. A run warms up for 15 s (`steady` 10, Redis 3) and is
measured for 5. The search for the peak follows, and never goes above a rate that failed, so one stall can make a peak too low.
Every answer is checked. **No answer was wrong, and no request failed in a closed loop or at a peak.**

The systems alternate, and each ratio is of three pairs of runs from the same round. The first machine lacked Redis, which
cut its rounds short, so the other systems ran on a second one, beside Huddle again. Huddle's own figures are of all six runs.
[Every run](README.md) is kept. The journal says [how the benchmark measures](../benchmark.md).

## 399 servers

    git checkout a543db7            # release_figures.sh has changed since
    cargo build --release           # and install redis-server
    git worktree add ../0.1 0c09b54 && (cd ../0.1 && cargo build --release)
    git worktree add ../0.2 2435b44 && (cd ../0.2 && cargo build --release)
    export HUDDLE_0_1=../0.1/target/release/huddle HUDDLE_0_2=../0.2/target/release/huddle
    for seed in 611 612 613; do     # on the first machine, 601 to 603
        for workload in steady tallow bazaar; do scripts/release_figures.sh $workload $seed; done
    done
    scripts/report.py results.jsonl

All columns but the peak are of the closed loop.

| `steady` | queries a second | Huddle's over it | peak | Huddle's over it | p99 ms | fan-out | busiest / mean CPU |
|---|---|---|---|---|---|---|---|
| Huddle | 44,895 (41,693) |  | 50,601 (48,221) |  | 1.9 (3.1) | 1.0 | 3.3 (4.1) |
| through two gateways | 28,571 (25,476) | 1.60 (1.59) | 30,301 (29,555) | 1.69 (1.65) | 2.2 (2.7) | 1.0 | 3.2 (3.8) |
| hash placement | 5,324 (5,108) | 8.68 (8.19) | 3,611 (3,356) | 14.39 (13.63) | 12.5 (12.9) | 67.5 | 1.3 (1.4) |
| Redis, hashed | 5,222 (4,781) | 8.85 (8.45) | - | - | 12.8 (14.3) | 88.0 | 1.2 (1.2) |
| Redis, placed by hand | 46,293 (44,227) | 0.98 (0.98) | 59,859 (54,086) | 0.83 (0.83) | 1.9 (2.0) | 1.0 | 6.5 (7.0) |
| 0.2 | 43,634 (43,627) | 1.04 (1.04) | 46,416 (46,406) | 1.08 (1.07) | 2.0 (2.3) | 1.0 | 3.0 (3.2) |
| 0.1 | 37,601 (36,449) | 1.23 (1.19) | - | - | 2.3 (2.4) | 1.0 | 10.8 (12.1) |

| `tallow` | queries a second | Huddle's over it | peak | Huddle's over it | p99 ms | write p99 ms | fan-out | moves a query | busiest / mean CPU |
|---|---|---|---|---|---|---|---|---|---|
| Huddle | 25,396 (22,365) |  | 20,928 (19,570) |  | 5.9 (6.8) | 16 (20) | 2.1 | 0.07 | 3.0 (3.3) |
| hash placement | 3,543 (3,234) | 6.92 (6.81) | 2,885 (2,194) | 7.40 (6.75) | 26.8 (32.0) | 29 (32) | 70.8 | 0.00 | 1.6 (1.6) |
| Redis, hashed | 5,024 (4,537) | 4.99 (4.93) | - | - | 13.7 (15.0) | 15 (17) | 90.6 | 0.00 | 1.8 (1.8) |
| 0.2 | 23,215 (22,137) | 1.15 (1.07) | 18,942 (18,170) | 1.13 (1.13) | 6.6 (7.1) | 20 (34) | 2.0 | 0.07 | 5.8 (8.3) |
| 0.1 | 12,702 (12,439) | 2.07 (1.87) | - | - | 7.8 (7.9) | 60 (66) | 2.5 | 0.07 | 13.1 (14.1) |

| `bazaar` | queries a second | Huddle's over it | peak | Huddle's over it | p99 ms | write p99 ms | fan-out | moves a query | busiest / mean CPU |
|---|---|---|---|---|---|---|---|---|---|
| Huddle | 8,972 (8,494) |  | 5,360 (5,171) |  | 18.0 (21.4) | 31 (37) | 11.2 | 0.59 | 4.2 (9.3) |
| hash placement | 4,166 (4,095) | 2.19 (2.11) | 3,173 (2,524) | 1.76 (1.60) | 28.7 (29.3) | 30 (32) | 58.4 | 0.00 | 1.6 (1.6) |
| Redis, hashed | 6,836 (6,526) | 1.31 (1.30) | - | - | 9.9 (10.5) | 11 (11) | 68.8 | 0.00 | 1.5 (1.8) |
| 0.2 | 6,122 (5,415) | 1.66 (1.31) | - | - | 19.2 (23.3) | 157 (192) | 21.3 | 0.61 | 3.2 (4.0) |
| 0.1 | 4,138 (3,815) | 2.35 (2.05) | - | - | 28.8 (31.0) | 335 (551) | 18.5 | 0.72 | 5.1 (5.2) |

## Real traces

`ego-facebook` has one query for each person's friends (SNAP; McAuley and Leskovec, 2012). `online-retail` has one for
each invoice of a shop (UCI; Chen, Sain and Guo, 2012). [Placement](placement.md#real-traces) says how they were prepared.
They ran on 120 servers, for 4 s after 8 of warm-up.

**These figures flatter Huddle.** Each trace has about 4,000 items and no writes, and a run replays it 8 to 250 times.
Copies can hold half of such a catalogue. And one server has room for all of it, so even without copies most of it
gathers on a few servers, as the last column shows. A larger store can't do that. Where a cell has room for only about a quarter more than
its share, `simulate` gives a fan-out of 3.1 and 7.6 without copies, and **3.1 and 7.9 on queries that it has never seen**.

    for round in 1 2 3; do scripts/release_figures.sh real $round ego-facebook.trace; done

| `ego-facebook` | queries a second | Huddle's over it | p99 ms | fan-out | busiest / mean CPU |
|---|---|---|---|---|---|
| Huddle | 90,350 (77,605) |  | 1.1 (1.5) | 1.0 | 7.1 (8.7) |
| with `--copies 0` | 61,321 (49,594) | 1.37 (1.27) | 2.1 (2.2) | 1.8 | 6.4 (11.7) |
| hash placement | 17,272 (15,996) | 5.20 (4.85) | 4.6 (5.2) | 20.8 | 1.2 (1.2) |
| hash placement, `--copies 0` | 17,246 (16,771) | 5.07 (4.63) | 4.6 (5.0) | 20.8 | 1.2 (1.2) |
| Redis, hashed | 14,698 (14,605) | 6.18 (6.02) | 5.9 (6.0) | 32.0 | 1.5 (1.5) |

| `online-retail` | queries a second | Huddle's over it | p99 ms | fan-out | busiest / mean CPU |
|---|---|---|---|---|---|
| Huddle | 63,188 (52,754) |  | 1.6 (1.9) | 1.0 | 33.9 (35.2) |
| with `--copies 0` | 42,974 (38,461) | 1.40 (1.30) | 2.1 (2.7) | 1.8 | 23.5 (26.1) |
| hash placement | 23,105 (21,355) | 2.60 (2.48) | 3.7 (4.1) | 16.0 | 1.2 (1.2) |
| hash placement, `--copies 0` | 22,373 (20,813) | 2.59 (2.57) | 3.8 (4.1) | 16.0 | 1.2 (1.3) |
| Redis, hashed | 21,384 (20,992) | 3.12 (2.47) | 4.6 (4.7) | 22.1 | 1.5 (1.6) |

## 12 and 48 servers

Every built-in workload at a quarter of its size, with data in memory, at `224c335`. Each figure is **one pair of runs** of 3 s,
after 4 s of warm-up, so it may be off by a tenth. The aim was never to be under 0.95, and misses are in bold.
Time ran out before 14 workloads had been compared on 48 servers.

    scripts/release_figures.sh small 700

| over hash placement | 12 servers | 48 servers | fan-out at 12; hashed | at 48 |
|---|---|---|---|---|
| `giant` | **0.75** | 1.07 | 2.9; 4.0 | 4.7; 15.6 |
| `skewed` | **0.83** | 0.97 | 4.0; 4.0 | 15.3; 15.6 |
| `feed` | **0.87** | - | 3.1; 4.0 | - |
| `features` | **0.87** | - | 3.1; 4.0 | - |
| `huge` | **0.88** | 1.14 | 1.7; 2.9 | 2.6; 5.2 |
| `long-tail` | **0.89** | 0.97 | 3.0; 4.0 | 8.4; 15.8 |
| `bazaar` | **0.89** | 1.02 | 4.2; 4.1 | 6.9; 15.6 |
| `noisy` | **0.93** | **0.91** | 4.0; 4.0 | 13.0; 15.8 |
| `drawn` | **0.91** | - | 2.7; 4.0 | - |
| `overlap` | **0.91** | - | 2.1; 4.0 | - |
| `flip-flop` | 1.06 | **0.91** | 2.0; 4.0 | 1.3; 15.8 |
| `fleeting` | 0.98 | **0.91** | 4.0; 4.0 | 16.0; 16.0 |
| `chain` | **0.93** | 1.70 | 1.7; 4.0 | 1.8; 15.8 |
| `storefront` | **0.94** | 1.16 | 2.9; 4.0 | 6.8; 15.1 |
| `sparse` | **0.94** | - | 1.7; 4.0 | - |
| `tiles` | 0.97 | - | 2.0; 4.0 | - |
| `random` | 0.97 | 0.97 | 4.0; 4.0 | 15.6; 15.6 |
| `dashboards` | 0.98 | - | 2.4; 4.0 | - |
| `bait` | 1.00 | 1.38 | 2.5; 4.0 | 4.8; 16.0 |
| `contended` | 1.01 | - | 2.7; 4.4 | - |
| `storm` | 1.01 | - | 1.0; 4.0 | - |
| `flash` | 1.02 | - | 1.6; 4.0 | - |
| `tallow` | 1.03 | 2.26 | 1.6; 4.0 | 1.9; 15.8 |
| `hot` | 1.04 | - | 1.0; 4.0 | - |
| `drift` | 1.05 | - | 1.3; 4.0 | - |
| `popular` | 1.13 | - | 1.0; 4.0 | - |
| `diurnal` | 1.19 | - | 1.0; 4.0 | - |
| `steady` | 1.22 | 2.08 | 1.0; 4.0 | 1.0; 15.8 |
| `tiny` | 1.30 | 1.48 | 1.0; 2.2 | 1.0; 2.8 |

With four cells there are at most three visits to save, and moves and uneven load often cost more. On `giant` and `overlap` the busiest
of 12 servers used twice the mean CPU. On `flip-flop` the busiest of 48 used 14 times the mean, and had not shed its load in those 7 s.

## Not measured again

**These figures are 0.2's,** from `0b89cd0`: `steady` on 399 servers, three runs each.

    scripts/compare.py --seed 73 --servers 399 --rows steady,moving,faults --hours 1 --seconds 5 --warmup 2 \
        --settle 20 --systems huddle,gateways,watched,tls,socket --closed-only --peak 44803

### While a server fails

At 70% of the peak, no read failed when a server of the busiest cell was killed or paused. The longest wait was
108 ms for a follower, and 390 ms for a leader. [The promises](../../docs/promises.md) has the stalls of 0.3.

### What TLS and watching cost

Mutual TLS inside the cluster cost 25 to 30% of the rate. Fetching the dashboard every second, and scraping every
process every 5 s, cost 0.5% at most.
