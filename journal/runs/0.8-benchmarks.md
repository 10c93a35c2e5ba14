# The figures of release 0.8

**Every aim for the rate is missed, and 0.8's median is 3 to 5% below 0.7's in all three cases.** That is less than the spread between rounds, but 0.7 won seven of the nine pairs.

| case | the aim, over Redis's rate | the least that would do | 0.8 | its three rounds | 0.7 | 0.1 | 0.8 over durable Redis | p99 at the fixed rate, ms: 0.8, Redis |
|---|---|---|---|---|---|---|---|---|
| `tallow`, 48 | 2 | 1.5 | 0.88 | 0.82, 0.87, 0.92 | 0.91 | 0.63 | 1.15 | 4.2, 2.1 |
| `bazaar`, 48 | 1.2 | 1 | 0.45 | 0.48, 0.41, 0.51 | 0.47 | | 0.70 | 6.3, 2.1 |
| `tallow`, 399 | 5 | 3 | 1.88 | 1.96, 1.75, 1.69 | 1.96 | | | 5.3, 15 |

- **At full load, 0.8's p99 is a quarter to a half above 0.7's.** With `tallow` it takes about 9% more CPU for a query, and with `bazaar` 11% less.
- At the fixed rate, 0.8 takes less CPU than 0.7 in every pair, and a third to a sixth of its keyless messages. On 399 servers, its writes' p99 is lower in five of the six pairs at both paces.
- [Shorter trials](../the-main-jobs-rate.md) had put `bazaar` above 0.7. These runs don't bear that out. No run of it collapsed.
- The first version ran only `tallow` on 48 servers. It answered 12,200 a second, where it had [17,100](0.6-release.md) with a seed and a driver of 0.6. We didn't trace that.

These runs are of 2027-01-10, on three virtual machines with 32 AMD EPYC cores, and no comparison mixes them. All but the trained program were built by `cargo build --release`. 0.7 is `6a3e27af`, and 0.1 is `0c09b54`.
The first machine ran `45feb0f6`, on 48 servers and with scarce memory. The second ran `cf629bdf` for the rest, which adds a fix to flushes and one to a router's admission. Later fixes weren't measured.

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=88101 --runs 1 --durable --earlier 0.7=OLD --earlier 0.1=FIRST

We called that script's parts from another, which changed the order of turns in each round, and left out the Redis with a shard on every server, since it has [always been slower](0.8-costs.md).
Every run is here. In the next three tables, each round had a new seed and fresh clusters. No answer was wrong, no request failed, and no Huddle saw over half of its trace.
**The host took up to 5.3 cores in the second round on 399 servers,** and at most 0.6 in all others.

Waits are in ms, and CPU times are in µs a query. The front is the gateway or the proxies. Keyless messages confirm that answers are current.

## `tallow` on 48 servers

