# The figures of release 0.7

These runs are of 2027-01-09, on one virtual machine with 32 AMD EPYC cores that ran nothing else. Its host had other tenants.
0.7 is `b17ad952`, and 0.6 is `03c64072`. The fixes after `b17ad952` were [timed in the first case only](0.7-costs.md).
[BENCHMARKS.md](../../BENCHMARKS.md) has the method. Every run that was made is here. No system gave a wrong answer, no row has an error, and no Huddle got beyond half of its trace.

**0.7 is slower than 0.6 in all three cases.** These are medians of three runs in a closed loop. Each release is compared with the Redis that ran beside it.

| case | 0.7's rate over 0.6's | 0.7's over Redis's | 0.6's over Redis's | p99 in ms: 0.7, 0.6, Redis beside 0.7 | the same for writes |
|---|---|---|---|---|---|
| `tallow`, 48 | 0.93 | 0.90 | 0.98 | 8.4, 7.1, 5.0 | 17.0, 13.5, 5.0 |
| `bazaar`, 48 | 0.76 | 0.46 | 0.61 | 22.7, 15.1, 4.2 | 22.7, 22.7, 4.2 |
| `tallow`, 399 | 0.74 | 1.45 | 2.20 | 22.7, 11.3, 14.3 | 123, 65, 14.3 |

- **On `bazaar` and on 399 servers, 0.7's best rate is below 0.6's worst.** On `tallow` with 48 the ranges overlap, and the host took up to 3.7 cores from 0.7's third run.
- **On 399 servers, 0.7's writes have a longer p99 than Redis's** even at 4,000 queries a second: 24 ms against 18, where 0.6 had 7.1.
  In the third closed loop it was 630 ms, while the host took at most half a core. That is unexplained.
- On `bazaar`, the closed loop's fan-out rose from 3.4 to 4.7, and its keyless messages from 1.7 to 6.4 a query. We haven't traced these costs to single fixes. [Earlier comparisons](0.7-costs.md) have smaller clusters, and writes.

## The method

