# What the fixes of 0.8's last bugs cost

**An `MSET` across cells takes 28% longer, and 50 clients get about a quarter fewer through. Long pipelines of `SET`s lose a fifth of their rate. The main job, reads, single `SET`s and a small script are no slower.**

This is `32f7c159` (before) against `9d133ad6` (after), with release builds. The runs are of 2027-01-10, on one virtual machine with 32 AMD EPYC cores, 128 GiB and one ext4 disk, which ran nothing else.
The commits alternated three times, with fresh clusters. The tables have every run, in order. Bold figures have a median outside the range of the three runs before. Waits are in milliseconds, and CPU time is that of the servers and the gateway.

The host disturbed the first run of `32f7c159`: its cores waited 101 s in all, against 6 to 24 s in the others. That widens the ranges, so they can hide a loss.

## The main job

    scripts/rival.py --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=99417 --runs 1 --seconds 6

We ran only that script's turn of Huddle, without Redis. Every answer was checked, and there were no wrong answers or errors.

| pace | commit | queries a second | p50 | p99 | writes' p99 | CPU, µs a query | fan-out |
|---|---|---|---|---|---|---|---|
| full load | before | 18,205 / 16,981 / 18,216 | 2.96 / 3.13 / 2.96 | 13.5 / 14.3 / 12.7 | 24.1 / 27.1 / 86.9 | 1,093 / 1,214 / 1,092 | 1.45 / 1.44 / 1.46 |
| | after | **17,764 / 18,948 / 19,287** | 3.13 / 2.96 / 2.96 | **13.5 / 12.0 / 12.0** | 32.3 / 28.7 / 28.7 | **1,118 / 1,086 / 1,062** | 1.44 / 1.45 / 1.45 |
| fixed rate | before | 3,999 / 3,999 / 3,999 | 1.47 / 1.56 / 1.47 | 4.0 / 4.7 / 4.0 | 7.5 / 7.1 / 6.7 | 1,297 / 1,357 / 1,277 | 1.39 / 1.39 / 1.39 |
| | after | 3,999 / 3,999 / 3,999 | 1.56 / 1.56 / 1.47 | 4.0 / 4.0 / 4.0 | 7.1 / 7.1 / 6.7 | 1,320 / 1,323 / 1,336 | **1.40 / 1.40 / 1.39** |

The median rate is 4% higher. The runs overlap, so we claim no gain.

## Single commands

    huddle up --servers 18 --dir DIR --port 6400
    K=k:__rand_int__ V=$(printf 'v%.0s' $(seq 100))
    run() { redis-benchmark -p 6400 -r 100000 --csv "$@"; }
    run -c 4 -P 1000 -n 300000 SET $K $V
    run -c CLIENTS -n COUNT GET $K
    run -c CLIENTS -n COUNT MGET $K $K $K $K $K $K $K $K $K $K
    run -c CLIENTS -n COUNT SET $K $V
    run -c CLIENTS -n COUNT MSET $K $V $K $V $K $V
    run -c CLIENTS -n COUNT EVAL "redis.call('GET',KEYS[1]) return redis.call('SET',KEYS[1],ARGV[1])" 1 $K $V

A short trial chose each count, to last about 3 s. `redis-benchmark` 7.0.15 draws keys evenly, and checks only that no reply is an error. With six cells, 35 `MSET`s in 36 span several.

Each client of a limiter was a Python process that sent this as one pipeline, again and again for 3 s:

    MULTI
    INCR a
    PEXPIRE a 1000
    EXEC

All clients shared the key. The limiter on two keys also counts and renews a key that `HUDDLE.LOCATE` puts in another cell. The rows for 60 s have `PEXPIRE a 60000`. No key lived to expire.
Every count from 1 up was given exactly once, two keys always agreed, and there were no errors.

