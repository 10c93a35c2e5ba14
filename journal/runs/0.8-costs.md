# What 0.8's fixes cost

These runs are of 2027-01-10, on one virtual machine with 32 AMD EPYC cores that ran nothing else. The two commits alternated, each with a fresh cluster and a fresh Redis, of 16 shards unless a section says otherwise. Every run is here, and no answer was wrong.

## The wrong answers' fixes, and the counts of requests

**The rate is unchanged, and the p99 at full load may be a millisecond longer.** This is 0.7 (`6a3e27af`) against `d0019114`, which has the fixes of bugs 410, 426, 479, 480, 489 and 491 to 497, and no change to placement.

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=80101 --runs 1

| round | program | queries a second | Redis's | p99, ms | writes' p99 | CPU, µs a query | fan-out | waited for | requests | p99 at 4,000 a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.7, while the host took up to 9.6 cores | 10,519 | 17,889 | 16.0 | 34.2 | 1,320 | 1.43 | | | 6.3 |
| | fixed | 19,331 | 21,977 | 8.9 | 16.0 | 988 | 1.43 | 10.8 | 2.1 | 3.0 |
| 2 | 0.7 | 18,331 | 20,417 | 8.0 | 13.5 | 1,079 | 1.42 | | | 3.3 |
| | fixed | 18,016 | 20,042 | 9.5 | 16.0 | 1,110 | 1.42 | 10.9 | 2.1 | 3.5 |
| 3 | 0.7 | 18,450 | 19,795 | 8.4 | 14.3 | 1,069 | 1.41 | | | 4.0 |
| | fixed | 18,861 | 21,546 | 9.5 | 19.1 | 1,061 | 1.41 | 10.8 | 2.0 | 3.3 |

At 4,000 a second a query took 9.8 requests, since fewer share each ping.

## With cutoffs and the later fixes

**`d74036e0` is no faster than 0.7, and its rate is 2 to 3% lower in two cases of three.** The table has the rates, CPU times and waits whose median lies outside the range of 0.7's three runs, which is in brackets. We didn't trace any of them to a change.

| case | worse than 0.7 | better than 0.7 |
|---|---|---|
| `tallow`, 48 | At full load, the p99 is 10.1 ms (8.4 to 8.9). The runs above showed this too. | At the fixed rate, the p99 is 3.3 ms (3.5 to 4.0). |
| `bazaar`, 48 | The rate is 12,981 (13,335 to 13,994), and a query takes 1,683 µs of CPU (1,533 to 1,579). At full load, the p50 is 3.96 ms (3.52 to 3.73), and writes' p99 is 30 (23 to 26). At the fixed rate, the p50 is 1.56 ms (1.39 to 1.47), and a query takes 2,248 µs (1,989 to 2,210). | Nothing is. |
| `tallow`, 399 | The rate is 11,528 (11,779 to 12,003), and the p50 at full load is 4.71 ms (4.20 to 4.45). | At the fixed rate, the p50 is 1.56 ms (1.65 to 1.85). |

The loss in `bazaar` may be the machine's: Redis was 4% slower in the same runs, and both programs had 0.52 of its rate. Fan-out at full load is also just above 0.7's range in the last two cases, and so is the busiest server's share at 399.

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=80102 --runs 1

The case of 399 servers ran on a second machine of the same kind. To save time, 0.7 ran there without Redis beside it, so its runs can't show the machine's drift. The hosts took at most 0.3 cores. No request to Huddle failed.
Waits are in ms, and CPU times are in µs a query. The front is the gateway or the proxies. Each row of Redis, with a third as many shards as servers, is from beside the row above it.

