# Reads after 0.8's speed work

**`084be4da` answers a third as many `bazaar` queries as `09068f24`, and is slower in each of three rounds.** With `tallow` it saves CPU, and waits for a third as many servers.
These are medians, `084be4da`'s first.

| case | worse | better |
|---|---|---|
| `bazaar`, 48 | The rate is 3,683 against 11,133, and 0.15 of Redis's. At the fixed rate, the p99 is 893 ms against 6.3. | A query waits for 7.5 servers against 18.4. |
| `tallow`, 48 | At full load, the p99 is 14 ms against 12, and 26 against 18 for writes. | The rate is 16,834 against 15,505, and 0.85 of Redis's. At the fixed rate, a query takes 1,443 µs against 1,847, and 1.9 requests against 7.5. |

**We didn't trace `bazaar`'s loss.** Some reads wait, while writes and the median read at full load hardly do, and Huddle uses only 7 to 14 cores. At full load the p99 is near 130 ms in every round.
The host took at most 0.6 cores in those runs.

The host did spoil three others: `09068f24` at full load in round 1 of `tallow` and round 2 of `bazaar`, and Redis at the fixed rate in round 2 on 399 servers.
In `tallow`'s other two rounds the gain in rate is 5%, which is about the spread between rounds.

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=81401 --runs 1

These runs are of 2027-01-10, on one virtual machine with 32 AMD EPYC cores that ran nothing else. The commits took turns. The rounds had the new seeds 81401 to 81403, and each run had fresh clusters.
Every run is here. No answer was wrong, no request failed, and no Huddle saw over half of its trace.