| pace | seed | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | cores taken by the host | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 88101 | 0.8 | 17,577 | 3.32 | 12.0 | 22.7 | 799 | 371 | 0 | 0.0 | 1.46 | 2.9 | 1.9 | 0.00 | 0.13 | 1.0 | 2.0 |
| full | 88102 | 0.8 | 16,811 | 3.32 | 13.5 | 24.1 | 893 | 376 | 0 | 0.2 | 1.46 | 2.9 | 1.8 | 0.00 | 0.13 | 1.5 | 2.2 |
| full | 88103 | 0.8 | 17,020 | 3.32 | 12.7 | 21.5 | 837 | 384 | 0 | 0.1 | 1.45 | 2.9 | 1.9 | 0.00 | 0.08 | 1.0 | 2.2 |
| full | 88101 | 0.7 | 17,598 | 3.52 | 8.4 | 12.0 | 682 | 387 | 0 | 0.0 | 1.44 |  |  | 0.00 | 0.16 | 1.3 | 2.3 |
| full | 88102 | 0.7 | 17,944 | 3.32 | 8.9 | 15.1 | 716 | 399 | 0 | 0.0 | 1.42 |  |  | 0.00 | 0.12 | 1.2 | 2.4 |
| full | 88103 | 0.7 | 15,984 | 3.73 | 9.5 | 17.0 | 769 | 434 | 0 | 0.6 | 1.41 |  |  | 0.00 | 0.09 | 1.3 | 2.6 |
| full | 88101 | 0.1 | 12,349 | 5.00 | 13.5 | 57.8 | 668 | 343 | 0 | 0.0 | 2.23 |  |  | 0.09 | 0.00 |  | 12.1 |
| full | 88102 | 0.1 | 9,916 | 6.69 | 13.5 | 30.4 | 620 | 390 | 0 | 0.0 | 2.04 |  |  | 0.06 | 0.00 |  | 17.5 |
| full | 88103 | 0.1 | 12,241 | 2.79 | 30.4 | 92.1 | 1,033 | 362 | 0 | 0.3 | 2.34 |  |  | 0.07 | 0.00 |  | 9.1 |
| full | 88101 | Redis | 21,529 | 2.96 | 4.7 | 4.7 | 392 | 370 | 0 | 0.0 |  |  |  |  |  |  |  |
| full | 88102 | Redis | 19,299 | 3.32 | 5.3 | 5.3 | 445 | 405 | 0 | 0.0 |  |  |  |  |  |  |  |
| full | 88103 | Redis | 18,562 | 3.52 | 5.6 | 5.6 | 455 | 427 | 0 | 0.1 |  |  |  |  |  |  |  |
| full | 88101 | durable Redis | 16,744 | 3.73 | 7.1 | 7.5 | 494 | 406 | 0 | 0.0 |  |  |  |  |  |  |  |
| full | 88102 | durable Redis | 14,846 | 4.20 | 8.0 | 8.4 | 558 | 472 | 0 | 0.0 |  |  |  |  |  |  |  |
| full | 88103 | durable Redis | 14,042 | 4.45 | 8.4 | 8.4 | 575 | 472 | 0 | 0.1 |  |  |  |  |  |  |  |
| fixed | 88101 | 0.8 | 3,998 | 1.47 | 3.5 | 6.3 | 882 | 392 | 0 | 0.0 | 1.42 | 2.8 | 1.9 | 0.00 | 0.15 | 2.9 | 1.8 |
| fixed | 88102 | 0.8 | 3,998 | 1.56 | 4.2 | 6.7 | 968 | 411 | 0 | 0.0 | 1.42 | 2.8 | 1.9 | 0.00 | 0.14 | 2.9 | 1.9 |
| fixed | 88103 | 0.8 | 3,998 | 1.75 | 4.4 | 7.5 | 1,026 | 444 | 0 | 0.0 | 1.40 | 2.8 | 1.9 | 0.00 | 0.08 | 2.9 | 2.4 |
| fixed | 88101 | 0.7 | 3,999 | 1.31 | 3.0 | 5.6 | 1,018 | 586 | 0 | 0.0 | 1.32 |  |  | 0.00 | 0.06 | 17.8 | 2.2 |
| fixed | 88102 | 0.7 | 3,999 | 1.39 | 3.0 | 5.6 | 1,071 | 605 | 0 | 0.0 | 1.33 |  |  | 0.00 | 0.08 | 17.7 | 2.8 |
| fixed | 88103 | 0.7 | 3,998 | 1.75 | 4.4 | 7.5 | 1,299 | 723 | 0 | 0.0 | 1.35 |  |  | 0.00 | 0.14 | 16.7 | 2.5 |
| fixed | 88101 | 0.1 | 3,999 | 1.10 | 3.5 | 8.4 | 761 | 327 | 0 | 0.0 | 2.03 |  |  | 0.07 | 0.00 |  | 12.5 |
| fixed | 88102 | 0.1 | 3,999 | 1.16 | 4.4 | 9.5 | 809 | 351 | 0 | 0.0 | 2.03 |  |  | 0.09 | 0.00 |  | 19.5 |
| fixed | 88103 | 0.1 | 3,984 | 1.39 | 4.2 | 10.7 | 776 | 391 | 0 | 0.0 | 2.32 |  |  | 0.00 | 0.00 |  | 9.6 |
| fixed | 88101 | Redis | 4,000 | 1.31 | 2.0 | 2.0 | 634 | 597 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88102 | Redis | 4,000 | 1.47 | 2.1 | 2.2 | 683 | 626 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88103 | Redis | 4,000 | 1.56 | 2.3 | 2.2 | 775 | 708 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88101 | durable Redis | 4,000 | 1.47 | 2.8 | 3.0 | 723 | 592 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88102 | durable Redis | 4,000 | 1.56 | 3.0 | 3.3 | 786 | 646 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88103 | durable Redis | 4,000 | 1.75 | 3.5 | 3.5 | 897 | 709 | 0 | 0.0 |  |  |  |  |  |  |  |