### `tallow` on 48 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | 0.7 | 18,075 | 3.32 | 8.4 | 43.2 | 712 | 395 | 1.43 |  |  | 0.00 | 0.10 | 1.2 | 2.1 |
|  |  | Redis | 20,705 | 3.13 | 4.7 | 4.7 | 394 | 380 |  |  |  |  |  |  |  |
| full | 1 | `d74036e0` | 17,568 | 3.32 | 10.1 | 32.3 | 723 | 404 | 1.44 | 10.9 | 2.1 | 0.00 | 0.12 | 1.2 | 2.2 |
|  |  | Redis | 19,764 | 3.32 | 5.6 | 5.6 | 417 | 397 |  |  |  |  |  |  |  |
| full | 2 | 0.7 | 17,983 | 3.32 | 8.4 | 15.1 | 723 | 397 | 1.43 |  |  | 0.00 | 0.12 | 1.2 | 2.2 |
|  |  | Redis | 20,880 | 3.13 | 5.0 | 5.0 | 398 | 374 |  |  |  |  |  |  |  |
| full | 2 | `d74036e0` | 18,199 | 3.32 | 10.1 | 22.7 | 693 | 394 | 1.43 | 10.7 | 2.0 | 0.00 | 0.11 | 1.2 | 2.7 |
|  |  | Redis | 21,371 | 2.96 | 4.7 | 4.7 | 405 | 367 |  |  |  |  |  |  |  |
| full | 3 | 0.7 | 17,381 | 3.52 | 8.9 | 15.1 | 736 | 401 | 1.43 |  |  | 0.00 | 0.11 | 1.2 | 1.8 |
|  |  | Redis | 20,967 | 3.13 | 4.7 | 5.0 | 394 | 378 |  |  |  |  |  |  |  |
| full | 3 | `d74036e0` | 17,927 | 3.32 | 8.9 | 15.1 | 716 | 393 | 1.42 | 10.9 | 2.1 | 0.00 | 0.12 | 1.2 | 2.2 |
|  |  | Redis | 21,229 | 3.13 | 4.7 | 4.7 | 409 | 370 |  |  |  |  |  |  |  |
| fixed | 1 | 0.7 | 3,999 | 1.47 | 3.5 | 6.0 | 1,045 | 594 | 1.35 |  |  | 0.00 | 0.10 | 17.6 | 2.1 |
|  |  | Redis | 4,000 | 1.39 | 2.1 | 2.2 | 670 | 638 |  |  |  |  |  |  |  |
| fixed | 1 | `d74036e0` | 3,999 | 1.56 | 3.7 | 6.3 | 1,094 | 621 | 1.35 | 10.8 | 9.5 | 0.00 | 0.10 | 17.1 | 2.4 |
|  |  | Redis | 4,000 | 1.39 | 2.0 | 2.1 | 693 | 668 |  |  |  |  |  |  |  |
| fixed | 2 | 0.7 | 3,998 | 1.56 | 3.7 | 8.0 | 1,135 | 636 | 1.35 |  |  | 0.00 | 0.09 | 17.4 | 2.0 |
|  |  | Redis | 4,000 | 1.39 | 2.0 | 2.1 | 673 | 628 |  |  |  |  |  |  |  |
| fixed | 2 | `d74036e0` | 3,999 | 1.39 | 3.1 | 5.6 | 1,019 | 593 | 1.35 | 10.6 | 9.7 | 0.00 | 0.10 | 17.7 | 3.3 |
|  |  | Redis | 4,000 | 1.47 | 2.2 | 2.2 | 704 | 648 |  |  |  |  |  |  |  |
| fixed | 3 | 0.7 | 3,999 | 1.56 | 4.0 | 15.1 | 1,131 | 637 | 1.35 |  |  | 0.00 | 0.12 | 17.0 | 2.4 |
|  |  | Redis | 4,000 | 1.39 | 2.0 | 2.0 | 625 | 597 |  |  |  |  |  |  |  |
| fixed | 3 | `d74036e0` | 3,999 | 1.47 | 3.3 | 8.0 | 1,074 | 612 | 1.34 | 10.8 | 9.7 | 0.00 | 0.11 | 17.7 | 2.7 |
|  |  | Redis | 4,000 | 1.39 | 2.1 | 2.1 | 670 | 630 |  |  |  |  |  |  |  |

With 48 shards, Redis's rates at full load were 12,772; 12,061; 12,736; 12,912; 12,770; 13,587.

