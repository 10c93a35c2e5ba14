# What 0.8's fixes cost

These runs are of 2027-01-10, on one virtual machine with 32 AMD EPYC cores that ran nothing else. The two commits alternated, each with a fresh cluster and a fresh Redis of 16 shards. Every run is here, and no answer was wrong.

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
