# Where the time goes, at Tallow's number of servers

## The question

This was written before any machine was borrowed.

**With 399 servers and 400 gateways on separate machines, how far is a query from the least time that those machines allow, and is the rest computing, sending, disk or waiting?**
It is asked once well below the peak and once in the collapse, before any of 0.8's redesigns, so that each can be judged against it.
The last run on such machines counted neither a query's requests nor the servers that it waits for, and didn't say which machines were last.
One machine can't answer it: 400 gateways and 399 servers fill its cores at a twentieth of the rate, and it has no network.

## The answer

**A query mostly waits for other machines, so the cure is to change how they coordinate.** Well below the peak it takes 4.6 times a bare round trip, while Huddle uses under a tenth of the cores.
It waits for 14 servers in two round trips, and the slowest of those sets its time. In the collapse Huddle still uses under a fifth of the cores, and each answer takes 140 requests.

This is one run, of `eefb5672`, which reads as 0.7 does. [Its output](0.8-where-the-time-goes.txt) is kept. No answer was wrong, though only each machine's own writes were checked for age.

| phase | half; 90%; the last | the limit, and how we counted it | up to the 90%: computing, sending, disk, stolen, waiting | why the last were last |
|---|---|---|---|---|
| start | 8.6; 8.9; 9.1 s | under 0.5 s: a process's start, an election and a few round trips | servers 1, 9, 1, 4, **86%** | There is no tail. All wait for `init`, which listens for an earlier cluster, and for the first map. |
| load 20 million items | 14.2; 15.5; 17.6 s, of which about 7 draw the trace | 1.2 s: 98 MB into each server's machine, at the 81 MB a second that [bare sockets have carried](0.6-scale.md) | servers 8, 17, 2, 5, **69%** | Slower machines: hosts stole 12% of their CPU, and 2% of the others'. |
| gather, to a fan-out of 3.2 | 22; 28; 33 s | 2 s: 1.1 million copies at the budget's pace. The load itself took 10 s to rise. | servers 6, 31, 2, 7, **54%** | Not their machines, which look like the rest. Each saw only 120 queries a second, so it may be chance. |
| a read, at 12,000 a second | p50 **17 ms,** p99 **110** | 3.7 and 28 ms: one bare request with a reply of the same size, at that rate | servers 5, 26, 1, 5, **63%**; clients 4, 13, 0, 5, **79%** | Slower machines, and waiting for them. See below. |
| a write, at 1,200 a second | p50 18 ms, p99 98 | 7.4 ms and a sync: two round trips | the same. The median log was being synced for 1.3% of the time. | Not traced. |
| offered 60,000 reads a second | 8,900 answered, and 85% failed | all: bare sockets carried 300,000 on twice as many machines | servers 11, 48, 3, 7, **31%**; clients 11, 37, 0, 9, **44%** | There is no tail: the p99 of answers is about 3 s on every machine. Repeated rounds make [the work](0.7-scale.md). |

*Computing* is Huddle's own code. *Sending* is the kernel's work for it, and all other programs, which are nearly all the network's tunnel. *Stolen* is what the machines' hosts took. *Waiting* is idle cores, which wait for the next message.

| | fan-out | servers waited for | requests an answer | moves; copies a query | keyless messages a query | busiest server's items over the mean |
|---|---|---|---|---|---|---|
| 12,000 a second, in its last 30 s | 2.8 | 14.4 | 8.5 | 0.17; 0.40 | 25 | 1.6 |
| the collapse, in its last 12 s | 25 | 59 | 140 | 0.82; 3.7 | 52 | 2.3 |

## What a read waits for

- **Two round trips, where one would do.** The three watched gateways counted 2.1 for each query, and 18% of queries asked again because of a recent write. Among their slow queries, those of one round took 13 ms, of two 15, of three 26, and of four 44.
- **The slowest of 14 servers.** The slowest of seven bare round trips has a median near the 90th percentile of one, which is 10 ms. So the width alone explains most of the 17 ms.
- **Starved machines.** The tenth of the clients' machines with the worst p99 lost 24% of their CPU to their hosts, and the others 5%; the correlation is 0.77. Of the 14 logged queries that took over 80 ms, eight had waited longest for the most starved tenth of the servers' machines. A query that needs 14 servers meets such a machine three times in four, and one that needs two would meet it once in five.
- **Not the disk, and not Huddle's code.** A query with its share of writes and moves took 5.3 ms of CPU in Huddle, and 9.6 ms in the tunnel, where a bare one took 3.1 ms there. Both go with the number of messages.

All 3,882 reads that failed at 12,000 a second did so in the first 45 s, on four clients' machines, whose hosts stole 13 to 44% of their CPU. We didn't trace why a starved gateway fails reads for that long.

## What to do, in order

1. Bound a query's rounds, and admit by cutoffs. That is the difference between 8,900 and the peak of 33,000.
2. Wait for two servers in place of 14, which should halve the p50 and take most of the tail.
3. Only then make the code cheaper. Halving it today would free a twentieth of the cores.

## The method

255 virtual machines: 156 of three cores for the servers, and 99 of four for the gateways and the load. Their processors differ, and their hosts are shared.
The numbers of servers and gateways are the target's. The items are a hundredth in number and an eighth in size, because the network doesn't carry more. It took seven minutes, and 99 core-hours.

    T='builtin:tallow,scale=10,seed=82001,hours=2 --draw-part --value-bytes 256'
    scripts/machines.py --hosts 'db{}' --index I --dir /data/huddle --server-machines 156 --servers 399 --client-machines 99 --gateways 400 \
        'start bare' 'play bare --rate 12000 --seconds 6 --step 3 --delay 8 --value-bytes 256' 'stop bare' \
        'start huddle --move-budget 3300000' "load huddle $T" \
        "play huddle $T --rate 12000 --ramp 10 --seconds 75 --delay 10 --moves 2000 --scattered --together 10" \
        "play huddle $T --rate 60000 --ramp 12 --seconds 24 --step 3 --delay 10 --moves 10000 --scattered --together 10"
    scripts/machines_time.py play-TIME.json.gz --start 45 --end 75

The shares of the start and the load are over the whole stage and all servers' machines.

## Since then

[A write's wake-ups](../a-writes-wake-ups.md#what-is-left-beside-its-floor) splits a write's CPU on one machine, beside its floors. A busy cell's write has become 14% cheaper there, and an idle server 26%.
