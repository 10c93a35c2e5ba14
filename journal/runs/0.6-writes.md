# Writes, loads and backups in 0.6

[Full servers](../full-servers.md), [cheap entries](../cheap-entries.md) and [backups](../backups.md) say what each change gained by itself.

## Beside 0.5 and Redis

    scripts/write_figures.sh PROGRAM      # or: redis

0.5 (`8bbada82`), 0.6 and Redis 7 took turns three times, on one virtual machine with 32 cores and one disk. The build of 0.6 was `363c6910` with that day's changes to writes and backups.
Redis was three servers with `appendfsync always` and `WAIT 1`. Each figure is the median, with the worst run in brackets.

**The host disturbed half of the runs.** It kept the processors waiting for 52, 4 and 5 s in all during 0.5's runs, and for 42, 0 and 31 s during those of 0.6 and Redis.
We kept them all, since there was no time for more. The last column is 0.6's one quiet run.

These two tables are of one cell with items of 2 KB, and steps of 4 s. Every answer was checked, and no request failed.

| 500,000 items | aim | 0.5 | 0.6 | Redis | 0.6, quiet |
|---|---|---|---|---|---|
| p99 of 1,000 writes a second beside reads, ms | 5 | 13.8 (16.8) | 7.3 (11.3) | 7.2 (11.1) | 6.2 |
| p99 of those reads, ms | | 25.5 (26.5) | 8.5 (16.0) | 7.4 (10.9) | 8.5 |
| 64 writers, a second | 40,000 | 10,600 (9,800) | 14,300 (12,400) | 11,500 (8,400) | 14,300 |
| a load, items a second | 100,000 | 26,900 (23,700) | 52,500 (51,800) | 76,100 (74,000) | 58,300 |
| a server's CPU for a loaded item, µs | 1.5 times Redis's | 35.4 (36.2) | 18.9 (19.8) | 8.1 (8.4) | 17.8 |
| bytes written for a byte, in a load | | 3.75 (3.76) | 2.3 (2.3) | 1.06 (1.06) | 2.3 |
| bulk overwrites, items a second | | 25,000 (24,800) | 36,200 (30,100) | 45,600 (34,800) | 37,800 |
| bytes written for a byte, in those | 4 | 3.9 (4.0) | 2.8 (3.0) | 1.07 (1.07) | 3.0 |
| p99 of reads beside those, ms | 10 | 54 (58) | 21 (26) | 15 (22) | 20 |
| a rebuild, MB a second | 400 | 148 (146) | 258 (244) | 120 (110) | 325 |
| p99 of reads beside it, ms | at most doubled | 9.2 (10.7) | 6.4 (7.1) | 11.6 (34.5) | 6.4 |
| a server's own memory, MiB | | 108 (111) | 134 (141) | 1,276 (1,277) | 141 |

| 50,000 items | 0.5 | 0.6 | Redis | 0.6, quiet |
|---|---|---|---|---|
| p99 of 1,000 writes a second beside reads, ms | 15.5 (16.4) | 9.2 (26.8) | 5.1 (5.6) | 9.2 |
| p99 of those reads, ms | 20 (24) | 17 (18) | 5.6 (5.7) | 15.5 |
| 64 writers, a second | 11,000 (11,000) | 13,400 (10,300) | 14,400 (12,900) | 15,000 |
| a load, items a second | 35,500 (32,800) | 54,300 (44,300) | 71,200 (63,300) | 54,300 |
| a server's CPU for a loaded item, µs | 23.2 (26.1) | 16.7 (20.2) | 8.9 (8.9) | 16.7 |
| bytes written for a byte, in a load | 2.6 (2.7) | 2.3 (2.3) | 1.05 (1.05) | 2.3 |
| bulk overwrites, items a second | 28,300 (23,400) | 39,000 (37,400) | 55,700 (51,700) | 39,000 |
| bytes written for a byte, in those | 4.2 (4.4) | 3.6 (3.6) | 1.06 (1.06) | 3.6 |
| p99 of reads beside those, ms | 85 (99) | 16 (22) | 11 (13) | 16 |
| a rebuild, MB a second | 111 (111) | 143 (143) | 126 (101) | 167 |
| p99 of reads beside it, ms | 7.6 (8.1) | 4.7 (5.7) | 10 (12) | 4.7 |
| a server's own memory, MiB | 98 (109) | 104 (109) | 139 (140) | 99 |