## `bazaar` on 48 servers

| pace | seed | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | cores taken by the host | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 88201 | 0.8 | 10,763 | 3.32 | 30.4 | 28.7 | 1,202 | 495 | 0 | 0.4 | 3.73 | 7.4 | 5.3 | 0.00 | 0.77 | 2.9 | 4.3 |
| full | 88202 | 0.8 | 10,726 | 3.52 | 30.4 | 28.7 | 1,289 | 523 | 0 | 0.4 | 3.80 | 7.6 | 5.4 | 0.00 | 0.87 | 3.0 | 4.0 |
| full | 88203 | 0.8 | 12,173 | 3.32 | 25.5 | 34.2 | 1,197 | 479 | 0 | 0.1 | 3.89 | 7.8 | 5.4 | 0.00 | 0.87 | 2.8 | 5.2 |
| full | 88201 | 0.7 | 11,345 | 4.20 | 24.1 | 21.5 | 1,309 | 600 | 0 | 0.4 | 4.27 |  |  | 0.00 | 0.77 | 5.3 | 3.4 |
| full | 88202 | 0.7 | 11,966 | 3.96 | 22.7 | 22.7 | 1,224 | 547 | 0 | 0.1 | 4.30 |  |  | 0.00 | 0.93 | 5.1 | 2.4 |
| full | 88203 | 0.7 | 10,743 | 4.45 | 24.1 | 24.1 | 1,384 | 621 | 0 | 0.4 | 4.32 |  |  | 0.00 | 0.82 | 6.1 | 3.7 |
| full | 88201 | Redis | 22,582 | 2.79 | 4.7 | 5.0 | 330 | 347 | 0 | 0.2 |  |  |  |  |  |  |  |
| full | 88202 | Redis | 26,260 | 2.48 | 4.0 | 4.2 | 316 | 302 | 0 | 0.0 |  |  |  |  |  |  |  |
| full | 88203 | Redis | 23,913 | 2.63 | 4.4 | 4.4 | 341 | 333 | 0 | 0.0 |  |  |  |  |  |  |  |
| full | 88201 | durable Redis | 13,846 | 4.71 | 8.4 | 8.4 | 504 | 385 | 0 | 0.1 |  |  |  |  |  |  |  |
| full | 88202 | durable Redis | 15,834 | 3.96 | 7.5 | 7.5 | 430 | 340 | 0 | 0.0 |  |  |  |  |  |  |  |
| full | 88203 | durable Redis | 15,431 | 4.20 | 7.5 | 8.0 | 479 | 381 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88201 | 0.8 | 3,999 | 1.65 | 5.6 | 7.5 | 1,460 | 519 | 0 | 0.0 | 3.12 | 6.2 | 5.1 | 0.00 | 0.93 | 5.8 | 3.9 |
| fixed | 88202 | 0.8 | 3,983 | 1.56 | 6.3 | 7.1 | 1,342 | 484 | 0 | 0.0 | 2.76 | 5.5 | 4.6 | 0.00 | 0.78 | 5.4 | 6.0 |
| fixed | 88203 | 0.8 | 3,999 | 1.65 | 8.0 | 7.5 | 1,330 | 511 | 0 | 0.0 | 2.76 | 5.5 | 4.7 | 0.00 | 0.64 | 5.3 | 7.8 |
| fixed | 88201 | 0.7 | 3,996 | 1.47 | 4.2 | 6.3 | 1,466 | 693 | 0 | 0.0 | 2.82 |  |  | 0.00 | 0.64 | 18.5 | 6.1 |
| fixed | 88202 | 0.7 | 3,997 | 1.39 | 3.7 | 6.0 | 1,398 | 652 | 0 | 0.0 | 2.68 |  |  | 0.00 | 0.78 | 18.9 | 3.8 |
| fixed | 88203 | 0.7 | 3,999 | 1.56 | 8.9 | 40.7 | 1,666 | 794 | 0 | 0.0 | 2.78 |  |  | 0.00 | 0.59 | 18.3 | 5.3 |
| fixed | 88201 | Redis | 4,000 | 1.31 | 3.1 | 3.3 | 590 | 593 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88202 | Redis | 4,000 | 1.31 | 2.1 | 2.1 | 592 | 577 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88203 | Redis | 4,000 | 1.39 | 2.0 | 2.1 | 613 | 597 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88201 | durable Redis | 4,000 | 1.65 | 3.3 | 3.5 | 798 | 641 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88202 | durable Redis | 4,000 | 1.47 | 2.8 | 3.0 | 641 | 524 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88203 | durable Redis | 4,000 | 1.56 | 3.0 | 3.1 | 695 | 556 | 0 | 0.0 |  |  |  |  |  |  |  |

