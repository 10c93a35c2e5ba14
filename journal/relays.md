# Relays: news of moves without cells times routers

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `cpu_cost.py`.*

## The problem

In 0.3 each leader sent each router its feed, up to 25 times a second and at most 3,200 notices a second. That is the all-to-all
traffic that Huddle exists to remove, on the servers that are busiest. We wanted a leader's CPU to rise by at most a tenth from 12 routers
to 400, with no higher fan-out. **We reached 13% without copies and 23% with them,** where 0.3's feed had 31 to 43% without. Most of the rest isn't the feed.

## The options

1. **A ration.** A leader sends 200 notices a second, however many routers there are. Each of 400 then hears every 2 s.
2. **The ration, and news that travels with reads** (`d000410`). A router asks a cell for its news in the packet of a read, at most every 50 ms.
   That takes no packet of its own, but puts the feed on the data port.
3. **Relays beside the ration** (`b03d469`). Up to 16 followers each take every cell's news from that cell's followers, and send one merged stream to some of the routers.
4. **Relays instead of the leaders' feeds** (`7df232c`). A router with a working relay has leaders stop, and resumes them from its last position if the relay fails.

We didn't build two more. If followers simply carry the feed, it is still cells times routers. A tree of relays would bound every server's work
without slowing the news of a large cluster, but each level adds a wait, and its servers must agree on a root.

## What we measured

48 one-core machines and 12 clients' machines, at 8,000 queries a second through the library. `--clients 33` is 396 routers, and `--clients 1` is 12:

    scripts/peak.py ... 'builtin:tallow,scale=0.5,hours=2 --rate 8000 --warmup 12 --seconds 15 --bench="--direct --copies 0 --clients 33"'

CPU is the median machine's, in percent, over the last 15 s. Fan-out is over all 27 s, which includes the first gathering. Each figure is one run.
Other work landed between the three series, so compare only within one.

| series | feed | routers | fan-out | leader | follower |
|---|---|---|---|---|---|
| first | 0.3's | 12 | 3.32 | 28 | 24 |
| | 0.3's | 396 | 3.82 | 40 | 28 |
| | 1: a ration | 396 | 5.88 | 43 | 39 |
| | 2: with reads | 396 | 3.14 in the last 15 s, where 0.3's had 2.89 | 38 | 34 |
| second | 0.3's | 396 | 3.79, 3.64 | 33, 31 | 32, 31 |
| | 3: relays and a ration | 396 | 3.42, 3.30 | 32, 29 | 35, 32 |
| | 3, which needs no relay here | 12 | 3.43, 3.34 | 25, 24 | 28, 24 |
| third | **4: relays alone** | 396 | 3.54, 3.90 | 31, 31 | 37, 37 |
| | 4, which needs no relay here | 12 | 3.78, 3.59 | 28, 27 | 28, 28 |
| | 4, with copies | 396 | 3.60 | 32 | 39 |
| | 4, with copies | 12 | 2.76 | 26 | 27 |

We kept the fourth. With relays, 396 routers have the fan-out of 12, and a leader sends them nothing. Copies serve 12 routers far better than 396, whatever the feed.

With a few routers there is little to gain or lose. On one quiet machine, with 48 routers, the third option's fan-out was 1.61, 1.68 and 2.11 beside
1.57, 1.66 and 2.05 for 0.3's feed, which is about what two like clusters differ by (`scripts/cpu_cost.py --servers 30 --rate 3000 --clients 48`).
Up to 16 routers use no relay. Nor do 0.3's routers, which get the feed as fast as before.

## Wrong guesses

- **That late news does little harm,** since a stale hint costs only a redirect. A set that has just been gathered costs each router that hasn't
  heard one scattered query. News that was a second late on average raised fan-out by half.
- **That a router would hear soon enough from the cells that it reads.** One of 396 makes 20 queries a second, and visits most cells a few times
  a second. It hears of a new set's cell only by chance, or too late. Gateways of 700 queries a second would have done well.
- **That a ration makes a leader's work flat.** Items arrive in about three batches a second at each cell, not 25. So 12 routers
  never used the ration, and 396 used all of it.
- **That the feed was most of the rise.** It is a few points of CPU. With 0.3's feed, followers sent none, and still rose by 4 to 6 points.

For the same reason **relays save little in all at 16 cells:** their 32 notices a second merge about 48. They move the work from leaders to followers, whose CPU
is now the higher. By arithmetic, 133 cells would have 400 batches a second, and a router would still get 32 notices.

## What still grows with the routers

At 396 routers a leader takes about 160 messages a second from them, in about 55 packets, where 12 routers send it 5.

| | how often | at one of 16 leaders |
|---|---|---|
| prices, the map and the count of routers, in one packet | once a second from each router, to any one leader | 25 packets a second |
| a check that the leader is alive, before a write | if the router has had no reply from it for a second, so at most once for each write | about 22 |
| the same check, when idle | once a minute from each router | 7 |
| pages of hints | when a router starts; and every 10 s once its table has overflowed | none here |
| renewals of leases | only where a router's copies pay | too few to see here |

The rest of the rise is probably TCP's. Each connection is used a few times a second, so its acknowledgements can't travel with the next request. We didn't count them.

A relay sends at most 800 notices a second. From 40 cells on it takes at most 670 messages of news, which comes later instead, and there are [four times the relays](one-full-leader.md).
It also asks each cell to go on every 2 s, which does grow with the cells. It sends every move to each of its routers: 3.6 MB a second at Tallow's rates.
