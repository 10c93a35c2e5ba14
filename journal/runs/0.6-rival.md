# Beside Redis behind twemproxy, on one machine

These runs are of 2027-01-08, on the way to 0.6, with default options. **Every aim for the rate was missed.**
On `tallow`, Huddle is level with the rival on 12 and 48 servers, and twice as fast on 399. On `bazaar`, whose sets overlap and soon end, it is slower on 48 and level on 399.
The p99 was to be no worse than the rival's. That holds only on 399 servers, and there not in `bazaar`'s worst runs.

## The rate

Each figure is the median of three runs in a closed loop, with the worst and the best in brackets. CPU is in µs a query, at the servers + the gateway or the proxies.
`69648383` is the newest commit here, and `661e1f31` and `70b3dda2` came just before it. `fa736842` is from before witnesses and bundles, and is later than 0.5.

| case | trace, servers | commit | Huddle, queries a second | the rival | ratio | aim | fan-out | Huddle's CPU | the rival's |
|---|---|---|---|---|---|---|---|---|---|
| A | `tallow`, 12 | `661e1f31` | 21,019 (19,705 to 21,821) | 22,080 (20,238 to 22,902) | **0.95** | 1.5 | 1.48 | 561 + 358 | 378 + 352 |
| B | `tallow`, 48 | `69648383` | 19,948 (19,904 to 20,129) | 19,529 (18,894 to 21,628) | **1.02** | 2 | 1.34 | 607 + 356 | 393 + 405 |
| C | the same | `fa736842` | 17,470 (17,200 to 19,108) | 21,196 (20,011 to 21,833) | 0.82 | | 1.49 | 817 + 368 | 372 + 376 |
| D | `tallow`, 399 | `70b3dda2` | 15,271 (14,968 to 16,309) | 7,350 (7,132 to 7,911) | **2.08** | 5 | 1.50 | 981 + 428 | 1,220 + 1,043 |
| E | the same, on a busy host | `661e1f31` | 9,404 (7,552 to 14,703) | 4,220 (3,964 to 6,463) | 2.23 | | 1.45 | 1,260 + 513 | 2,037 + 1,854 |
| F | `bazaar`, 48 | `69648383` | 16,774 (16,397 to 17,129) | 25,366 (20,199 to 26,478) | **0.66** | 1.2 | 2.94 | 814 + 388 | 284 + 316 |
| G | the same | `fa736842` | 9,071 (7,100 to 10,671) | 24,501 (23,695 to 25,967) | 0.37 | | 4.38 | 1,369 + 466 | 305 + 332 |
| H | `bazaar`, 399 | `69648383` | 9,069 (8,584 to 10,145) | 8,707 (8,606 to 8,935) | **1.04** | 2 | 4.89 | 1,747 + 581 | 1,100 + 903 |
| I | the same | `661e1f31` | 9,037 (8,171 to 9,384) | 8,567 (8,111 to 8,769) | 1.05 | | 5.34 | 1,949 + 624 | 1,223 + 932 |

## The waits

These are in ms, at a fixed 4,000 queries a second unless the column says otherwise. Brackets have the best and the worst run.
Keyless messages are pings and checks with their answers. Queries wait for them, and they are no fan-out.

| case | p50: Huddle, the rival | Huddle's p99 | the rival's p99 | p99 of Huddle's writes | closed loop's p99: Huddle, the rival | keyless messages a query: closed loop, fixed rate |
|---|---|---|---|---|---|---|
| A | 1.10, 1.31 | 2.5 (2.5 to 2.8) | 2.0 (1.9 to 2.1) | 5.2 (4.9 to 5.5) | 8.4, 5.0 | 0.6, 8.4 |
| B | 1.39, 1.31 | 4.2 (3.7 to 4.2) | 1.9 (1.9 to 2.1) | 5.1 (5.0 to 5.3) | 7.5, 5.3 | 1.1, 18.0 |
| C | 1.47, 1.23 | 3.5 (3.3 to 3.7) | 1.9 (1.8 to 2.0) | 5.6 (4.8 to 5.7) | 8.4, 4.7 | 4.2, 15.4 |
| D | 1.56, 7.09 | 4.5 (4.2 to 5.0) | 19.1 (15.1 to 22.7) | 6.1 (5.6 to 9.8) | 12.0, 14.3 | 3.8, 18.8 |
| E | 1.97, 19.09 | 6.7 (5.3 to 8.4) | 36.2 (20.2 to 36.2) | 12.7 (6.9 to 16.4) | 24.1, 25.6 | 4.3, 16.8 |
| F | 1.47, 1.03 | 5.0 (4.5 to 5.6) | 2.1 (2.0 to 3.1) | 6.0 (5.7 to 6.0) | 12.7, 4.0 | 1.7, 16.2 |
| G | 1.56, 1.03 | 32.3 (30.4 to 61.2) | 2.0 (1.9 to 2.8) | 7.0 (6.0 to 19.2) | 68.8, 4.2 | 9.3, 19.4 |
| H | 1.85, 2.21 | 9.5 (8.4 to 25.6) | 10.7 (8.4 to 10.7) | 8.7 (8.4 to 9.3) | 25.6, 12.0 | 6.5, 21.6 |
| I | 1.97, 2.08 | 10.7 (9.0 to 34.2) | 12.0 (10.1 to 21.5) | 9.4 (9.3 to 9.8) | 30.4, 13.5 | 7.0, 18.9 |