## `tallow` on 399 servers

| pace | seed | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | cores taken by the host | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 88401 | 0.8 | 13,495 | 3.96 | 18.0 | 36.2 | 1,263 | 430 | 0 | 0.2 | 1.83 | 3.7 | 3.2 | 0.00 | 0.16 | 3.1 | 10.6 |
| full | 88402 | 0.8 | 10,024 | 5.30 | 27.1 | 57.8 | 1,454 | 495 | 0 | 5.3 | 1.90 | 3.8 | 3.4 | 0.00 | 0.19 | 3.4 | 13.6 |
| full | 88403 | 0.8 | 12,934 | 3.96 | 21.5 | 116.2 | 1,380 | 442 | 0 | 0.1 | 1.90 | 3.8 | 3.3 | 0.00 | 0.21 | 3.3 | 14.1 |
| full | 88401 | 0.7 | 13,819 | 3.96 | 17.0 | 109.7 | 1,164 | 449 | 0 | 0.1 | 1.57 |  |  | 0.00 | 0.12 | 4.4 | 15.1 |
| full | 88402 | 0.7 | 10,067 | 5.00 | 32.3 | 278.6 | 1,461 | 507 | 0 | 2.5 | 1.64 |  |  | 0.00 | 0.15 | 5.0 | 17.5 |
| full | 88403 | 0.7 | 13,494 | 4.45 | 14.3 | 32.3 | 1,229 | 449 | 0 | 0.0 | 1.50 |  |  | 0.00 | 0.11 | 4.3 | 15.6 |
| full | 88401 | Redis | 6,889 | 9.49 | 14.3 | 14.3 | 1,537 | 1,156 | 0 | 0.1 |  |  |  |  |  |  |  |
| full | 88402 | Redis | 5,720 | 10.66 | 21.5 | 22.7 | 1,812 | 1,407 | 0 | 2.9 |  |  |  |  |  |  |  |
| full | 88403 | Redis | 7,655 | 8.44 | 13.5 | 13.5 | 1,460 | 1,042 | 0 | 0.0 |  |  |  |  |  |  |  |
| fixed | 88401 | 0.8 | 3,998 | 1.75 | 5.3 | 19.1 | 1,662 | 456 | 0 | 0.0 | 1.85 | 3.7 | 2.6 | 0.00 | 0.24 | 4.0 | 13.5 |
| fixed | 88402 | 0.8 | 3,999 | 1.97 | 7.5 | 36.2 | 1,776 | 503 | 0 | 0.2 | 1.85 | 3.7 | 2.7 | 0.00 | 0.25 | 4.0 | 16.8 |
| fixed | 88403 | 0.8 | 3,999 | 1.75 | 5.0 | 10.7 | 1,531 | 459 | 0 | 0.0 | 1.76 | 3.5 | 2.5 | 0.00 | 0.15 | 3.8 | 15.0 |
| fixed | 88401 | 0.7 | 3,999 | 1.56 | 10.1 | 51.4 | 1,891 | 681 | 0 | 0.0 | 1.42 |  |  | 0.00 | 0.11 | 18.7 | 14.7 |
| fixed | 88402 | 0.7 | 3,999 | 1.97 | 57.8 | 174.8 | 2,290 | 752 | 0 | 2.9 | 1.43 |  |  | 0.00 | 0.09 | 15.9 | 23.4 |
| fixed | 88403 | 0.7 | 3,999 | 1.47 | 4.2 | 20.2 | 1,948 | 650 | 0 | 0.0 | 1.40 |  |  | 0.00 | 0.10 | 19.3 | 10.4 |
| fixed | 88401 | Redis | 3,998 | 6.31 | 15.1 | 15.1 | 2,684 | 1,939 | 0 | 0.1 |  |  |  |  |  |  |  |
| fixed | 88402 | Redis | 3,996 | 6.31 | 15.1 | 17.0 | 2,736 | 1,923 | 0 | 0.1 |  |  |  |  |  |  |  |
| fixed | 88403 | Redis | 3,998 | 4.71 | 11.3 | 11.3 | 2,574 | 1,853 | 0 | 0.0 |  |  |  |  |  |  |  |