| case, clients | commit | requests a second | p50 | p99 | CPU, µs a request |
|---|---|---|---|---|---|
| `GET`, 1 | before | 1,848 / 2,228 / 2,114 | 0.41 / 0.34 / 0.36 | 3.10 / 2.39 / 2.91 | 764 / 587 / 631 |
| | after | 2,194 / 2,171 / 2,212 | 0.35 / 0.34 / 0.35 | **2.33 / 2.47 / 2.29** | 608 / 607 / 583 |
| `GET`, 50 | before | 36,018 / 45,441 / 49,892 | 0.95 / 0.77 / 0.71 | 2.93 / 1.18 / 1.12 | 219 / 204 / 194 |
| | after | **50,508 / 55,692 / 48,662** | **0.69 / 0.64 / 0.72** | 1.17 / 1.11 / 1.13 | 195 / 186 / 196 |
| `MGET`, 1 | before | 1,673 / 2,090 / 1,980 | 0.57 / 0.46 / 0.48 | 0.88 / 0.70 / 0.74 | 1,408 / 1,136 / 1,192 |
| | after | 2,045 / 2,087 / 2,093 | 0.46 / 0.46 / 0.46 | 0.72 / 0.70 / 0.72 | **1,159 / 1,131 / 1,123** |
| `MGET`, 50 | before | 19,114 / 40,357 / 41,893 | 2.11 / 1.00 / 0.99 | 5.57 / 2.39 / 2.16 | 518 / 366 / 363 |
| | after | 41,112 / 41,570 / 40,794 | 1.01 / 0.97 / 1.00 | 2.21 / 2.17 / 2.21 | 367 / 350 / 369 |
| `SET`, 1 | before | 515 / 672 / 616 | 1.90 / 1.43 / 1.57 | 2.90 / 2.59 / 2.62 | 2,024 / 1,619 / 1,728 |
| | after | 626 / 654 / 673 | 1.54 / 1.48 / 1.41 | 2.80 / 2.40 / 2.61 | 1,713 / 1,641 / 1,575 |
| `SET`, 50 | before | 7,774 / 12,531 / 12,759 | 6.15 / 3.81 / 3.61 | 10.51 / 7.18 / 10.87 | 920 / 801 / 827 |
| | after | **12,652 / 13,828 / 12,977** | 3.68 / 3.46 / 3.71 | **9.72 / 6.25 / 5.89** | 835 / 769 / 824 |
| `MSET`, 1 | before | 239 / 281 / 265 | 4.16 / 3.57 / 3.69 | 6.16 / 4.61 / 6.76 | 7,240 / 6,435 / 6,862 |
| | after | **188 / 232 / 212** | **5.34 / 4.35 / 4.73** | 7.38 / 5.66 / 6.58 | 7,511 / 5,955 / 6,528 |
| `MSET`, 50 | before | 3,721 / 5,977 / 5,421 | 13.13 / 7.85 / 8.20 | 21.68 / 25.09 / 34.02 | 2,352 / 2,164 / 2,256 |
| | after | 4,055 / 4,175 / 3,996 | 11.69 / 11.08 / 11.86 | 28.93 / 43.20 / 32.86 | **2,758 / 2,585 / 2,721** |
| script, 1 | before | 310 / 372 / 356 | 2.99 / 2.62 / 2.71 | 7.93 / 3.72 / 5.74 | 3,359 / 2,557 / 2,709 |
| | after | 358 / 383 / 349 | 2.70 / 2.46 / 2.69 | 4.95 / 6.65 / 8.07 | 2,720 / 2,573 / 2,929 |
| script, 50 | before | 4,309 / 7,839 / 7,867 | 11.46 / 5.26 / 5.21 | 19.97 / 24.43 / 26.43 | 1,825 / 1,414 / 1,437 |
| | after | 7,723 / 8,648 / 7,694 | 5.38 / 4.99 / 5.39 | 27.65 / 20.77 / 25.52 | 1,479 / 1,378 / 1,464 |
| limiter on one key, 1 | before | 536 / 613 / 573 | 1.81 / 1.55 / 1.67 | 3.04 / 4.05 / 4.37 | 1,995 / 1,772 / 1,973 |
| | after | 549 / 576 / 530 | 1.70 / 1.59 / 1.79 | **4.74 / 5.40 / 4.72** | **2,134 / 2,006 / 2,086** |
| limiter on one key, 50 | before | 10,716 / 13,349 / 12,464 | 4.44 / 3.56 / 3.83 | 8.56 / 7.94 / 8.14 | 351 / 306 / 319 |
| | after | 11,921 / 13,924 / 12,357 | 4.02 / 3.50 / 3.90 | **8.25 / 5.91 / 6.91** | 331 / 287 / 311 |
| the same for 60 s, 50 | before | 11,118 / 14,149 / 13,537 | 4.32 / 3.42 / 3.61 | 7.77 / 5.93 / 5.83 | 317 / 288 / 298 |
| | after | 13,030 / 14,179 / 13,491 | 3.69 / 3.42 / 3.61 | 6.22 / 6.66 / 5.95 | 305 / 281 / 298 |
| limiter on two keys, 1 | before | 255 / 295 / 258 | 3.79 / 3.30 / 3.57 | 7.07 / 5.99 / 9.07 | 5,161 / 4,351 / 4,710 |
| | after | **227 / 249 / 199** | **4.29 / 3.94 / 4.85** | 7.84 / 7.45 / 11.12 | 4,727 / 4,315 / 5,357 |
| limiter on two keys, 50 | before | 252 / 311 / 304 | 198 / 159 / 163 | 212 / 181 / 183 | 4,761 / 3,954 / 3,958 |
| | after | 275 / 326 / 282 | 175 / 149 / 177 | 234 / 188 / 193 | 4,351 / 3,788 / 4,300 |
| the same for 60 s, 50 | before | 271 / 299 / 302 | 188 / 166 / 163 | 204 / 189 / 202 | 4,398 / 4,049 / 4,123 |
| | after | **304 / 315 / 268** | **160 / 158 / 182** | 192 / 175 / 210 | 4,052 / 3,786 / 4,690 |

