# Why did reads fail in a loud set's first seconds, and stall when a gateway died?

**The problem.** In [the five-minute run](runs/0.4-five-minutes.md), a gathered set suddenly took 30,000 reads and 3,000 writes a second. Copies carried it from its
fifth second on, but 57,838 reads had failed by then. [Our earlier changes](written-loud-sets.md) had been tried only at 8,000 reads a second: there `d998f6b` failed no read on
120 one-core servers, and `df4642b` failed 73,187. Later in the run a gateway's machine was lost, and for one second the *median* read of all the others took 234 ms.

The cell's counters showed whole queries still arriving a second after the set turned loud, shared evenly among its three servers. So most gateways had no copies yet, and weren't asking.

## Finding it

**We never reproduced it on separate machines.** In 13 runs on 18 servers and 48 gateways, with the same loud rate, no read failed, with or without any change.
Only after eleven of them did we look at each leader's writes, and see that the set hadn't gathered there. In the last two it had probably been copied before it turned loud.

What worked was one machine, with the set ordered to one cell, and that cell's links cut to 200 Mbit/s each. That is a harsher race than the real one, and **we have not shown that it is the same.**

    K=16 unshare --net --map-root-user scripts/loud_onset.py --megabits 200 --gateways 47 --rate 8000 --loud-rate 20000 target/release/huddle

`40e4416` has the switches, which add up in `K`. All runs have 16, which makes routers count as in a cluster of 40 cells at 55% of their CPU. Without it nothing is loud on so idle a machine.
For later commits, put those two figures in place of `shared.cluster.workload(now)` in `router/src/operation/query/copied.rs`. Other work ran on the machine at times, so trust only the large differences.

| what was tried | runs | recovered within 2 s | failed reads | p99 in the second in which a gateway stops, ms |
|---|---|---|---|---|
| nothing | 6 | 0 | 49 to 65,538 in five runs | 104 to 332 |
| queries wait for first fills (`K=23`, with two lesser changes) | 1 | 0 | 61,559 | 147 |
| fills are asked of a slow leader too (`K=272`; `275`) | 2 | 0 | 0 | 69; 208 |
| both (`K=276`; `279` twice; `287`) | 4 | 4 | 0 | 123 to 208 |
| both, and no wait for a refill unless the counts say that the set crowds its cell (`K=790`; `791` twice) | 3 | 2 | 0 | 2 to 34 |
| both, and such a set waits 30 ms (`6779ef4`) | 4 | 2 | 40 and 44, in two runs | 5 to 36 |
| the same, and the gaps between reads also count (`29d4e57`) | 4 | 4 | 0 | 29 to 34 |
| **the same, and only a set that crowds its cell waits for first fills (`e55c095`)** | 3 | 2; the third had 15 ms | 0 | 7 to 36 |

A run *recovered* if the loud set's median was under 1 ms from its third second on. In the others it was 0.4 to 5 s. The first two seconds stay slow: in the last two rows their p99 was 0.7 to 2.6 s.

## The causes, and what was chosen

1. **A router asked a slow leader for no copies,** not even in the background. But the flood is what makes the leader slow, and only copies end it. Fills now go to it regardless.
2. **Queries were sent while their set's first fills were on the way,** and filled the links that those need. If the set would crowd its cell, they now wait for the fills.
   At first any three fills were waited for. A reviewer showed that a slow leader would then delay ordinary reads, and fail those with a deadline under 200 ms. No query now waits beyond half of its deadline.
3. **Any copied set waited 200 ms for its refills,** and a dead holder delays every refill by a lease. Only a set that would crowd its cell now waits that long, and others 30 ms.
   The counts need about 50 reads to say which is which, and in that time the race was lost. The gaps between reads say it at once.
4. **Such waits counted as queueing,** and could cut the router's limit on queries. They no longer count. We kept this by argument: the runs show no effect of it.

## What is left

- **Loudness goes by CPU.** A cell whose links are full while the cluster's CPUs are nearly idle gets no copies of a loud set. Without `K=16`, reads took seconds, before and after these changes.
- The readers of a set that does crowd its cell still wait 200 ms when a holder dies.
- The reviewer also found that a query that has waited no longer counts toward the router's limit, even if it then asks its owner; and that requests for a copy which are withheld from a slow leader count as unanswered, which delays that copy.
- A second reviewer found that one quiet key among the awaited ones ends a loud set's long wait, and that with a deadline under 600 ms a waiting key may be looked up at its home for nothing.
- [Merging a gateway's queries](written-loud-sets.md#what-we-didnt-build) would need no race to be won. We still think it the better design.

## Wrong guesses

- That the routers had given up loud copies altogether, for want of credit. Started with none, a router earned it back in a few seconds of ordinary traffic, and letting very loud items ignore it (`K=287`) changed nothing.
- That a full table of copies kept the new ones out. We tried it only where the set hadn't gathered, so that is open.
- That the dead gateway's stall came from best-sellers. Waiting only for keys of one set (`K=279`) left it as it was.
