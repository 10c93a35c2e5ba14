# Reads after 0.8's redesigns

**`191384af` answers 12% fewer queries than 0.7 with `tallow` on 48 servers, in each of three rounds.** It has [stamps](../stamps.md), [cutoffs](../cutoffs.md),
[enrolled routers](../routers-enrol.md) and [fences in the peers' memory](../two-servers.md). The loss is about that which [the last of those](../two-servers.md#one-busy-gateway-is-slower) showed by itself.

| case | compared with | worse | better |
|---|---|---|---|
| `tallow`, 48 | 0.7 (`6a3e27af`), alternately | The rate is 16,282 against 18,447. Servers take a third more CPU, and the p99 at full load is 10.7 ms against 8.4. At the fixed rate, the p50 is 1.75 ms against 1.47. | At the fixed rate, a query takes 15 keyless messages against 17. |
| `bazaar`, 48 | [`d74036e0`](0.8-costs.md), on another machine and seed | The rate is 0.50 of Redis's against 0.52. A query waits for 19 servers against 14.5. At the fixed rate, the p99 is 7.5 ms against 4.2. | The fan-out at full load is 3.6 against 4.0. |
| `tallow`, 399 | the same | At the fixed rate, the p50 is 2.1 ms against 1.6. | Writes' p99 is 9 ms against 32 at the fixed rate, and 55 against 208 at full load. A query waits for 8.6 servers against 12.2. |

**The third round of `bazaar` had stalls of over 100 ms** at both paces, which we didn't trace. The host took 0.1 cores by the machine's own count. By the host's, the machine's cores waited for
104 s in that round's three cases, against 42 and 19 in the others. Redis's p99 rose only a little.

    scripts/rival.py target/release/huddle --servers 48 --trace builtin:tallow,scale=0.3,hours=5,seed=80301 --runs 1 --durable

These runs are of 2027-01-10, on one virtual machine with 32 AMD EPYC cores that ran nothing else. The rounds had the new seeds 80301 to 80303, and each run had fresh clusters.
Every run is here. No answer was wrong, no request failed, and no Huddle saw over half of its trace. The host took at most 0.4 cores.

To save time, we took the Redis with a shard on every server out of the script, since it has [always been slower](0.8-costs.md). 0.7 ran only the first case, and without any Redis beside it.
The durable Redis has 16 shards of three servers, which sync every write. Its writes wait for one disk, and Huddle's for two.

Waits are in ms, and CPU times are in µs a query. The front is the gateway or the proxies.

## `tallow` on 48 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | 0.7 | 16,922 | 3.52 | 8.9 | 17.0 | 780 | 422 | 1.43 |  |  | 0.00 | 0.15 | 1.3 | 1.9 |
| full | 1 | `191384af` | 14,920 | 3.96 | 11.3 | 17.0 | 1,009 | 434 | 1.46 | 9.4 | 2.0 | 0.00 | 0.15 | 3.1 | 1.9 |
| full | 1 | Redis | 20,480 | 3.13 | 5.0 | 5.3 | 402 | 394 |  |  |  |  |  |  |  |
| full | 1 | durable Redis | 15,643 | 3.96 | 7.1 | 7.5 | 517 | 428 |  |  |  |  |  |  |  |
| full | 2 | 0.7 | 18,447 | 3.32 | 8.4 | 22.7 | 689 | 387 | 1.42 |  |  | 0.00 | 0.09 | 1.3 | 2.5 |
| full | 2 | `191384af` | 16,282 | 3.73 | 10.7 | 15.1 | 919 | 394 | 1.45 | 8.8 | 2.0 | 0.00 | 0.11 | 3.0 | 2.3 |
| full | 2 | Redis | 21,769 | 2.96 | 4.4 | 4.4 | 381 | 366 |  |  |  |  |  |  |  |
| full | 2 | durable Redis | 15,665 | 3.96 | 7.5 | 7.5 | 513 | 421 |  |  |  |  |  |  |  |
| full | 3 | 0.7 | 19,395 | 3.13 | 8.0 | 15.1 | 673 | 364 | 1.43 |  |  | 0.00 | 0.12 | 1.2 | 2.0 |
| full | 3 | `191384af` | 17,146 | 3.52 | 10.1 | 14.3 | 874 | 379 | 1.43 | 9.2 | 2.0 | 0.00 | 0.07 | 3.1 | 2.2 |
| full | 3 | Redis | 22,137 | 2.96 | 4.4 | 4.4 | 390 | 359 |  |  |  |  |  |  |  |
| full | 3 | durable Redis | 15,293 | 4.20 | 7.5 | 8.0 | 519 | 426 |  |  |  |  |  |  |  |
| fixed | 1 | 0.7 | 3,999 | 1.47 | 3.3 | 6.3 | 1,110 | 612 | 1.34 |  |  | 0.00 | 0.09 | 17.3 | 2.4 |
| fixed | 1 | `191384af` | 3,997 | 1.97 | 5.3 | 7.1 | 1,356 | 610 | 1.40 | 9.8 | 7.6 | 0.00 | 0.11 | 14.9 | 2.7 |
| fixed | 1 | Redis | 4,000 | 1.39 | 2.0 | 2.1 | 628 | 597 |  |  |  |  |  |  |  |
| fixed | 1 | durable Redis | 4,000 | 1.47 | 3.0 | 3.1 | 714 | 618 |  |  |  |  |  |  |  |
| fixed | 2 | 0.7 | 3,999 | 1.47 | 4.0 | 5.6 | 1,095 | 622 | 1.35 |  |  | 0.00 | 0.10 | 18.0 | 3.0 |
| fixed | 2 | `191384af` | 3,999 | 1.75 | 4.0 | 6.0 | 1,230 | 553 | 1.39 | 9.0 | 7.3 | 0.00 | 0.11 | 14.1 | 2.1 |
| fixed | 2 | Redis | 4,000 | 1.31 | 2.0 | 2.0 | 584 | 580 |  |  |  |  |  |  |  |
| fixed | 2 | durable Redis | 4,000 | 1.47 | 3.0 | 3.3 | 680 | 599 |  |  |  |  |  |  |  |
| fixed | 3 | 0.7 | 3,999 | 1.47 | 3.5 | 6.3 | 1,079 | 592 | 1.34 |  |  | 0.00 | 0.12 | 17.4 | 2.3 |
| fixed | 3 | `191384af` | 3,999 | 1.75 | 4.0 | 6.7 | 1,255 | 551 | 1.39 | 9.8 | 7.8 | 0.00 | 0.08 | 15.1 | 2.1 |
| fixed | 3 | Redis | 4,000 | 1.31 | 2.0 | 2.0 | 604 | 580 |  |  |  |  |  |  |  |
| fixed | 3 | durable Redis | 4,000 | 1.56 | 3.1 | 3.3 | 749 | 634 |  |  |  |  |  |  |  |

## `bazaar` on 48 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | `191384af` | 12,031 | 4.20 | 20.2 | 25.5 | 1,270 | 493 | 3.42 | 17.6 | 5.0 | 0.00 | 0.83 | 5.3 | 2.2 |
| full | 1 | Redis | 23,889 | 2.63 | 4.2 | 4.2 | 329 | 327 |  |  |  |  |  |  |  |
| full | 1 | durable Redis | 14,341 | 4.45 | 8.0 | 8.4 | 494 | 385 |  |  |  |  |  |  |  |
| full | 2 | `191384af` | 11,881 | 4.20 | 19.1 | 22.7 | 1,353 | 525 | 3.96 | 19.0 | 5.8 | 0.00 | 0.93 | 6.1 | 2.3 |
| full | 2 | Redis | 25,158 | 2.63 | 4.0 | 4.0 | 298 | 311 |  |  |  |  |  |  |  |
| full | 2 | durable Redis | 15,705 | 3.96 | 7.5 | 7.5 | 456 | 348 |  |  |  |  |  |  |  |
| full | 3 | `191384af` | 9,423 | 3.96 | 57.8 | 138.4 | 1,334 | 547 | 3.60 | 19.6 | 5.9 | 0.00 | 0.79 | 7.0 | 2.1 |
| full | 3 | Redis | 23,097 | 2.79 | 4.4 | 4.4 | 315 | 337 |  |  |  |  |  |  |  |
| full | 3 | durable Redis | 15,063 | 4.20 | 7.5 | 8.0 | 469 | 362 |  |  |  |  |  |  |  |
| fixed | 1 | `191384af` | 3,998 | 2.08 | 6.7 | 7.5 | 1,838 | 730 | 3.03 | 16.9 | 11.9 | 0.00 | 0.78 | 20.3 | 4.1 |
| fixed | 1 | Redis | 4,000 | 1.39 | 2.2 | 2.2 | 588 | 603 |  |  |  |  |  |  |  |
| fixed | 1 | durable Redis | 4,000 | 1.65 | 3.1 | 3.3 | 780 | 623 |  |  |  |  |  |  |  |
| fixed | 2 | `191384af` | 3,999 | 2.08 | 7.5 | 7.5 | 1,763 | 695 | 2.82 | 18.5 | 12.5 | 0.00 | 0.74 | 22.0 | 5.2 |
| fixed | 2 | Redis | 4,000 | 1.23 | 1.9 | 1.9 | 519 | 534 |  |  |  |  |  |  |  |
| fixed | 2 | durable Redis | 4,000 | 1.47 | 3.0 | 3.1 | 676 | 544 |  |  |  |  |  |  |  |
| fixed | 3 | `191384af` | 3,997 | 2.21 | 116.2 | 123.2 | 1,881 | 745 | 3.04 | 17.1 | 11.9 | 0.00 | 0.72 | 20.3 | 4.9 |
| fixed | 3 | Redis | 4,000 | 1.31 | 3.3 | 3.1 | 651 | 627 |  |  |  |  |  |  |  |
| fixed | 3 | durable Redis | 4,000 | 1.56 | 3.3 | 3.3 | 682 | 575 |  |  |  |  |  |  |  |

## `tallow` on 399 servers

| pace | round | system | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | waited for | requests | moved | copied | keyless | busiest over mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 1 | `191384af` | 10,974 | 5.00 | 18.0 | 54.5 | 1,571 | 513 | 1.54 | 8.5 | 4.0 | 0.00 | 0.15 | 7.3 | 16.7 |
| full | 1 | Redis | 6,809 | 9.49 | 16.0 | 16.0 | 1,555 | 1,164 |  |  |  |  |  |  |  |
| full | 2 | `191384af` | 12,058 | 4.71 | 16.0 | 45.8 | 1,443 | 474 | 1.55 | 8.6 | 3.9 | 0.00 | 0.13 | 7.1 | 16.5 |
| full | 2 | Redis | 7,704 | 8.44 | 14.3 | 14.3 | 1,422 | 1,038 |  |  |  |  |  |  |  |
| full | 3 | `191384af` | 11,252 | 5.00 | 18.0 | 61.2 | 1,517 | 496 | 1.58 | 8.6 | 3.9 | 0.00 | 0.18 | 7.2 | 9.8 |
| full | 3 | Redis | 7,316 | 8.44 | 15.1 | 15.1 | 1,367 | 1,049 |  |  |  |  |  |  |  |
| fixed | 1 | `191384af` | 3,998 | 2.08 | 5.6 | 8.9 | 2,071 | 648 | 1.50 | 8.5 | 7.0 | 0.00 | 0.12 | 13.3 | 17.2 |
| fixed | 1 | Redis | 3,995 | 10.06 | 34.2 | 34.2 | 2,634 | 1,962 |  |  |  |  |  |  |  |
| fixed | 2 | `191384af` | 3,998 | 1.85 | 4.2 | 8.0 | 1,819 | 590 | 1.45 | 8.4 | 7.0 | 0.00 | 0.08 | 13.5 | 14.2 |
| fixed | 2 | Redis | 3,997 | 7.09 | 16.0 | 16.0 | 2,639 | 1,956 |  |  |  |  |  |  |  |
| fixed | 3 | `191384af` | 3,999 | 2.08 | 5.3 | 12.7 | 2,163 | 661 | 1.44 | 8.4 | 6.8 | 0.00 | 0.08 | 13.2 | 12.0 |
| fixed | 3 | Redis | 3,996 | 7.51 | 20.2 | 21.5 | 2,648 | 1,932 |  |  |  |  |  |  |  |

## Without the gateway's own copies

These are single runs of `tallow` on 48 servers, on another machine, with seed 80304. The program was `a4d78aec` with [counted probes](surge-probes.patch), built without LTO. No answer was wrong.
**`--copies 0` gains 4% at full load, which is within the spread above, and a quarter or more of the CPU at the fixed rate.** The servers' CPU at full load stays a third over 0.7's, so those copies don't explain that.

| pace | gateway | queries a second | p50 | p99 | writes' p99 | servers' CPU | front's CPU | fan-out | waited for | requests | copied | keyless |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full | default | 16,463 | 3.52 | 10.7 | 15.1 | 918 | 394 | 1.45 | 8.9 | 1.9 | 0.10 | 3.0 |
| full | `--copies 0` | 17,144 | 3.13 | 12.7 | 20.2 | 924 | 350 | 1.51 | 3.0 | 1.7 | 0.17 | 2.3 |
| fixed | default | 3,998 | 1.85 | 4.7 | 6.7 | 1,319 | 586 | 1.41 | 9.3 | 7.2 | 0.11 | 14.0 |
| fixed | `--copies 0` | 3,998 | 1.56 | 4.0 | 6.7 | 987 | 379 | 1.42 | 2.8 | 1.8 | 0.11 | 3.0 |
