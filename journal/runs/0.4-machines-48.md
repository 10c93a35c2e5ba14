# Rising rates on 48 machines

**This is a log of 2027-01-05,** from shortly before 0.4's last changes. [Another log](0.4-machines-120.md) has the same comparison on 120 machines, and describes the traffic.

![The p99 against the offered rate, for Huddle and for Redis behind twemproxy, on three kinds of traffic](peak-48.png)

A line is the median of three runs, and its band is their range. The *p99* is the time within which 99% of reads were answered, and the *p50* half of them.
A *set* is a group of keys that are read together, not Redis's type. A *loud* set takes a large share of all queries.

- **Where sets last, with some drift (`tallow`), Huddle wins clearly.** It kept a p99 of 50 ms up to 19,000 queries a second, and Redis up to 3,000.
  At 100 ms that is 19,000 against 7,000. At 20 ms Huddle's runs ranged from none to 15,800, and Redis's from none to 1,000.
  Once the sets had gathered, a query visited 1.8 servers.
- **Where sets turn loud (`flash`), it carries twice the load, with an unsteady tail.** At 30,000 a second its p50 was 6 ms, and Redis's p99 was over a second at 15,000.
  But from 18,000 on Huddle's p99 was 0.1 to 0.6 s, and over a second in the worst run.
- **Where sets overlap and soon end (`bazaar`), its p99 is no better.** It was worse than Redis's at five of the eight rates, and at low rates worse than 0.3's.
  Only its p50 gains: 5 ms against 38, at 7,900 a second.

[The limits](../../docs/limits.md) has the other traffic on which Huddle gains nothing, and what it does under overload and faults.

## The rate that each held

This is the offered rate of the last step before a run first passed the limit: the median run, and the range. Steps are 1,750 to 4,000 apart,
so a small difference means nothing. Zero means that the first step passed the limit.

| thousands a second |  | p50 within 10 ms | p99 within 20 ms | p99 within 50 ms | p99 within 100 ms |
|---|---|---|---|---|---|
| `tallow` | Huddle 0.4 | 22.8 (19.2 to 22.8) | 12.2 (0.0 to 15.8) | 19.2 (15.8 to 19.2) | 19.2 (19.2 to 22.8) |
| `tallow` | Redis behind twemproxy | 3.0 (3.0 to 3.0) | 0.0 (0.0 to 1.0) | 3.0 (0.0 to 3.0) | 7.0 (7.0 to 9.0) |
| `tallow` | Huddle 0.3 | 12.2 (8.8 to 12.2) | 1.8 (0.0 to 5.2) | 5.2 (5.2 to 8.8) | 8.8 (5.2 to 8.8) |
| `flash` | Huddle 0.4 | 30.0 (30.0 to 30.0) | 2.0 (0.0 to 2.0) | 10.0 (6.0 to 14.0) | 14.0 (6.0 to 18.0) |
| `flash` | Redis behind twemproxy | 3.0 (3.0 to 3.0) | 1.0 (0.0 to 1.0) | 3.0 (3.0 to 5.0) | 9.0 (9.0 to 11.0) |
| `flash` | Huddle 0.3 | 14.0 (14.0 to 14.0) | 0.0 (0.0 to 0.0) | 6.0 (6.0 to 14.0) | 14.0 (10.0 to 14.0) |
| `bazaar` | Huddle 0.4 | 7.9 (7.9 to 9.6) | 0.0 (0.0 to 0.9) | 2.6 (2.6 to 4.4) | 6.1 (4.4 to 9.6) |
| `bazaar` | Redis behind twemproxy | 4.4 (2.6 to 4.4) | 0.9 (0.0 to 2.6) | 2.6 (0.9 to 4.4) | 7.9 (6.1 to 7.9) |
| `bazaar` | Huddle 0.3 | 6.1 (6.1 to 7.9) | 2.6 (0.0 to 2.6) | 2.6 (2.6 to 2.6) | 7.9 (7.9 to 9.6) |

No answer was wrong. Reads failed only in a run's last step: of nine runs each, in two of 0.4's (0.15 and 0.2% of the run's reads), in one of Redis's (1.7%), and in three of 0.3's (0.1 to 0.4%).

## How it was measured

- **The machines** were virtual: 48 servers of one core, and 12 clients of four. Each client ran the load, and a gateway or four twemproxy processes.
  Their network costs much CPU, and their timing is noisy: two runs of one build can differ twofold in their p99.
- **Redis** 7.0 ran on the same 48 servers, in memory, with no replicas and no disk. Huddle kept three replicas of every item, and synced every write.
  So Redis could have held three times the data. Huddle's replicas also help it: even without moves, a query visits at most 16 servers, and not 48.
- **A run** starts a new cluster, loads its items, and raises the rate evenly from nothing for 40 s. Huddle starts with nothing learned, and sees no query twice.
  Each point is 5 s of that, so no rate was held for long. A wait counts from when the query was due, a failed read counts as 5 s, and every answer is checked.
- **The systems** took turns, and all had the same trace. Redis's rate rose only to 16,000 on `tallow` and `flash`, since it is overloaded by then.
- **The commits** are `c8583e5` for `tallow` and `bazaar`, and `44c3d3c` for `flash`. Both are from shortly before 0.4's last changes. 0.3 is `a543db7`, with its own smaller default budget.

Install `redis-server` and `nutcracker`, build Huddle, and run this on each of the 60 machines, with its own `--index`. Machine 0 prints the figures.

    climb='--climb --warmup 0 --seconds 40'
    scripts/peak.py --hosts 'db{}' --index I --servers 48 --clients 12 --dir /data/huddle \
        "builtin:tallow,scale=0.5,hours=2 $climb --rate 28000" "builtin:tallow,scale=0.5,hours=2 $climb --rate 16000 --twemproxy"

[Its output](peak-48.txt) has the words of every run, with fan-out, writes and CPU for each step. This makes the chart and the table from it:

    scripts/peak_plot.py journal/runs/peak-48.txt journal/runs/peak-48.png