The releases alternated, 0.6 first, for three rounds. In each round, a release ran the three commands below in its own checkout, with its own `bench`.
So every run had a fresh cluster and a fresh Redis, unlike [0.6's](0.6-release.md), whose clusters lasted for all three rounds. The seed was new.
Redis also ran with a shard on every server. That was never faster, and its rows were not kept.

Waits are in ms, and CPU is in µs a query. "Cores taken" is the most that the host took during Huddle's turn, at either pace.

## `tallow`, 48 servers

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=70402 --runs 1

| closed loop | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | moved | copied | keyless | busiest | errors |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7 | 1 | 18268 | 3.32 | 8.4 | 16.0 | 704 | 390 | 1.41 | 0.00 | 0.07 | 1.2 | 2.5 | 0 |
| 0.7 | 2 | 19758 | 3.13 | 8.4 | 17.0 | 660 | 364 | 1.42 | 0.00 | 0.12 | 1.2 | 1.7 | 0 |
| 0.7 | 3 | 14696 | 3.96 | 10.7 | 24.1 | 748 | 419 | 1.43 | 0.00 | 0.10 | 1.4 | 2.1 | 0 |
| 0.6 | 1 | 19561 | 3.13 | 7.5 | 15.1 | 643 | 356 | 1.40 | 0.00 | 0.06 | 1.1 | 1.9 | 0 |
| 0.6 | 2 | 20424 | 2.96 | 6.7 | 13.5 | 625 | 352 | 1.40 | 0.00 | 0.08 | 1.0 | 2.2 | 0 |
| 0.6 | 3 | 18325 | 3.32 | 7.1 | 13.5 | 682 | 375 | 1.41 | 0.00 | 0.09 | 1.1 | 2.7 | 0 |
| Redis, 16 shards, beside 0.7 | 1 | 21085 | 3.13 | 4.7 | 4.7 | 394 | 369 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.7 | 2 | 20199 | 3.13 | 5.0 | 5.0 | 420 | 388 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.7 | 3 | 19107 | 3.32 | 5.6 | 5.3 | 445 | 417 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.6 | 1 | 20054 | 3.32 | 5.3 | 5.3 | 421 | 389 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.6 | 2 | 20950 | 3.13 | 4.7 | 4.7 | 398 | 383 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.6 | 3 | 19615 | 3.32 | 5.3 | 5.3 | 431 | 401 | - | - | - | - | - | 0 |

| 4,000 a second | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | moved | copied | keyless | busiest | errors | cores taken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7 | 1 | 3999 | 1.47 | 3.3 | 6.0 | 1098 | 612 | 1.33 | 0.00 | 0.06 | 17.4 | 1.8 | 0 | 0.1 |
| 0.7 | 2 | 3999 | 1.39 | 3.3 | 6.0 | 1052 | 603 | 1.35 | 0.00 | 0.09 | 18.3 | 1.8 | 0 | 0.0 |
| 0.7 | 3 | 3999 | 1.65 | 4.0 | 6.7 | 1165 | 653 | 1.37 | 0.00 | 0.17 | 17.3 | 3.1 | 0 | 3.7 |
| 0.6 | 1 | 3999 | 1.47 | 3.5 | 6.0 | 1035 | 597 | 1.33 | 0.00 | 0.08 | 17.3 | 2.3 | 0 | 0.1 |
| 0.6 | 2 | 3999 | 1.47 | 3.3 | 6.0 | 1069 | 613 | 1.36 | 0.00 | 0.15 | 17.7 | 1.9 | 0 | 0.1 |
| 0.6 | 3 | 3999 | 1.47 | 3.5 | 6.0 | 1031 | 593 | 1.31 | 0.00 | 0.02 | 17.4 | 2.3 | 0 | 0.5 |
| Redis, 16 shards, beside 0.7 | 1 | 4000 | 1.39 | 2.1 | 2.1 | 629 | 609 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.7 | 2 | 4000 | 1.39 | 2.1 | 2.0 | 628 | 613 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.7 | 3 | 4000 | 1.47 | 2.2 | 2.5 | 694 | 646 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.6 | 1 | 4000 | 1.39 | 2.1 | 2.1 | 670 | 620 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.6 | 2 | 4000 | 1.31 | 2.1 | 2.1 | 609 | 592 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.6 | 3 | 4000 | 1.39 | 2.1 | 2.2 | 657 | 615 | - | - | - | - | - | 0 | - |

## `bazaar`, 48 servers

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:bazaar,scale=0.3,hours=5,seed=70402 --runs 1

| closed loop | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | moved | copied | keyless | busiest | errors |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7 | 1 | 11380 | 4.20 | 24.1 | 43.2 | 1266 | 560 | 4.77 | 0.00 | 0.81 | 6.5 | 2.1 | 0 |
| 0.7 | 2 | 11596 | 3.96 | 22.7 | 21.5 | 1250 | 551 | 4.65 | 0.00 | 0.78 | 6.4 | 3.9 | 0 |
| 0.7 | 3 | 11946 | 3.96 | 22.7 | 22.7 | 1241 | 548 | 4.58 | 0.00 | 0.86 | 5.6 | 2.1 | 0 |
| 0.6 | 1 | 15337 | 3.73 | 13.5 | 22.7 | 900 | 426 | 3.40 | 0.00 | 0.81 | 1.6 | 3.0 | 0 |
| 0.6 | 2 | 16100 | 3.32 | 15.1 | 22.7 | 879 | 394 | 3.34 | 0.00 | 0.81 | 1.8 | 2.2 | 0 |
| 0.6 | 3 | 14422 | 3.96 | 15.1 | 24.1 | 947 | 433 | 3.49 | 0.00 | 0.78 | 1.7 | 2.7 | 0 |
| Redis, 16 shards, beside 0.7 | 1 | 27611 | 2.34 | 3.5 | 3.5 | 300 | 289 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.7 | 2 | 25012 | 2.63 | 4.2 | 4.2 | 315 | 311 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.7 | 3 | 25084 | 2.48 | 4.4 | 4.4 | 306 | 310 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.6 | 1 | 26438 | 2.48 | 3.5 | 3.7 | 301 | 299 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.6 | 2 | 25089 | 2.63 | 4.0 | 4.0 | 309 | 312 | - | - | - | - | - | 0 |
| Redis, 16 shards, beside 0.6 | 3 | 25269 | 2.48 | 4.2 | 4.2 | 307 | 310 | - | - | - | - | - | 0 |

| 4,000 a second | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | moved | copied | keyless | busiest | errors | cores taken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7 | 1 | 3998 | 1.47 | 4.2 | 6.3 | 1508 | 699 | 2.81 | 0.00 | 0.74 | 18.2 | 3.4 | 0 | 0.1 |
| 0.7 | 2 | 3999 | 1.47 | 5.0 | 6.7 | 1561 | 711 | 2.78 | 0.00 | 0.74 | 18.1 | 3.3 | 0 | 0.1 |
| 0.7 | 3 | 3998 | 1.47 | 4.4 | 6.7 | 1467 | 698 | 2.56 | 0.00 | 0.61 | 18.2 | 8.8 | 0 | 0.1 |
| 0.6 | 1 | 3998 | 1.47 | 3.5 | 6.3 | 1386 | 652 | 2.47 | 0.00 | 0.51 | 16.9 | 4.8 | 0 | 0.2 |
| 0.6 | 2 | 3999 | 1.47 | 4.2 | 6.0 | 1305 | 648 | 2.57 | 0.00 | 0.41 | 18.3 | 6.8 | 0 | 0.0 |
| 0.6 | 3 | 3999 | 1.56 | 4.0 | 6.3 | 1291 | 687 | 2.51 | 0.00 | 0.54 | 18.2 | 8.6 | 0 | 0.8 |
| Redis, 16 shards, beside 0.7 | 1 | 4000 | 1.23 | 1.9 | 1.9 | 516 | 536 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.7 | 2 | 4000 | 1.23 | 1.8 | 1.8 | 522 | 542 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.7 | 3 | 4000 | 1.31 | 2.1 | 2.1 | 568 | 575 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.6 | 1 | 4000 | 1.23 | 1.9 | 2.0 | 521 | 542 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.6 | 2 | 4000 | 1.31 | 2.0 | 2.0 | 574 | 585 | - | - | - | - | - | 0 | - |
| Redis, 16 shards, beside 0.6 | 3 | 4000 | 1.31 | 2.1 | 2.1 | 581 | 576 | - | - | - | - | - | 0 | - |

## `tallow`, 399 servers

    scripts/rival.py target/release/huddle --servers 399 --trace builtin:tallow,scale=0.3,hours=5,seed=70402 --runs 1

| closed loop | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | moved | copied | keyless | busiest | errors |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7 | 1 | 11135 | 4.71 | 22.7 | 123.2 | 1354 | 504 | 1.55 | 0.00 | 0.12 | 4.6 | 17.9 | 0 |
| 0.7 | 2 | 12560 | 4.20 | 18.0 | 81.9 | 1366 | 487 | 1.58 | 0.00 | 0.18 | 4.5 | 16.4 | 0 |
| 0.7 | 3 | 9746 | 4.45 | 54.5 | 629.8 | 1836 | 548 | 1.93 | 0.01 | 0.25 | 5.8 | 16.5 | 0 |
| 0.6 | 1 | 15024 | 3.96 | 11.3 | 64.9 | 1037 | 428 | 1.54 | 0.00 | 0.14 | 3.8 | 13.2 | 0 |
| 0.6 | 2 | 16111 | 3.73 | 10.7 | 57.8 | 954 | 405 | 1.57 | 0.00 | 0.18 | 3.9 | 11.8 | 0 |
| 0.6 | 3 | 13219 | 3.73 | 11.3 | 81.9 | 1061 | 418 | 1.57 | 0.00 | 0.18 | 3.8 | 8.5 | 0 |
| Redis, 133 shards, beside 0.7 | 1 | 7381 | 8.44 | 14.3 | 14.3 | 1390 | 1068 | - | - | - | - | - | 0 |
| Redis, 133 shards, beside 0.7 | 2 | 7693 | 8.44 | 15.1 | 15.1 | 1411 | 1048 | - | - | - | - | - | 0 |
| Redis, 133 shards, beside 0.7 | 3 | 7755 | 8.44 | 13.5 | 12.7 | 1371 | 1030 | - | - | - | - | - | 0 |
| Redis, 133 shards, beside 0.6 | 1 | 7412 | 8.44 | 13.5 | 13.5 | 1397 | 1063 | - | - | - | - | - | 0 |
| Redis, 133 shards, beside 0.6 | 2 | 6842 | 9.49 | 16.0 | 16.0 | 1481 | 1131 | - | - | - | - | - | 0 |
| Redis, 133 shards, beside 0.6 | 3 | 6108 | 10.06 | 18.0 | 18.0 | 1567 | 1251 | - | - | - | - | - | 0 |

| 4,000 a second | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | moved | copied | keyless | busiest | errors | cores taken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7 | 1 | 3993 | 1.65 | 5.0 | 17.0 | 2064 | 720 | 1.47 | 0.00 | 0.18 | 18.3 | 13.9 | 0 | 1.4 |
| 0.7 | 2 | 3999 | 1.56 | 4.7 | 40.7 | 1954 | 661 | 1.35 | 0.00 | 0.03 | 18.6 | 16.3 | 0 | 0.0 |
| 0.7 | 3 | 3997 | 1.65 | 5.3 | 24.1 | 1989 | 691 | 1.39 | 0.00 | 0.08 | 18.3 | 15.1 | 0 | 0.5 |
| 0.6 | 1 | 3999 | 1.56 | 4.4 | 8.0 | 1636 | 664 | 1.49 | 0.00 | 0.21 | 18.7 | 13.6 | 0 | 0.7 |
| 0.6 | 2 | 3999 | 1.39 | 3.7 | 5.6 | 1412 | 612 | 1.38 | 0.00 | 0.08 | 18.8 | 12.2 | 0 | 0.1 |
| 0.6 | 3 | 3998 | 1.47 | 3.7 | 7.1 | 1433 | 633 | 1.38 | 0.00 | 0.07 | 18.6 | 11.6 | 0 | 0.1 |
| Redis, 133 shards, beside 0.7 | 1 | 3999 | 7.51 | 19.1 | 19.1 | 2683 | 1946 | - | - | - | - | - | 0 | - |
| Redis, 133 shards, beside 0.7 | 2 | 3997 | 5.00 | 19.1 | 18.0 | 2593 | 1872 | - | - | - | - | - | 0 | - |
| Redis, 133 shards, beside 0.7 | 3 | 3998 | 5.95 | 18.0 | 18.0 | 2623 | 1928 | - | - | - | - | - | 0 | - |
| Redis, 133 shards, beside 0.6 | 1 | 3995 | 11.30 | 25.5 | 25.5 | 2717 | 1973 | - | - | - | - | - | 0 | - |
| Redis, 133 shards, beside 0.6 | 2 | 3995 | 8.95 | 32.3 | 32.3 | 2608 | 1935 | - | - | - | - | - | 0 | - |
| Redis, 133 shards, beside 0.6 | 3 | 3983 | 16.99 | 57.8 | 57.8 | 2608 | 1928 | - | - | - | - | - | 0 | - |

## Earlier runs of `tallow` on 399 servers

The seed was 70401. The runs that finished had no errors or wrong answers. The third of `a24ea293` was lost to a race in the script, since mended.

| program | round | closed loop: rate | p99 | writes' p99 | 4,000 a second: p99 | writes' p99 |
|---|---|---|---|---|---|---|
| `a24ea293` | 1 | 12547 | 18.0 | 279 | 4.2 | 15.1 |
| `a24ea293` | 2 | 13677 | 14.3 | 98 | 4.2 | 22.7 |
| 0.6 | 1 | 16570 | 9.5 | 38 | 3.5 | 6.3 |
| 0.6 | 2 | 16575 | 10.7 | 38 | 3.3 | 6.3 |
| 0.6 | 3 | 16516 | 9.5 | 73 | 4.0 | 12 |