To save time, only the Redis with a shard per three servers ran, and only beside `084be4da`. On 399 servers there was time for two rounds of that commit alone, so BENCHMARKS.md keeps [the earlier three](0.8-reads.md).
Against those, the rate is better (1.5 and 1.8 times Redis's), and the fan-out is worse (1.8 and 2.0 against 1.6).

Waits are in ms, and CPU times are in µs a query. The front is the gateway or the proxies.

## `tallow` on 48 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | cores taken by the host | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | `09068f24` | 13,299 | 4.45 | 14.27 | 22.74 | 1,029 | 441 | 0 | 3.93 | 1.45 | 7.64 | 1.92 | 0.00 | 0.11 | 2.91 | 2.35 |
| full | 1 | `084be4da` | 16,834 | 3.32 | 13.46 | 25.55 | 862 | 375 | 0 | 0.30 | 1.45 | 2.90 | 1.90 | 0.00 | 0.13 | 1.03 | 1.80 |
| full | 1 | Redis | 19,880 | 3.32 | 5.30 | 5.30 | 423 | 402 | 0 | 0.15 |  |  |  |  |  |  |  |
| full | 2 | `09068f24` | 15,505 | 3.73 | 11.98 | 18.01 | 946 | 413 | 0 | 0.07 | 1.47 | 8.95 | 2.01 | 0.00 | 0.15 | 3.05 | 2.40 |
| full | 2 | `084be4da` | 16,340 | 3.32 | 15.12 | 28.71 | 850 | 371 | 0 | 1.18 | 1.47 | 2.94 | 1.93 | 0.00 | 0.16 | 1.07 | 2.06 |
| full | 2 | Redis | 19,583 | 3.32 | 5.62 | 5.62 | 401 | 403 | 0 | 0.28 |  |  |  |  |  |  |  |
| full | 3 | `09068f24` | 16,369 | 3.73 | 10.06 | 15.12 | 900 | 387 | 0 | 0.22 | 1.47 | 9.04 | 1.98 | 0.00 | 0.11 | 3.04 | 1.65 |
| full | 3 | `084be4da` | 17,213 | 3.13 | 14.27 | 24.10 | 865 | 359 | 0 | 0.13 | 1.46 | 2.91 | 1.82 | 0.00 | 0.11 | 1.44 | 2.21 |
| full | 3 | Redis | 20,209 | 3.13 | 5.30 | 5.30 | 386 | 384 | 0 | 0.11 |  |  |  |  |  |  |  |
| fixed | 1 | `09068f24` | 3,999 | 1.65 | 4.20 | 6.31 | 1,149 | 522 | 0 | 0.00 | 1.39 | 7.88 | 6.32 | 0.00 | 0.07 | 12.18 | 1.79 |
| fixed | 1 | `084be4da` | 3,999 | 1.65 | 4.45 | 8.44 | 1,018 | 425 | 0 | 0.01 | 1.40 | 2.80 | 1.90 | 0.00 | 0.10 | 2.89 | 2.11 |
| fixed | 1 | Redis | 4,000 | 1.39 | 2.21 | 2.21 | 662 | 635 | 0 | 0.01 |  |  |  |  |  |  |  |
| fixed | 2 | `09068f24` | 3,998 | 1.85 | 4.45 | 6.69 | 1,279 | 568 | 0 | 0.01 | 1.41 | 9.66 | 7.62 | 0.00 | 0.13 | 14.77 | 2.18 |
| fixed | 2 | `084be4da` | 3,999 | 1.75 | 5.00 | 7.51 | 1,070 | 446 | 0 | 0.02 | 1.41 | 2.83 | 1.94 | 0.00 | 0.15 | 2.90 | 1.85 |
| fixed | 2 | Redis | 4,000 | 1.31 | 1.97 | 1.97 | 601 | 604 | 0 | 0.00 |  |  |  |  |  |  |  |
| fixed | 3 | `09068f24` | 3,998 | 1.97 | 4.71 | 6.69 | 1,329 | 599 | 0 | 0.02 | 1.45 | 9.73 | 7.47 | 0.00 | 0.16 | 14.37 | 2.41 |
| fixed | 3 | `084be4da` | 3,998 | 1.75 | 4.71 | 7.09 | 987 | 415 | 0 | 0.00 | 1.43 | 2.85 | 1.95 | 0.00 | 0.15 | 2.94 | 2.43 |
| fixed | 3 | Redis | 4,000 | 1.65 | 3.32 | 2.96 | 765 | 740 | 0 | 0.20 |  |  |  |  |  |  |  |

## `bazaar` on 48 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | cores taken by the host | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | `09068f24` | 11,133 | 4.45 | 18.01 | 19.09 | 1,361 | 555 | 0 | 0.02 | 3.81 | 22.54 | 6.16 | 0.00 | 0.71 | 7.27 | 3.19 |
| full | 1 | `084be4da` | 6,400 | 1.97 | 123.21 | 20.24 | 1,695 | 513 | 0 | 0.57 | 3.09 | 6.14 | 4.50 | 0.00 | 0.80 | 4.58 | 3.86 |
| full | 1 | Redis | 27,919 | 2.34 | 3.52 | 3.52 | 272 | 291 | 0 | 0.01 |  |  |  |  |  |  |  |
| full | 2 | `09068f24` | 7,693 | 6.69 | 32.26 | 38.42 | 1,602 | 627 | 0 | 6.80 | 3.84 | 16.22 | 5.35 | 0.00 | 0.97 | 4.96 | 2.41 |
| full | 2 | `084be4da` | 3,683 | 2.34 | 130.61 | 27.08 | 1,924 | 554 | 0 | 0.15 | 3.79 | 7.51 | 5.64 | 0.01 | 1.26 | 5.46 | 3.95 |
| full | 2 | Redis | 23,145 | 2.79 | 5.00 | 5.00 | 328 | 345 | 0 | 0.43 |  |  |  |  |  |  |  |
| full | 3 | `09068f24` | 12,550 | 4.20 | 16.99 | 22.74 | 1,241 | 491 | 0 | 0.32 | 3.58 | 18.44 | 5.08 | 0.00 | 0.91 | 5.14 | 2.71 |
| full | 3 | `084be4da` | 2,376 | 3.32 | 130.61 | 24.10 | 2,398 | 618 | 0 | 0.03 | 3.83 | 7.55 | 5.74 | 0.00 | 1.04 | 5.86 | 3.62 |
| full | 3 | Redis | 24,898 | 2.63 | 4.20 | 4.20 | 321 | 322 | 0 | 0.07 |  |  |  |  |  |  |  |
| fixed | 1 | `09068f24` | 3,998 | 1.75 | 5.95 | 7.09 | 1,582 | 627 | 0 | 0.01 | 2.86 | 14.10 | 10.94 | 0.00 | 0.73 | 18.81 | 3.46 |
| fixed | 1 | `084be4da` | 3,850 | 86.86 | 1,128 | 11.98 | 2,264 | 632 | 0 | 0.18 | 3.08 | 6.12 | 4.82 | 0.00 | 1.39 | 5.71 | 3.42 |
| fixed | 1 | Redis | 4,000 | 1.39 | 2.08 | 1.97 | 587 | 588 | 0 | 0.01 |  |  |  |  |  |  |  |
| fixed | 2 | `09068f24` | 3,992 | 2.79 | 9.49 | 8.95 | 1,971 | 806 | 0 | 0.24 | 3.00 | 19.18 | 10.22 | 0.00 | 0.57 | 16.88 | 10.01 |
| fixed | 2 | `084be4da` | 3,998 | 1.85 | 263 | 7.96 | 1,713 | 538 | 0 | 0.02 | 3.22 | 6.38 | 5.21 | 0.00 | 1.09 | 5.81 | 5.05 |
| fixed | 2 | Redis | 4,000 | 1.23 | 2.08 | 2.21 | 646 | 607 | 0 | 0.00 |  |  |  |  |  |  |  |
| fixed | 3 | `09068f24` | 3,996 | 1.97 | 6.31 | 7.09 | 1,665 | 618 | 0 | 0.01 | 2.99 | 13.42 | 9.73 | 0.00 | 0.75 | 16.11 | 5.04 |
| fixed | 3 | `084be4da` | 3,964 | 3.73 | 893 | 8.95 | 1,942 | 554 | 0 | 0.01 | 3.81 | 7.31 | 5.90 | 0.00 | 1.24 | 6.04 | 2.97 |
| fixed | 3 | Redis | 4,000 | 1.31 | 1.97 | 1.97 | 554 | 570 | 0 | 0.00 |  |  |  |  |  |  |  |

## `tallow` on 399 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | errors | cores taken by the host | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | `084be4da` | 12,769 | 4.20 | 20.24 | 36.24 | 1,340 | 460 | 0 | 0.07 | 1.82 | 3.65 | 3.25 | 0.00 | 0.17 | 3.18 | 13.74 |
| full | 1 | Redis | 7,186 | 8.95 | 14.27 | 14.27 | 1,470 | 1,123 | 0 | 0.01 |  |  |  |  |  |  |  |
| full | 2 | `084be4da` | 12,882 | 4.20 | 19.09 | 45.76 | 1,353 | 456 | 0 | 0.12 | 2.00 | 3.98 | 3.47 | 0.00 | 0.15 | 3.29 | 10.19 |
| full | 2 | Redis | 8,418 | 7.51 | 11.98 | 12.70 | 1,256 | 952 | 0 | 0.01 |  |  |  |  |  |  |  |
| fixed | 1 | `084be4da` | 3,998 | 1.75 | 5.00 | 10.06 | 1,557 | 448 | 0 | 0.00 | 1.76 | 3.52 | 2.50 | 0.00 | 0.15 | 3.81 | 13.65 |
| fixed | 1 | Redis | 3,997 | 8.95 | 22.74 | 21.45 | 2,707 | 1,961 | 0 | 0.05 |  |  |  |  |  |  |  |
| fixed | 2 | `084be4da` | 3,998 | 1.75 | 5.30 | 18.01 | 1,726 | 458 | 0 | 0.00 | 1.97 | 3.94 | 2.80 | 0.00 | 0.20 | 4.25 | 11.15 |
| fixed | 2 | Redis | 3,989 | 21.45 | 40.72 | 40.72 | 2,224 | 1,800 | 0 | 5.77 |  |  |  |  |  |  |  |

## `bazaar` once only a full server turns a group hot

[That change](../hot-keys.md#why-only-a-full-server-now-turns-a-group-hot) ended the loss. These runs are of `ddc55964`, with the same command and seeds on another such machine, and BENCHMARKS.md has their medians.
No answer was wrong, no request failed, and the host took at most 0.3 cores. `09068f24` didn't run beside them.

| seed | queries a second | Redis | CPU, µs: servers + gateway | fan-out; waited for; requests | copies a query | busiest over the mean | p50; p99; writes' p99 at 4,000 a second, ms | Redis's p99 |
|---|---|---|---|---|---|---|---|---|
| 81401 | 11,111 | 26,477 | 1,187 + 453 | 3.84; 7.7; 5.4 | 0.95 | 6.8 | 1.75; 8.0; 7.5 | 1.9 |
| 81402 | 8,878 | 25,931 | 1,150 + 489 | 4.18; 8.3; 6.9 | 0.59 | 8.6 | 1.85; 10.1; 7.5 | 1.9 |
| 81403 | 10,788 | 27,013 | 1,231 + 492 | 3.71; 7.4; 5.3 | 0.96 | 8.9 | 1.65; 6.0; 7.5 | 1.9 |
