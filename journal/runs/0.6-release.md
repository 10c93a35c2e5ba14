# The figures of release 0.6

These runs are of 2027-01-08, on one virtual machine with 32 AMD EPYC cores. 0.6 is `343a9505`, 0.5 is `8bbada82`, and 0.1 is `0c09b54`.
[BENCHMARKS.md](../../BENCHMARKS.md) has the method. Every run that was made is here. No system gave a wrong answer, or got beyond two thirds of its trace.

**Every aim that we measured was missed.** `tallow` on 12 servers and `bazaar` on 399 were not run, for lack of time, and nor was the cost of a further visit.
[An earlier build](0.6-rival.md) had 0.95 and 1.04 of the rival's rate in those two cases, where the aims were 1.5 and 2.

| case | the aim, over the rival's rate | 0.6 | 0.5 | 0.1 | p99 in ms: 0.6, the rival |
|---|---|---|---|---|---|
| `tallow`, 48 | 2 | 0.92 | 0.34 | 0.81 | 3.5, 2.2 |
| `bazaar`, 48 | 1.2 | 0.67 | 0.15 | 0.55 | 4.2, 2.1 |
| `tallow`, 399, the quiet round | 5 | 2.34 | 0.71 | | 3.5, 16.0 |

- **The host took up to 15 of the 32 cores** from `bazaar`'s third round until late in the second round on 399 servers. There was no time to repeat them.
  On `bazaar` this hit the rival's closed loop and hardly 0.6's, so the medians flatter 0.6: the two quiet rounds' ratios were 0.69 and 0.50.
  On 399 servers the rounds' ratios were 2.12 (both disturbed), 0.55 (only Huddle disturbed) and 2.34 (neither). The ratio of the medians is 0.70. The earlier build had 2.08 in three quiet rounds.
- **0.6 is only 14 to 23% faster than the first version on 48 servers,** and uses no less CPU on `tallow`. The first version's reads trusted clocks.
- **On 399 servers, the busiest served 12 times the mean number of items,** against 6 times in 0.5.
- 0.6 moved under 0.005 items a query in every closed loop: it gathered by copies.

The CPU of one read came from `scripts/read_costs.py target/release/huddle OLD --rival --copies --seconds 1`, while the host was quiet. Its runs were half the usual length.
Each figure is the median, then the range, then the medians of the servers + the gateway or proxy, in µs.

| read | aim | 0.6 | 0.5 | Redis behind twemproxy |
|---|---|---|---|---|
| 110 values of 2 KB | 170 | 293.7 (275.5 to 310.5); 183 + 118 | 346.8 (322.1 to 350.6); 198 + 145 | 456.4 (450.7 to 456.4); 282 + 172 |
| 100 of 100 bytes | 45 | 131.2 (125.0 to 144.8); 73 + 58 | 195.6 (190.2 to 247.5); 121 + 77 | 129.7 (122.9 to 132.4); 64 + 66 |
| one `GET` | 15 | 69.6 (59.5 to 72.9); 27 + 42 | 106.5 (104.4 to 106.8); 66 + 41 | 28.4 (28.0 to 28.5); 7 + 22 |

In the tables below, waits are in ms and CPU is in µs a query. The last two columns are the most cores that the host took at either pace,
and the seconds between the starts of Redis's first and last clients. A run with many errors has no meaningful CPU time, and one of Redis's answered nothing in its measured seconds.

## `tallow`, 48 servers

    scripts/rival.py --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=9601 --earlier 0.5=OLD --earlier 0.1=FIRST