### `bazaar` on 48 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | 0.7 | 13,344 | 3.73 | 20.2 | 22.7 | 1,074 | 473 | 3.90 |  |  | 0.00 | 0.80 | 4.4 | 2.1 |
|  |  | Redis | 25,770 | 2.48 | 3.7 | 4.0 | 312 | 308 |  |  |  |  |  |  |  |
| full | 1 | `d74036e0` | 12,981 | 3.96 | 19.1 | 21.5 | 1,163 | 520 | 4.02 | 14.5 | 6.2 | 0.00 | 0.72 | 4.1 | 2.5 |
|  |  | Redis | 24,778 | 2.63 | 4.0 | 4.0 | 317 | 320 |  |  |  |  |  |  |  |
| full | 2 | 0.7 | 13,994 | 3.52 | 20.2 | 22.7 | 1,061 | 472 | 3.90 |  |  | 0.00 | 0.78 | 4.0 | 2.6 |
|  |  | Redis | 25,509 | 2.48 | 3.7 | 3.7 | 293 | 310 |  |  |  |  |  |  |  |
| full | 2 | `d74036e0` | 11,441 | 4.20 | 27.1 | 45.8 | 1,270 | 572 | 4.12 | 14.6 | 6.9 | 0.00 | 0.81 | 4.9 | 2.8 |
|  |  | Redis | 24,083 | 2.63 | 4.2 | 4.2 | 321 | 332 |  |  |  |  |  |  |  |
| full | 3 | 0.7 | 13,335 | 3.73 | 22.7 | 25.5 | 1,094 | 485 | 3.92 |  |  | 0.00 | 0.80 | 4.5 | 2.8 |
|  |  | Redis | 26,515 | 2.48 | 3.7 | 3.7 | 308 | 299 |  |  |  |  |  |  |  |
| full | 3 | `d74036e0` | 13,894 | 3.52 | 22.7 | 30.4 | 1,066 | 479 | 3.86 | 14.3 | 6.1 | 0.00 | 0.81 | 4.1 | 2.2 |
|  |  | Redis | 25,804 | 2.48 | 3.7 | 3.7 | 301 | 314 |  |  |  |  |  |  |  |
| fixed | 1 | 0.7 | 3,998 | 1.39 | 4.2 | 6.7 | 1,525 | 685 | 2.87 |  |  | 0.00 | 0.73 | 18.4 | 2.9 |
|  |  | Redis | 4,000 | 1.31 | 2.0 | 2.0 | 610 | 580 |  |  |  |  |  |  |  |
| fixed | 1 | `d74036e0` | 3,999 | 1.56 | 4.4 | 6.7 | 1,534 | 714 | 2.76 | 12.8 | 11.0 | 0.00 | 0.72 | 17.9 | 6.1 |
|  |  | Redis | 4,000 | 1.31 | 1.9 | 1.9 | 594 | 584 |  |  |  |  |  |  |  |
| fixed | 2 | 0.7 | 3,999 | 1.39 | 4.0 | 6.3 | 1,342 | 647 | 2.72 |  |  | 0.00 | 0.71 | 18.3 | 5.9 |
|  |  | Redis | 4,000 | 1.23 | 1.8 | 1.8 | 526 | 532 |  |  |  |  |  |  |  |
| fixed | 2 | `d74036e0` | 3,999 | 1.56 | 4.2 | 7.1 | 1,610 | 732 | 2.78 | 13.2 | 10.9 | 0.00 | 0.73 | 18.1 | 3.9 |
|  |  | Redis | 4,000 | 1.47 | 2.3 | 2.2 | 708 | 660 |  |  |  |  |  |  |  |
| fixed | 3 | 0.7 | 3,999 | 1.47 | 4.0 | 6.3 | 1,494 | 686 | 2.83 |  |  | 0.00 | 0.67 | 18.7 | 3.9 |
|  |  | Redis | 4,000 | 1.31 | 1.9 | 2.1 | 591 | 578 |  |  |  |  |  |  |  |
| fixed | 3 | `d74036e0` | 3,998 | 1.31 | 3.7 | 5.6 | 1,336 | 629 | 2.57 | 12.6 | 11.0 | 0.00 | 0.58 | 18.6 | 6.0 |
|  |  | Redis | 4,000 | 1.31 | 2.0 | 2.0 | 579 | 565 |  |  |  |  |  |  |  |

