# What the fixes of 0.7 cost

All comparisons alternated 0.6 (`03c64072`) with a later commit, three times each, on a virtual machine with 32 cores that ran nothing else. Its host had other tenants. Each cell below has all three runs in order. The workloads' seeds were new, and their traffic is uneven. `bench` checked every answer, and no run of it had an error or a wrong one. `redis-benchmark` picks keys evenly, and checks no answer.

    huddle up --servers 12 --dir FOLDER --port 6400      # 24 servers for bazaar
    huddle bench builtin:tallow,scale=0.3,hours=5,seed=70102 --gateway 127.0.0.1:6400 --warmup 12 --seconds 6
    redis-benchmark -p 6400 -r 5000 -c 1 -n 1000 -t set
    redis-benchmark -p 6400 -r 5000 -c 8 -P 1000 -n 400000 -d 100 -t set
    redis-benchmark -p 6400 -r 5000 -c 50 -n 30000 setex k:__rand_int__ 100 v
    redis-benchmark -p 6400 -c 1 -P 100 -n 5000 publish c v

## All the fixes up to `0d343394`

These runs have 48 servers, and follow [the release's method](0.7-release.md#the-method) with a new seed. Waits are in ms.

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=70501 --runs 1

| figure | 0.6 | `0d343394` | ratio of the medians |
|---|---|---|---|
| `tallow`, queries a second | **11,669**; 17,873; 19,754 | 16,637; 16,954; 18,090 | 0.95 |
| its reads' p99 | 13.5; 8.4; 7.5 | 10.7; 8.9; 8.9 | 1.06 |
| its writes' p99 | 34.2; 20.2; 14.3 | 25.5; 15.1; 18.0 | 0.89 |
| its CPU time, in µs a query | 1,225; 1,042; 965 | 1,115; 1,121; 1,085 | 1.07 |
| reads' p99 at 4,000 a second | **19.1**; 4.7; 4.2 | **30.4**; 4.0; 3.3 | 0.85 |
| writes' p99 at 4,000 a second | **36.2**; 8.9; 7.1 | **51.4**; 7.1; 16.0 | 1.80 |
| wrong answers and errors | 0; 0; 0 | 0; 0; 0 | |
| most cores that the host took | 8.5; 1.3; 0.3 | 6.0; 1.6; 0.3 | |

**The host was busy, above all in the first pair,** and the two commits' ranges overlap in every row. The quieter pairs' ratios of rates are 0.95 and 0.92, near the release's 0.93.
So these runs show no further cost in rate, but would hide a small one. The writes' 16.0 ms came in a quiet run, and is unexplained.
Redis with 16 shards ran beside them at 8,320 to 22,295 queries a second, too unevenly for a comparison. Neither `bazaar` nor 399 servers was timed at this commit.

## All the fixes up to `323ab6b0`

The seed was 70301. We cut the output of `bench` short by mistake, so **these runs have no p99 and no count of wrong answers.** Its rows are the means of the fifth to seventh second of the warm-up, and can't be compared with those below.

| figure | 0.6 | `323ab6b0` | ratio of the medians |
|---|---|---|---|
| `tallow`, queries a second | 17,904; 18,048; 19,241 | 17,131; 16,496; 16,967 | 0.94 |
| `bazaar`, queries a second | 14,818; 14,667; 14,579 | 13,067; 13,230; 13,506 | 0.90 |
| lone `SET`s a second | 567; 710; 593 | 610; 624; 720 | 1.05 |
| pipelined `SET`s, in thousands | 295; 297; 291 | 284; 277; 305 | 0.96 |
| `SETEX` from 50 clients | 15,848; 15,715; 15,121 | 12,712; 13,129; 13,381 | 0.84 |
| `INCR` of expiring keys | 15,940; 15,244; 14,800 | 11,455; 12,948; 14,098 | 0.85 |
| pipelined `PUBLISH`es | 4,608; 4,682; 5,476 | 2,327; 2,790; 2,828 | 0.60 |

## All the fixes up to `d0c6cae2`

The seed was 70201. The further rows have one client's `SETEX`, and 50 clients' `INCR` of those expiring keys and `HGET` of absent ones.

| figure | 0.6 | `d0c6cae2` | ratio of the medians |
|---|---|---|---|
| `tallow`, queries a second | 16,900; 15,899; 16,699 | 16,761; 15,358; 17,626 | 1.00 |
| its p99 in ms | 4.6; 5.3; 4.5 | 6.7; 8.0; 5.7 | 1.44 |
| its fan-out | 1.65; 1.48; 1.55 | 1.65; 1.43; 1.60 | 1.03 |
| `bazaar`, queries a second | 13,589; 14,123; 14,070 | 11,016; 10,222; 12,068 | 0.78 |
| its p99 in ms | 11.2; 10.1; 10.1 | 14.2; 15.2; 12.2 | 1.41 |
| its fan-out | 2.69; 2.75; 2.69 | 3.07; 3.08; 3.11 | 1.14 |
| lone `SET`s a second | 715; 546; 537 | 640; 538; 670 | 1.17 |
| lone `SETEX`s | 773; 565; 548 | 643; 461; 588 | 1.04 |
| pipelined `SET`s, in thousands | 297; 281; 258 | 287; 235; 281 | 1.00 |
| `SETEX` from 50 clients | 15,806; 15,152; 15,221 | 14,078; 12,558; 13,599 | 0.89 |
| `INCR` of expiring keys | 16,376; 15,625; 16,968 | 14,151; 13,298; 14,232 | 0.86 |
| `HGET` | 50,100; 54,555; 51,626 | 55,772; 49,044; 53,390 | 1.03 |
| pipelined `PUBLISH`es | 4,146; 4,386; 4,000 | 2,698; 2,143; 2,626 | 0.63 |

The host took 3, 32 and 11 s of CPU time from 0.6's runs, and 31, 41 and 1 s from the others. So `bazaar`'s true ratio may be nearer the 0.86 of the third pair, and the lone writes show only noise.
Its higher fan-out is in every run, and we haven't traced it. No fix was timed alone, nor were the repairs after this commit, or a cache whose keys keep expiring.

## All the fixes up to `53cbd881`

| figure | 0.6 | `53cbd881` | ratio of the medians |
|---|---|---|---|
| `tallow`, queries a second | 18,784; 19,813; 19,652 | 18,513; 14,840; 17,894 | 0.91 |
| its p99 in ms | 4.7; 4.2; 4.0 | 6.3; 9.5; 6.7 | 1.58 |
| its fan-out | 1.51; 1.65; 1.56 | 1.52; 1.47; 1.46 | 0.94 |
| `bazaar`, queries a second | 14,063; 15,209; 14,138 | 13,246; 13,106; 12,739 | 0.93 |
| its p99 in ms | 10.5; 10.8; 10.9 | 13.0; 12.5; 13.0 | 1.21 |
| its fan-out | 2.54; 2.53; 2.53 | 2.76; 2.70; 2.69 | 1.07 |
| lone `SET`s a second | 586; 746; 628 | 705; 577; 620 | 0.99 |
| pipelined `SET`s, in thousands | 296; 323; 306 | 298; 267; 286 | 0.93 |
| `SETEX` from 50 clients | 15,512; 15,609; 15,152 | 15,806; 14,158; 14,382 | 0.93 |
| pipelined `PUBLISH`es | 4,541; 5,230; 4,845 | 3,047; 2,779; 2,800 | 0.58 |

The host took 30 s of CPU time from the later commit's second run, and 3 to 14 s from the others. So the differences in the writes may be noise. Those in the p99, in `bazaar` and in `PUBLISH` show in every pair.

## Before the fixes of time and of the budget

`566f6c8c` has the fixes of commits, rights, eviction and publishing, and makes every query a snapshot. The seed was 70101, and the warm-up 15 s.

| figure | 0.6 | `566f6c8c` |
|---|---|---|
| `tallow`, queries a second | 15,264; 16,891; 14,587 | 15,783; 17,557; 17,656 |
| its p99 in ms | 5.0; 4.6; 5.9 | 7.1; 6.5; 6.3 |
| its p99 at 4,000 a second | 2.7; 2.7; 3.1 | 2.7; 3.5; 2.7 |
| `bazaar`, queries a second | 11,389; 13,681; 13,885 | 12,837; 10,518; 12,197 |
| its p99 in ms | 13.0; 10.3; 10.4 | 11.9; 14.3; 12.9 |
| its fan-out | 2.50; 2.57; 2.57 | 2.83; 2.88; 2.85 |
| its p99 at 4,000 a second | 3.1; 2.7; 2.9 | 3.5; 3.5; **76.7** |
| lone `SET`s a second | 612; 546; 535 | 692; 628; 666 |
| pipelined `SET`s, in thousands | 286; 256; 255 | 289; 267; 301 |
| `GET`s from 50 clients | 49,764; 46,157; 44,336 | 55,417; 48,031; 46,970 |

The longer p99 was already there, so snapshots (bug 228) are its likely cause. No fix was timed alone. The 76.7 ms is unexplained.