| closed loop | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | fan-out | keyless | moved | copied | busiest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6 | 1 | 18372 | 3.32 | 8.0 | 15.1 | 670 | 373 | 0 | 1.44 | 1.1 | 0.00 | 0.10 | 2.8 |
| 0.6 | 2 | 19368 | 3.13 | 7.1 | 16.0 | 646 | 357 | 0 | 1.42 | 1.1 | 0.00 | 0.08 | 2.9 |
| 0.6 | 3 | 19563 | 3.13 | 6.7 | 15.1 | 639 | 353 | 0 | 1.43 | 1.1 | 0.00 | 0.11 | 2.9 |
| 0.5 | 1 | 7047 | 8.95 | 18.0 | 19.1 | 1843 | 527 | 0 | 1.38 | - | 0.06 | 0.00 | 2.3 |
| 0.5 | 2 | 7093 | 8.95 | 18.0 | 17.0 | 1856 | 535 | 0 | 1.42 | - | 0.07 | 0.00 | 2.2 |
| 0.5 | 3 | 7096 | 8.95 | 19.1 | 18.0 | 1851 | 546 | 0 | 1.42 | - | 0.08 | 0.00 | 2.3 |
| 0.1 | 1 | 16651 | 3.73 | 9.5 | 20.2 | 663 | 458 | 0 | 7.48 | - | 0.00 | 0.00 | 5.8 |
| 0.1 | 2 | 18814 | 2.79 | 14.3 | 72.9 | 595 | 300 | 0 | 2.37 | - | 0.06 | 0.00 | 6.1 |
| 0.1 | 3 | 17059 | 3.13 | 14.3 | 54.5 | 637 | 337 | 0 | 2.39 | - | 0.08 | 0.00 | 7.1 |
| Redis, 48 shards | 1 | 11572 | 5.62 | 10.1 | 9.5 | 796 | 688 | 0 | - | - | - | - | - |
| Redis, 48 shards | 2 | 12070 | 5.30 | 8.4 | 8.4 | 763 | 659 | 0 | - | - | - | - | - |
| Redis, 48 shards | 3 | 12739 | 5.00 | 8.0 | 8.0 | 746 | 616 | 0 | - | - | - | - | - |
| Redis, 16 shards | 1 | 19846 | 3.32 | 5.3 | 5.3 | 405 | 392 | 0 | - | - | - | - | - |
| Redis, 16 shards | 2 | 21166 | 3.13 | 5.0 | 5.0 | 399 | 373 | 0 | - | - | - | - | - |
| Redis, 16 shards | 3 | 21584 | 2.96 | 4.7 | 4.4 | 396 | 365 | 0 | - | - | - | - | - |

| 4,000 a second | round | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | fan-out | keyless | cores taken | apart |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6 | 1 | 1.56 | 3.5 | 6.0 | 1090 | 620 | 0 | 1.37 | 17.6 | 0.8 | 0.0 |
| 0.6 | 2 | 1.47 | 3.3 | 5.6 | 1087 | 632 | 0 | 1.34 | 17.7 | 1.1 | 0.0 |
| 0.6 | 3 | 1.47 | 3.5 | 6.0 | 1089 | 625 | 0 | 1.40 | 17.6 | 1.2 | 0.0 |
| 0.5 | 1 | 3.13 | 9.5 | 8.0 | 2772 | 650 | 0 | 1.32 | - | 0.4 | 0.0 |
| 0.5 | 2 | 3.52 | 10.7 | 8.4 | 2872 | 680 | 0 | 1.53 | - | 0.3 | 0.0 |
| 0.5 | 3 | 2.96 | 8.0 | 7.1 | 2836 | 659 | 0 | 1.33 | - | 0.4 | 0.0 |
| 0.1 | 1 | 1.47 | 3.7 | 6.7 | 987 | 555 | 0 | 8.07 | - | 0.1 | 0.0 |
| 0.1 | 2 | 1.16 | 4.0 | 7.5 | 812 | 339 | 0 | 2.22 | - | 0.7 | 0.0 |
| 0.1 | 3 | 1.10 | 4.7 | 9.5 | 869 | 328 | 0 | 2.23 | - | 0.0 | 0.0 |
| Redis, 48 shards | 1 | 1.56 | 4.2 | 4.0 | 1217 | 1084 | 0 | - | - | 0.5 | 0.8 |
| Redis, 48 shards | 2 | 1.56 | 4.0 | 4.0 | 1169 | 1061 | 0 | - | - | 0.2 | 0.0 |
| Redis, 48 shards | 3 | 1.65 | 4.0 | 4.0 | 1219 | 1123 | 0 | - | - | 0.0 | 0.0 |
| Redis, 16 shards | 1 | 1.47 | 2.2 | 2.2 | 687 | 663 | 0 | - | - | 0.3 | 0.0 |
| Redis, 16 shards | 2 | 1.39 | 2.2 | 2.1 | 631 | 625 | 0 | - | - | 0.0 | 0.0 |
| Redis, 16 shards | 3 | 1.31 | 2.0 | 2.0 | 594 | 594 | 0 | - | - | 0.0 | 0.0 |

## `bazaar`, 48 servers

    scripts/rival.py --servers 48 --trace builtin:bazaar,scale=0.3,hours=4,seed=9602 --earlier 0.5=OLD --earlier 0.1=FIRST