**Most aims are missed.** Taken as ratios to Redis, the p99 of writes meets its aim, which was 2.8 times Redis's, and it is no worse at ten times the size.
But 64 writers have 0.9 to 1.2 times Redis's rate, where the aim was 2. A load has 0.7, where it was 1.4, and takes 1.9 to 2.3 times the CPU.
At the larger size the steps are too short for much cleaning, so its 2.8 bytes for a byte would rise to [about 4.1](../full-servers.md#each-change-by-itself).
We don't know why reads beside steady writes are slower at the smaller size. The load of 20 million small items was not run.

| | aim | 0.5 | 0.6 | 0.6, quiet |
|---|---|---|---|---|
| lone `SET`s of 100 bytes on 18 servers, a second | no slower | 748 (728) | 772 (625) | 772 |
| the same in pipelines of 1,000 | half the rate | 113,000 (109,000) | 105,000 (85,000) | 112,000 |
| a backup of 1 GB from 48 servers, s | a fifth | 1.94 (2.14) | 0.65 (0.77) | 0.65 |
| its CPU in the tool, the servers and the gateway, s | | 1.2; 7.0; 2.9 | 2.8; 2.5; 1.3 | |
| a restore, s | a fifth, or the disk's limit | 6.96 (8.80) | 5.36 (5.44) | 4.31 |
| its CPU, likewise | | 4.4; 59; 3.9 | 2.7; 42; 5.7 | |

A lone `SET` is as fast as 0.5's by the medians, but one disturbed run was 16% slower. A backup is 3.0 times as fast, and a restore 1.3 times.
A restore sends 7.3 GB to a disk that took 2.0 to 2.6 GB a second, which is 52 to 71% of its limit. 0.5's servers also wrote 0.7 GB of their own during its backups.

## A cell of 15 million items

    scripts/target_cell.py --value-bytes 128

**It gave no wrong answer, and did not show the aim, which is a p99 of 10 ms.** It ran on four cores of a crowded machine, whose load average was 19 to 378,
and our own tests used those cores too. Other programs at times pushed about 8% of its tables out of the cache. It has never run on a quiet machine, or with values of 2 KB.
The build had the filter of keys and the cheaper layers, but not the single search of a cold key, which this run led to.

- **Values of 512 bytes didn't fit.** The load took about four minutes. An item took 720 bytes of disk, so the three servers needed over 32 GB, and we had 30.
  The leader said `NEEDS-SPACE` with 13 GB free, since it keeps room for a second table, and writes failed from then on. We stopped it.
- **With 128 bytes,** the load took 396 s. A server had 5.2 GB of disk, and at the end 430 to 450 MiB of its own memory.
  Twice, while a simulation took most of the cores, the cell answered only 500 to 1,500 queries a second. We started the clients again by hand, with `--load none`.
- **The third try ran for 20 minutes.** Of 2,250 queries a second it answered 2,021, beside 225 writes, 205 moves and 1,200 copies a second. We had ordered 375 moves.
  10% of the queries failed, and 0.4% of the writes. Those whose errors were printed had been refused for overload. The median query took 37 ms, and a second's p99 was 395 ms at the median.
  A write's p99 was 299 ms. Both cells held elections in one stall. Every written item was read back.

It found that checking whether keys are cached took 60% of the servers' CPU, once a few weren't. [That is now cheaper](../full-servers.md#a-table-that-is-a-little-cold).