With 48 shards, Redis's rates at full load were 14,455; 13,584; 15,319; 13,500; 14,538; 15,038.

### `tallow` on 399 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | 0.7 | 11,779 | 4.45 | 22.7 | 146.7 | 1,447 | 480 | 1.61 |  |  | 0.00 | 0.19 | 4.7 | 12.7 |
| full | 1 | `d74036e0` | 10,915 | 4.71 | 30.4 | 594.2 | 1,520 | 518 | 1.77 | 12.4 | 4.3 | 0.00 | 0.21 | 5.3 | 16.6 |
|  |  | Redis | 7,240 | 8.95 | 15.1 | 15.1 | 1,412 | 1,099 |  |  |  |  |  |  |  |
| full | 2 | 0.7 | 11,803 | 4.45 | 24.1 | 220.7 | 1,420 | 480 | 1.66 |  |  | 0.00 | 0.21 | 4.9 | 15.0 |
| full | 2 | `d74036e0` | 11,581 | 4.45 | 24.1 | 208.2 | 1,357 | 495 | 1.68 | 12.2 | 4.2 | 0.00 | 0.20 | 5.2 | 15.4 |
|  |  | Redis | 8,190 | 7.96 | 12.0 | 12.0 | 1,381 | 977 |  |  |  |  |  |  |  |
| full | 3 | 0.7 | 12,003 | 4.20 | 19.1 | 109.7 | 1,333 | 468 | 1.58 |  |  | 0.00 | 0.17 | 4.7 | 12.9 |
| full | 3 | `d74036e0` | 11,528 | 4.71 | 21.5 | 174.8 | 1,418 | 498 | 1.59 | 12.0 | 3.9 | 0.00 | 0.16 | 4.7 | 17.9 |
|  |  | Redis | 7,342 | 8.95 | 14.3 | 14.3 | 1,425 | 1,068 |  |  |  |  |  |  |  |
| fixed | 1 | 0.7 | 3,999 | 1.65 | 4.7 | 10.7 | 1,996 | 670 | 1.36 |  |  | 0.00 | 0.05 | 18.5 | 14.5 |
| fixed | 1 | `d74036e0` | 3,999 | 1.56 | 6.0 | 17.0 | 2,024 | 715 | 1.35 | 11.6 | 10.3 | 0.00 | 0.03 | 18.6 | 23.5 |
|  |  | Redis | 3,996 | 10.06 | 21.5 | 21.5 | 2,711 | 1,977 |  |  |  |  |  |  |  |
| fixed | 2 | 0.7 | 3,999 | 1.85 | 6.0 | 86.9 | 2,175 | 706 | 1.41 |  |  | 0.00 | 0.08 | 17.4 | 14.3 |
| fixed | 2 | `d74036e0` | 3,999 | 1.39 | 4.7 | 32.3 | 1,912 | 713 | 1.41 | 11.7 | 10.6 | 0.00 | 0.11 | 19.3 | 16.1 |
|  |  | Redis | 3,997 | 5.95 | 14.3 | 14.3 | 2,691 | 1,932 |  |  |  |  |  |  |  |
| fixed | 3 | 0.7 | 3,999 | 1.65 | 4.4 | 14.3 | 1,932 | 676 | 1.39 |  |  | 0.00 | 0.08 | 18.5 | 13.4 |
| fixed | 3 | `d74036e0` | 3,999 | 1.56 | 6.3 | 61.2 | 2,224 | 715 | 1.46 | 11.8 | 10.6 | 0.00 | 0.18 | 19.0 | 16.8 |
|  |  | Redis | 3,994 | 9.49 | 19.1 | 20.2 | 2,742 | 1,961 |  |  |  |  |  |  |  |

With 399 shards, Redis's rates at full load were 3,549; 4,056; 4,132.
In the first round at the fixed rate, it answered only 888 queries a second with that many shards, and had 11,754 errors.