| closed loop | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | fan-out | keyless | moved | copied | busiest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6 | 1 | 15967 | 3.52 | 12.0 | 18.0 | 862 | 394 | 0 | 3.23 | 1.6 | 0.00 | 0.73 | 3.2 |
| 0.6 | 2 | 13379 | 4.20 | 15.1 | 20.2 | 1043 | 476 | 0 | 3.43 | 1.8 | 0.00 | 0.71 | 2.7 |
| 0.6 | 3 | 15425 | 3.52 | 16.0 | 22.7 | 946 | 420 | 0 | 3.41 | 1.9 | 0.00 | 0.76 | 2.2 |
| 0.5 | 1 | 3546 | 16.99 | 54.5 | 61.2 | 3783 | 741 | 0 | 4.34 | - | 0.27 | 0.00 | 2.0 |
| 0.5 | 2 | 3865 | 16.03 | 43.2 | 27.1 | 3152 | 681 | 0 | 3.62 | - | 0.31 | 0.00 | 2.2 |
| 0.5 | 3 | 1722 | 36.24 | 77.3 | 72.9 | 6535 | 1203 | 0 | 4.42 | - | 0.23 | 0.00 | 2.9 |
| 0.1 | 1 | 12581 | 4.45 | 15.1 | 72.9 | 933 | 423 | 0 | 15.54 | - | 0.00 | 0.00 | 3.4 |
| 0.1 | 2 | 14241 | 4.20 | 12.0 | 68.8 | 880 | 384 | 0 | 15.60 | - | 0.00 | 0.00 | 3.3 |
| 0.1 | 3 | 3899 | 14.27 | 57.8 | 351.7 | 2300 | 804 | 0 | 8.00 | - | 0.46 | 0.00 | 5.7 |
| Redis, 48 shards | 1 | 13548 | 4.71 | 7.5 | 8.0 | 642 | 577 | 0 | - | - | - | - | - |
| Redis, 48 shards | 2 | 13720 | 4.71 | 7.1 | 7.1 | 703 | 584 | 0 | - | - | - | - | - |
| Redis, 48 shards | 3 | 3639 | 16.03 | 48.5 | 48.5 | 1404 | 1530 | 0 | - | - | - | - | - |
| Redis, 16 shards | 1 | 23080 | 2.79 | 4.7 | 4.7 | 346 | 331 | 0 | - | - | - | - | - |
| Redis, 16 shards | 2 | 26978 | 2.34 | 3.7 | 4.0 | 314 | 294 | 0 | - | - | - | - | - |
| Redis, 16 shards | 3 | 4380 | 13.46 | 36.2 | 36.2 | 898 | 1123 | 0 | - | - | - | - | - |

| 4,000 a second | round | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | fan-out | keyless | cores taken | apart |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6 | 1 | 1.56 | 4.2 | 8.0 | 1439 | 659 | 0 | 2.86 | 18.0 | 0.0 | 0.0 |
| 0.6 | 2 | 1.47 | 3.5 | 6.0 | 1404 | 640 | 0 | 3.04 | 18.5 | 0.4 | 0.0 |
| 0.6 | 3 | 5.00 | 22.7 | 34.2 | 1558 | 768 | 0 | 2.63 | 7.9 | 5.9 | 0.0 |
| 0.5 | 1 | 38.42 | 842.9 | 81.9 | 3523 | 701 | 412 | 4.15 | - | 0.1 | 0.0 |
| 0.5 | 2 | 11.98 | 51.4 | 28.7 | 3752 | 716 | 0 | 4.25 | - | 0.0 | 0.0 |
| 0.5 | 3 | 893.43 | 1343.4 | 138.4 | 8057 | 1517 | 10209 | 6.14 | - | 12.5 | 0.0 |
| 0.1 | 1 | 1.23 | 3.3 | 7.1 | 1392 | 611 | 0 | 15.37 | - | 0.0 | 0.0 |
| 0.1 | 2 | 1.47 | 8.9 | 77.3 | 3878 | 523 | 0 | 7.82 | - | 0.0 | 0.0 |
| 0.1 | 3 | 27.08 | 155.6 | 351.7 | 2297 | 786 | 0 | 8.96 | - | 12.5 | 0.0 |
| Redis, 48 shards | 1 | 1.47 | 4.0 | 4.2 | 1174 | 1039 | 0 | - | - | 0.0 | 0.0 |
| Redis, 48 shards | 2 | 1.47 | 4.0 | 4.2 | 1129 | 1002 | 0 | - | - | 0.0 | 0.0 |
| Redis, 48 shards | 3 | 9189.58 | 9189.6 | 9189.6 | 76857 | 336545 | 19192 | - | - | 8.7 | 0.5 |
| Redis, 16 shards | 1 | 1.31 | 2.1 | 2.1 | 585 | 577 | 0 | - | - | 0.0 | 0.0 |
| Redis, 16 shards | 2 | 1.23 | 1.9 | 2.0 | 544 | 545 | 0 | - | - | 0.0 | 0.0 |
| Redis, 16 shards | 3 | 16.99 | 43.2 | 43.2 | 979 | 1244 | 0 | - | - | 10.0 | 1.0 |