## 399 idle servers

This is the servers' CPU for 4 s, from 5 s after those clusters were ready, and before they had data. The aim was a quarter of the 1.8 cores that 0.7 once took. 0.8 takes nearly half of what 0.7 takes here.

| | cores |
|---|---|
| 0.8 | 0.57; 0.62; 0.65 |
| 0.7 | 1.20; 1.33; 1.31 |

## When copies don't fit

[The benchmarks](../../BENCHMARKS.md#when-copies-dont-fit) have the commands. The six clusters ran at once, perhaps beside the end of a build. Each answered its 150 queries a second, with no error or wrong answer.
With 16 KiB the fan-out is worse than the 1.42 that one run of an earlier debug build had, with another seed.

| memory for bundles | seed | fan-out | waited for | requests | moved | copied |
|---|---|---|---|---|---|---|
| the default | 88301 | 1.35 | 2.70 | 1.71 | 0 | 0.050 |
| the default | 88302 | 1.37 | 2.74 | 1.75 | 0 | 0.119 |
| the default | 88303 | 1.39 | 2.77 | 1.77 | 0 | 0.085 |
| 16 KiB | 88301 | 1.72 | 3.41 | 2.53 | 0.044 | 0.173 |
| 16 KiB | 88302 | 1.99 | 3.93 | 3.16 | 0.118 | 0.324 |
| 16 KiB | 88303 | 1.83 | 3.62 | 2.73 | 0.056 | 0.256 |

## The CPU time of one read

    scripts/read_costs.py target/release/huddle OLD --rival --seconds 1

These are microseconds in the servers and the gateway or proxy together, for keys that are already in one cell or shard. Each is the median of three alternating turns, with their range.
The aim for small requests was 1.3 times Redis's.

| read | 0.8 | 0.7 | Redis | 0.8 over Redis |
|---|---|---|---|---|
| 110 values of 2 KB | 336 (309 to 341) | 362 (348 to 384) | 441 (431 to 498) | 0.76 |
| 100 of 100 bytes | 113 (100 to 119) | 113 (105 to 117) | 71 (70 to 89) | 1.6 |
| one `GET` | 59 (56 to 61) | 59 (55 to 59) | 22 (21 to 23) | 2.7 |

## Writes

    scripts/full_cell.py --items 500000 --seconds 4 --steps steady writers bulk rebuild -- target/release/huddle redis

One cell held items of 2 KB. Redis was three servers, with `appendfsync always` and `WAIT 1`. They took turns three times, on a quiet host. No request failed, and every item was read back.

| | 0.8 | Redis |
|---|---|---|
| p99 of 1,000 writes a second beside reads, ms | 14.3; 9.8; 8.8 | 7.9; 8.2; 5.8 |
| p99 of those reads, ms | 6.6; 8.0; 9.0 | 9.8; 7.9; 6.3 |
| writes a second from 64 clients | 9,983; 11,627; 11,733 | 11,899; 13,514; 11,913 |
| their p99, ms | 16.4; 13.6; 13.8 | 7.8; 6.8; 7.8 |
| a server's CPU for one of them, µs | 92; 79; 80 | 36; 33; 37 |
| items loaded a second | 38,932; 36,937; 38,852 | 70,556; 77,017; 71,796 |
| a server's CPU for a loaded item, µs | 24.8; 26.2; 25.1 | 8.6; 7.9; 8.7 |
| bytes written for a byte, in a load | 2.29; 2.30; 2.29 | 1.06; 1.01; 1.06 |
| bulk overwrites, items a second | 27,312; 30,549; 31,768 | 48,192; 46,317; 48,919 |
| bytes written for a byte, in those | 2.31; 2.51; 2.60 | 1.07; 1.07; 1.07 |
| p99 of reads beside those, ms | 24.8; 20.6; 18.6 | 12.7; 13.6; 12.7 |
| rebuilding a server, MB a second | 252; 263; 258 | 134; 140; 129 |
| p99 of reads beside it, ms | 8.2; 9.9; 6.8 | 31.3; 26.3; 11.4 |
| a server's own memory, MiB | 206; 202; 218 | 1,275; 1,277; 1,276 |

**Against Redis, writes stand worse than [in 0.6](0.6-writes.md).** A load has 0.54 of Redis's rate, where it had 0.69, and 64 writers have 0.98, where they had 1.24. No earlier release ran beside these.

    scripts/writes.py cost

| one of 100 single writes a second | three runs |
|---|---|
| p50, ms | 1.8; 1.9; 2.1 |
| p99, ms | 2.9; 3.3; 3.3 |
| the leader's CPU, µs | 560; 600; 640 |
| each follower's CPU, µs | 520; 550; 590 |
| the leader's wake-ups | 4.9; 4.9; 5.1 |
| each follower's wake-ups | 9.8; 9.6; 9.3 |

So the three servers take about 1,700 µs for a lone write, with their idle work. The aim was 1,000.

## The trained build

**It answers 8% more queries than the plain one, with 9% less CPU.** The three pairs gave 12%, 8% and 1%. It was trained on other seeds of these workloads.

This is `cf629bdf` on a third machine, with `tallow` on 48 servers at full load. For want of time, each build had one cluster for its three alternating turns, with the seed 88501, and no Redis ran.
No answer was wrong, and no request failed.

| build | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | cores taken by the host | fan-out | waited for | requests | moved | copied | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| plain | 18,398 | 3.13 | 12.0 | 20.2 | 770 | 360 | 0.1 | 1.44 | 2.9 | 1.9 | 0.00 | 0.08 | 2.1 |
| plain | 18,355 | 3.13 | 12.7 | 20.2 | 767 | 359 | 0.1 | 1.48 | 3.0 | 1.9 | 0.00 | 0.12 | 2.4 |
| plain | 17,674 | 3.13 | 12.7 | 22.7 | 831 | 369 | 0.1 | 1.44 | 2.9 | 1.8 | 0.00 | 0.08 | 2.5 |
| trained | 20,581 | 2.79 | 11.3 | 21.5 | 673 | 321 | 0.1 | 1.47 | 2.9 | 1.9 | 0.00 | 0.10 | 1.7 |
| trained | 19,809 | 2.79 | 12.7 | 25.6 | 696 | 329 | 0.1 | 1.46 | 2.9 | 1.9 | 0.00 | 0.11 | 2.2 |
| trained | 17,898 | 2.63 | 17.0 | 19.1 | 721 | 335 | 0.0 | 1.45 | 2.9 | 1.9 | 0.00 | 0.15 | 2.2 |

`cargo xtask train` had failed on the first two machines, after its first build and its training. We had put the right `llvm-profdata` last on the `PATH`, and the one that ran refused the profiles' format.
The task doesn't check that version before it builds.
