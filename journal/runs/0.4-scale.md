# Large clusters on one machine, in 0.4

**This is a log of 2027-01-05, at `d998f6b`.** Each figure is from one run, on a virtual machine with 32 cores and one disk that ran nothing else.
No answer was wrong. [The architecture](../../ARCHITECTURE.md) defines the words.

The aim was that no server's background work grows with the number of cells or gateways. **That is missed.** A follower's work doesn't grow
with the cells, nor do a leader's idle packets and CPU. The rest does, though no server used more than 12% of a core in these runs of light load.

## Where it falls short

- **1,000 servers with 400 gateways answered next to nothing under load.** Idle, they ran well. Offered 2,000 queries a second, they failed 50,529 requests.
  The one machine then held 1,400 processes and about 500,000 connections. We don't know whether the machine or Huddle gave way.
  With 40 gateways, or with 400 servers, nothing failed.
- **The coordinator's leader sends every cell's prices to every leader each second,** so its bytes grow with the square of the cells.
  Idle, it took 0.4 MB a second and 3.6% of a core with 400 servers, and 2.1 MB and 8.6% with 1,000. Each leader's bytes grow with the cells for the same reason.
- **A relay gets a packet a second from every cell:** 37 packets a second with 30 servers, and 333 with 1,000.
- **A leader's work under load grows with the gateways.** From 1 to 400, the median leader's bytes rose 8 times and its CPU 2.3 times. The busiest leader's CPU rose 6 times.
  A follower's rose by a third. Every server also has a connection from each gateway that reads from it, and a leader has two.
- **There were more relays than 16.** Gateways choose among 16 cells, but may use either follower of each. With 400 idle gateways, 25 and 39 servers acted as relays while we watched.
- **`simulate` was far too gloomy about a thousand servers:** a fan-out of 6.3, where the cluster had 3.4. The aim was to be within 15%.
- **When every cache was emptied at full load, about half of the reads failed for 3 s.** [Below](#a-large-cell).

## Background work

    scripts/background.py --servers 30 120 400 1000 --gateways 40 --rate 2 --seconds 10
    scripts/background.py --servers 400 --gateways 1 400 --rate 2 --seconds 10
    scripts/background.py --servers 1000 --gateways 400 --rate 2 --seconds 10

Background work is all traffic but clients' reads and writes. Each entry has **packets a second; KB a second; percent of a core**, in and out together.
CPU is the whole process's. An entry is of the median server in that role, and for the coordinator of its busiest host.
[The full output](0.4-background.txt) also has each role's busiest server, connections and memory. No server had more than 21 MB of its own.

| idle: servers | gateways | follower | leader | relay | coordinator |
|---|---|---|---|---|---|
| 30 | 40 | 25; 1.2; 0.15 | 55; 3.1; 0.37 | 47; 1.4; 0.21 | 161; 15; 1.0 |
| 120 | 40 | 26; 1.2; 0.14 | 49; 3.5; 0.32 | 76; 1.9; 0.23 | 339; 66; 1.7 |
| 400 | 40 | 25; 1.2; 0.13 | 47; 4.8; 0.28 | 164; 3.5; 0.31 | 820; 395; 3.6 |
| 1,000 | 40 | 25; 1.2; 0.13 | 46; 8.1; 0.27 | 342; 6.8; 0.54 | 2,001; 2,073; 8.6 |
| 400 | 1 | 25; 1.2; 0.12 | 46; 4.3; 0.29 | none | 813; 333; 3.3 |
| 400 | 400 | 36; 1.4; 0.19 | 57; 11; 0.34 | 192; 3.9; 0.44 | 995; 915; 5.1 |
| 1,000 | 400 | 40; 1.5; 0.20 | 53; 16; 0.31 | 370; 7.5; 0.68 | 2,146; 3,562; 10.5 |

The load below is light: two queries of `tallow` a second for each server, with values of 64 bytes. The cluster of 30 was still gathering its sets.

| under load: servers | gateways | follower | leader | relay | coordinator |
|---|---|---|---|---|---|
| 30 | 40 | 38; 5.2; 0.45 | 92; 22; 0.84 | 173; 11; 0.86 | 211; 45; 1.6 |
| 120 | 40 | 30; 3.3; 0.26 | 84; 14; 0.59 | 131; 4.5; 0.48 | 400; 160; 2.5 |
| 400 | 40 | 31; 2.8; 0.27 | 100; 14; 0.66 | 312; 16; 1.0 | 1,224; 777; 5.5 |
| 1,000 | 40 | 29; 2.4; 0.26 | 113; 40; 0.74 | 584; 24; 1.6 | 2,145; 2,944; 11.7 |
| 400 | 1 | 29; 2.5; 0.24 | 63; 10; 0.45 | none | 1,002; 701; 4.9 |
| 400 | 400 | 41; 2.5; 0.33 | 138; 84; 1.03 | 448; 23; 1.5 | 1,192; 1,594; 8.0 |
| 1,000 | 400 | failed | | | |

### The next limit

Of the background work, it is **the coordinator's leader.** With 1,024 cells, which is the most that a hint can name, it would send 20 to 30 MB a second
and need a third of a core or more. That is worked out from the rows above. Its host also serves a cell.

Under real load, another limit comes sooner: [the cell of the hottest key, with hundreds of gateways](../../docs/limits.md#where-it-gains-nothing-or-loses).
And 1,000 servers with 400 gateways haven't been shown to work at all.

## A thousand servers, while some die

    scripts/thousand.py --rows churn --scale 0.2 --value-bytes 2048

This is `tallow`, with 400,000 items of 2 KB, 40 gateways and 1,500 queries a second, for 144 s. That is a fifth of [0.3's run](0.3-scale.md#a-thousand-servers-under-load).
The budget is one move for six queries, and copies are off. Ten servers a minute are killed and restarted. Figures are of the second half.

| fan-out | with hashing, simulated | the simulator's | moves a query | p50, p99 | failed reads, writes; wrong answers |
|---|---|---|---|---|---|
| 3.4 | 91 | 6.3 | 0.11 | 1.0, 23 ms | 0, 0; 0 |

The simulator's figure is 4.8 with `--read-limit off`, and 4.0 with copies. The independent audit then ran for a minute, while the killing went on.
It found every key linearizable and read back, every reply complete, one owner for each item, and the capacity and the budget kept. There were 41 kills in all.

## A large cell

    sudo scripts/large_cell.py

Two cells each held 1.5 million items of 2 KB, which is 3.1 GB and a sixth of [0.3's largest](0.3-scale.md#large-cells). They answered 4,500 queries a second of `tallow`.
**The data fitted in memory, and the disk is virtual, so its host may have cached it.** Expect longer times on a real disk.

| step | took | the busiest server's own memory; cores | p99 of the median second; of the worst | what failed |
|---|---|---|---|---|
| warm, for 20 s | | 147 MB; 0.44 | 1.9 ms | nothing before its last second, which it shares with the next step |
| all six caches are emptied; the next 20 s | | 161 MB; 0.83 | 4.4 ms; failed reads | 6,238 reads in 3 of the seconds, which is 46% of those seconds' reads; 81 writes |
| a follower restarts with a cold cache | 2.9 s | 162 MB; 0.88 | 3.7 ms; 15 | nothing |
| a follower restarts with an empty disk | 40 s | 164 MB; 0.89 | 2.6 ms; 13 | nothing |

The largest folder ended at 3.8 GB. Every item that was written was read back.