## `tallow`, 399 servers

    scripts/rival.py --servers 399 --trace builtin:tallow,scale=0.3,hours=4,seed=9603 --earlier 0.5=OLD

| closed loop | round | rate | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | fan-out | keyless | moved | copied | busiest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6 | 1 | 4236 | 12.70 | 57.8 | 220.7 | 2864 | 906 | 0 | 1.72 | 5.0 | 0.00 | 0.26 | 15.8 |
| 0.6 | 2 | 3329 | 16.99 | 57.8 | 155.6 | 3091 | 1042 | 0 | 1.55 | 4.9 | 0.00 | 0.11 | 11.7 |
| 0.6 | 3 | 16022 | 3.73 | 10.7 | 38.4 | 954 | 411 | 0 | 1.47 | 3.7 | 0.00 | 0.10 | 11.6 |
| 0.5 | 1 | 1528 | 43.17 | 92.1 | 68.8 | 8915 | 1043 | 0 | 1.56 | - | 0.07 | 0.00 | 5.6 |
| 0.5 | 2 | 1056 | 57.77 | 146.7 | 103.5 | 11490 | 1228 | 0 | 1.66 | - | 0.10 | 0.00 | 6.3 |
| 0.5 | 3 | 4881 | 13.46 | 28.7 | 25.5 | 3771 | 486 | 0 | 1.53 | - | 0.06 | 0.00 | 6.1 |
| Redis, 399 shards | 1 | 961 | 64.91 | 123.2 | 123.2 | 8055 | 5382 | 0 | - | - | - | - | - |
| Redis, 399 shards | 2 | 1048 | 57.77 | 116.2 | 109.7 | 7408 | 5574 | 0 | - | - | - | - | - |
| Redis, 399 shards | 3 | 3441 | 19.09 | 28.7 | 28.7 | 2852 | 2260 | 0 | - | - | - | - | - |
| Redis, 133 shards | 1 | 1998 | 32.26 | 64.9 | 64.9 | 3721 | 3140 | 0 | - | - | - | - | - |
| Redis, 133 shards | 2 | 6085 | 10.66 | 18.0 | 18.0 | 1471 | 1299 | 0 | - | - | - | - | - |
| Redis, 133 shards | 3 | 6859 | 8.95 | 16.0 | 17.0 | 1242 | 1114 | 0 | - | - | - | - | - |

| 4,000 a second | round | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | fan-out | keyless | cores taken | apart |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6 | 1 | 13.46 | 116.2 | 72.9 | 2606 | 988 | 0 | 1.54 | 5.4 | 11.6 | 0.0 |
| 0.6 | 2 | 138.44 | 629.8 | 220.7 | 3106 | 966 | 2507 | 1.55 | 4.1 | 15.0 | 0.0 |
| 0.6 | 3 | 1.47 | 3.5 | 7.1 | 1386 | 628 | 0 | 1.38 | 18.8 | 0.0 | 0.0 |
| 0.5 | 1 | 629.83 | 1509.4 | 247.9 | 9360 | 962 | 9218 | 2.12 | - | 10.7 | 0.0 |
| 0.5 | 2 | 1003.86 | 1905.6 | 295.3 | 14602 | 1184 | 11836 | 2.01 | - | 13.9 | 0.0 |
| 0.5 | 3 | 4.71 | 34.2 | 25.5 | 4580 | 586 | 0 | 1.52 | - | 0.0 | 0.0 |
| Redis, 399 shards | 1 | 2269.63 | 7715.7 | 7715.7 | 1876 | 4676 | 12314 | - | - | 13.7 | 0.0 |
| Redis, 399 shards | 2 | 5765.65 | 8178.7 | 8178.7 | 1131 | 3481 | 9137 | - | - | 11.4 | 0.0 |
| Redis, 399 shards | 3 | 51.41 | 116.2 | 116.2 | 2221 | 1997 | 0 | - | - | 0.0 | 0.0 |
| Redis, 133 shards | 1 | - | - | - | - | - | 17625 | - | - | 9.4 | 0.4 |
| Redis, 133 shards | 2 | 10.06 | 27.1 | 28.7 | 2306 | 1974 | 0 | - | - | 0.0 | 0.0 |
| Redis, 133 shards | 3 | 6.31 | 16.0 | 16.0 | 2348 | 1922 | 0 | - | - | 0.0 | 0.0 |