The first command, which loads the keys in pipelines, ran at 158,061 / 225,394 / 201,478 a second before, and at 160,171 / 162,250 / 168,729 after.

## Pipelines, and `MSET` again

The disturbed run left two losses inside the range, so we repeated those cases on a fresh machine of the same kind, whose host left it alone. Each run had a fresh cluster of 18 servers.

    run -c 4 -P 1000 -n 300000 SET $K $V
    run -c 4 -P 1000 -n 600000 SET $K $V
    run -c 50 -n 12000 MSET $K $V $K $V $K $V

| case | commit | requests a second | CPU, µs a request |
|---|---|---|---|
| the first pipelines | before | 229,008 / 220,264 / 213,371 | 46.2 / 46.3 / 45.7 |
| | after | **176,160 / 175,747 / 173,210** | **48.1 / 47.1 / 48.0** |
| the second | before | 197,109 / 202,293 / 200,468 | 56.8 / 56.6 / 58.3 |
| | after | **163,177 / 164,971 / 154,202** | 57.5 / 56.3 / 60.4 |
| `MSET`, 50 clients | before | 5,671 / 5,949 / 5,423 | 2,270 / 2,240 / 2,285 |
| | after | **4,105 / 4,324 / 4,128** | **2,775 / 2,716 / 2,744** |

## What differs

We traced none of these to a commit. The first three fit [the third sync of bug 582](../bugs/582-whole-cell-drops-a-confirmed-share.md).

- A lone `MSET` takes 4.7 ms, where it took 3.7.
- With 50 clients, each `MSET` takes 21% more CPU. The median rate falls by 25%, and by 27% in the repeat.
- A lone limiter on two keys takes 4.3 ms, where it took 3.6. Fifty clients of the same two keys get about 300 a second through with either commit, and each waits about 170 ms.
- A lone limiter on one key takes 6% more CPU, and its p99 is 4.7 ms, where it was 4.1. Its rate is inside the range.
- Pipelines of `SET`s lose 19 to 20% of their rate, but take at most 4% more CPU, so they mostly wait longer. That would fit the third sync too, if a pipeline's writes commit together across cells.
