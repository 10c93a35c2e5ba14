# Choosing a replica, and when to give up on it

## The problem

Gathering a set puts all its reads on one cell. With only leaders reading, the busiest of 120
servers served 13 times the mean. Any replica with a lease can read, but a router then has three
chances to pick a dead or paused one. The usual cure is to hedge at about the 95th percentile. We
can't afford that: a hedge counts in fan-out, and would add 0.05 to a figure whose best is 1.

## What we chose

A router ranks a cell's replicas by, in order:

1. whether it has lately refused or dropped a connection;
2. how many of this router's reads it still owes, counting those whose query has ended;
3. the load that it last reported, times a random factor between 1 and 3. An old report fades.

The second rule does most of the work of a hedge. A paused server owes a read from the first one
sent to it, so the next goes elsewhere at once, with no timer. Few reads ever wait for it, and
so the hedge can be slow: twice the slowest recent reply, between 25 and 250 ms. On a saturated machine
that bar rises by itself. A router that wakes late skips one round of hedging, since the replies may
be lying in its sockets. We built only this, and didn't measure a percentile hedge against it.

Leaders are found over peer ports, on the one connection to each cell that also carries its feed, so
the search costs no query anything. A request is only given to an open connection and is written at
once or taken back. So none leaves after its query has ended, and "never left" is certain for a write.

## What it gave

    scripts/routing.py --rate 2000 --rows replicas,faults

120 servers, `steady` gathered, 8 clients, on a machine that others were loading far beyond its cores.

| reads from | busiest server | fan-out | closed loop, queries a second, three runs |
|---|---|---|---|
| leaders | 13.0 times the mean | 1.000 | 13,826, 8,423, 16,173 |
| any replica | 4.4 times | 1.000 | 13,851, 7,739, 7,423 |

The load is spread as it should be, with no hedge showing in the fan-out. The rates are noise, and
show no gain: eight clients don't saturate a leader.

At 2,000 queries a second, which is far below the peak, with the fault in the busiest cell. One run each:

| | failed reads | longest read | p99 in the second before, and of, the fault | fan-out |
|---|---|---|---|---|
| follower killed | 0 | 22 ms | 5.5 ms, 5.2 ms | 1.000 |
| follower paused for 2 s | 0 | 75 ms | 6.0 ms, 5.7 ms | 1.001 |
| leader killed | 0 | 255 ms | 5.3 ms, 8.3 ms | 1.001 |
| leader paused for 2 s | 0 | 377 ms | 4.0 ms, 223 ms | 1.007 |

A lost leader costs readers less than an election takes, because followers serve until their own
leases run out.

## A worry that came to nothing

Only a leader advises or grants a copy, so reading from any replica hears the advice a third as often.
We expected to have to send small shares of a query to leaders. On `builtin:tallow,scale=0.3` at 120
servers (`huddle bench --direct --copies 2000 --clients 16 --rate 4000 --value-bytes 256 --warmup 8
--seconds 8`, with `--reads leader` and `--reads any` in turn), fan-out was 1.71 and 1.62 from leaders,
and 1.62 and 1.64 from any replica. Without copies it was 2.46 and 2.93. A read goes to the leader
only when it asks for a copy.