On `tallow` with 48 servers, the rate rose by 14% from `fa736842`, **but the p99 at the fixed rate rose too,** from 3.5 to 4.2 ms. The gateway's CPU at that rate went from 479 to 588 µs a query.
In the closed loops, the p99 of Huddle's writes was 12 to 50 ms, and up to 69 on the busy host.

## Errors and wrong answers

Every answer was checked. **Huddle gave no wrong answer,** in loading, settling, warm-ups or runs, and no error in any measured second.

The rival gave no wrong answer in its runs. With 399 shards it had 6,096 errors in one run of E, where it fell behind the fixed rate.
In the one second of reads that ends each loading of Redis, which is not measured, the clients counted 5 to 7 wrong answers, and as many errors.
Probably a client that has loaded its eighth reads keys that the others haven't loaded yet. We didn't confirm that.

## The method

    cargo build --release -p huddle
    rival.py target/release/huddle --servers 48 --runs 3 --trace builtin:tallow,scale=0.3,hours=3,seed=8104

The seeds were new: 8103 for A, 8104 for B and C, 8101 for D and E, 8105 for F and G, and 8102 for H and I.
The machines were virtual, with 32 AMD EPYC cores, Linux 6.18, Redis 7.0.15 and twemproxy 0.5.0. Servers, proxies and clients share those cores, over loopback.

`rival.py` was an earlier form of [scripts/rival.py](../../scripts/rival.py). A wrapper printed each of its runs, and changed none. It does this:

- It starts `huddle up`, with a gateway of 8 threads, and two sets of Redis without persistence, each behind 8 twemproxies.
  One set has a shard for every server, and the other a third as many. **The rival is the faster set:** the larger on 12 servers, and the smaller on 48 and 399. The other had 0.51 to 0.66 of its rate.
- It loads values of 2,048 bytes, and lets Huddle settle under load for 30 s.
- The three systems take three turns each, while the other two are stopped. Huddle has a new gateway for each turn.
- A turn is `huddle bench` with 64 clients: `--warmup 4 --seconds 4`, and then `--rate 4000 --warmup 1 --seconds 4`. Each carries on in the trace where the last ended.

## The noise

E, I and A ran in that order on one machine, D on a second, and B, C, F, G and H on a third. The host counted these seconds over each whole case:

| | A | B | C | D | E | F | G | H | I |
|---|---|---|---|---|---|---|---|---|---|
| the cores ran | 2,532 | 2,897 | 2,966 | 3,670 | 3,479 | 3,073 | 2,957 | 3,767 | 3,764 |
| the cores waited for the host | 5 | 53 | 62 | 56 | **480** | 26 | 4 | 140 | 176 |

- E waited during its runs, so D repeats it. Case I waited while Huddle settled, so H repeats it, and waited nearly as long. In B, C and D most of the wait also fell in the settling. In F, half fell on the rival's worst run. No case is left out.
- Runs are short, and the rival's own rate varied by up to 14% within a quiet case. So ratios from 0.95 to 1.05 mean a draw.
- Huddle alternated with the rival run by run, but with `fa736842` only case by case. Each commit used its own `huddle bench`.
- In A and B, Huddle reached the trace's end and began it again, during its second and its third turn respectively. The turns before that had 21,019 a second in A, and 19,948 and 20,129 in B.
- On `bazaar` with 399 servers, Huddle was still gathering: its first turns had a fan-out near 7, and were its slowest.
