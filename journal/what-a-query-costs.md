# What does a query cost, beyond its fan-out?

**The problem.** Fan-out counts the distinct servers that get a query's keys. It hid two things.

- A gathered query had a fan-out of 1.3 to 1.6, and waited for about ten servers: its holder, that one's witness or peer, and two in each of a panel's four cells.
- When 399 servers collapsed, they handled 121 requests for each answer, and 873 beside a loud group. Most were repeats to servers that had been counted already, so no gateway's counter showed them.

So a query now reports its *requests* and the *servers waited for*. [The manual](../docs/concepts.md#glossary) defines both, and `router/src/operation/query/cost.rs` counts them.

## The choices

All options but the chosen ones lost by argument, and weren't built.

| question | options | why |
|---|---|---|
| Whose is a ping that several queries wait for? | Each one's. A fraction for each. **The newest operation's.** | The first counts requests that nobody sent, so no capture could check it. Fractions need a list of who waits, inside the guard, which is to be deleted. A quiet router pings as an operation begins, so the newest is the one that caused it. In a busy router the choice is arbitrary, but the sum is exact. A write takes its own pings with it. |
| How are the servers known? | Record whose word was used, and have replies name the peer of a check. **Or count two for each cell whose word is needed.** | The first needs a new field on the wire, and a record that the gateway's threads share. The second needs only the cells. Three places name them: the visits, a loan's witnesses, and the guard's count. Deleting panels or the guard deletes one line each. |
| What divides the requests? | The queries. **Or the answers.** | A collapse fails most queries, so the first would shrink the figure just when it matters. The gateway counts answers where it writes replies, so a query that it asks again is one answer. |
| How does `bench` learn them? | A longer reply to `HUDDLE.FETCH`. A command after each query. **Or `INFO queries`, once a second.** | The first breaks clients, and an error has no room for it. The second changes the workload that is measured. `INFO huddle` wouldn't do, since it asks every cell for its keys. |

A gathered read allocates nothing for this. The list of contacted servers was there already, and its length is most of the requests. We didn't time the cost.

## What the counts leave out

- A server that was visited counts as waited for, even if a hedge made its answer needless. So the figure is never below the fan-out.
- A check may ask both peers, and a follower may wait for its leader's news of a write. The router sees neither, and counts two servers.
- A ping that its connection never took still counts. Pings that only look for a silent zone don't.
- The gateway's sums are of clients' reads. Scripts' own reads, and reads inside a transaction that writes, are in neither the requests nor the answers.
- A query that the gateway tries twice has the requests of both tries, but its servers are averaged by try.
- The placement simulator models no pings and no repeats, so it reports neither figure.

## Against a packet capture

    sudo checks/independent-audit/short.py target/debug/huddle --only drill_costs

One client reads in turn from 27 servers. The observer parses the frames on the data ports. Requests must agree exactly in sum. Servers must agree for most queries, because a capture can't tell that nobody waited for a ping. These are from one run, with 200 queries in each row.

| queries | requests a query, reported and captured | servers waited for | queries for which the capture had as many |
|---|---|---|---|
| a bundle, through ten gateways, which use checks | 5 | 10 | all |
| gathered in one cell, through one gateway, which uses witnesses | 8 | 8 | all |
| scattered over six cells | 12 | 12 | all |
| 24 scattered keys that eight clients keep writing | 98 | 16.2 | all |

In the last row 194 queries were repeated, and 167 held their keys. That is the collapse in small, and fan-out shows none of it.

The drill fails if releases aren't counted (18,192 requests against 19,480), or if a panel isn't (8 servers against 10). In eight runs, four at a time on two busy cores, both counts agreed for every query or sum.

With two servers of one cell of three paused under `huddle bench`, the answered queries' fan-out *fell* to 1.3, since the others failed. The requests for each answer rose from 6 to 39.

A model that didn't write the counts then tried to make the requests differ from a capture, on one, two and four cells, through a gateway of three threads. It used six clients at once, moves, one and two paused servers of a cell, clients that hung up, `MULTI`, and pipelines beside writes.
The sums agreed exactly each time, except for `WATCH` and scripts, which aren't counted as queries. A query that failed for a cell without a quorum took 60 to 75 requests. Servers waited for were only compared with the definition, and not with the capture. Nor were the figures of `bench --direct`.

## `tallow` on 48 servers

    scripts/many_gateways.py --trace builtin:tallow,scale=0.05,hours=3 --threads 1 --gateways 1 --clients 32 --rate 1500
    scripts/many_gateways.py --trace builtin:tallow,scale=0.05,hours=3 --threads 1 --gateways 30 100 --clients 100 --rate 400

These are single runs of a debug build, on four cores of an overloaded machine. The first had 72 errors, and a median wait of 30 ms. No answer was wrong.

| gateways | queries a second | fan-out | servers waited for | requests | keyless messages |
|---|---|---|---|---|---|
| 1 | 1,500 | 1.36 | 10.9 | 3.0 | 3.2 |
| 30 | 400 | 2.00 | 12.2 | 8.0 | 26.1 |
| 100 | 400 | 1.38 | 10.1 | 8.6 | 29.1 |

A busy gateway's queries share their pings, and quiet gateways' can't. Either way a query waits for ten servers or more. Keyless messages also include replies, the servers' checks and writes' pings.

In `huddle demo`, gathering takes the fan-out from 10 to 1, but takes the servers waited for and the requests only from 20 to 10.

## A wrong guess

A first test expected a bundle's ten servers all to get a request. Nine did: the holder had been told to ask its own peer. So requests can be fewer than the servers waited for, even when nothing is shared.
