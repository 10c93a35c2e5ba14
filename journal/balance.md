# Balance by default

**The problem.** In 0.2 the read limit was off unless an operator set it, and nobody knew what to set. The
busiest server carried up to 20 times the mean, and on separate machines the busiest cell set the peak.

Commit `ab72bc1` has the options behind environment variables. The notes in
[remaining-gain](remaining-gain.md) on how figures were taken apply here too.

## What was chosen

- **On a real cluster,** `auto` is a share of CPU: 1.25 times the mean of all cells, but at least 60%. So a
  cluster with time to spare splits nothing. A ledger counts items, bytes, visits, writes and moves with rough
  weights, and the market scales each cell's count by the CPU that its servers really used.
- **In `simulate`,** which has no CPU, `auto` is three times the mean items a second, *on average*: a cell may
  save up ten minutes of its limit, and spend that on a burst of at most five. `--read-limit 1.5x` is the same
  with another factor. A limit in items a second allows no bursts, as in 0.2.
- A cell that can take no more of a set keeps its part, and the rest gets another anchor.
- A set that would take a quarter of a cell's limit is offered to routers as copies.

## Why a limit on the mean allows bursts

By its distributions, about half of `bazaar`'s queries read sets that, while they last, are too hot for a cell at three times the mean.
They last for seconds. `bazaar`, 399 servers, a budget of 3,000, where the limit is about 178:

| | fan-out | busiest server, over half an hour |
|---|---|---|
| no limit, no copies | 21.9 | 289 |
| a strict limit, no copies | 31.1 | 125 |
| the same, and the rest of a hot set gets another anchor | 28.0 | 111 |
| bursts of 300 s of the limit, no copies | 23.3 | 123 |
| the same, with copies of best-sellers | 22.7 | 113 |
| bursts of 600 s (`K_CREDIT=600 K_BMAX=300`) | 21.8 | 159 |
| **the same, and hot sets are copied** (`K_HOT=0.5`) | **20.0** | 113 |

A strict limit costs a quarter of the gain, to keep servers at twice the mean that may be idle anyway. A real
cluster at this load would have no limit at all. But **over a few seconds the busiest modelled server is far
above three times the mean**, as the third plot of `--html` shows. To model servers with no time to spare,
give the limit in items a second.

## When the servers are the bottleneck

Commit `f3bcd26` models that with `K_BUSY=1`: the mean cell is 75% busy, and `auto` is the real cluster's. It
counts a visit as 7.5 item reads. *Peak* is the work of the busiest cell in each fifth of a second, for each
query, which is what would bound a closed loop. 48 servers, 10,000 queries a second, a price of 2:

| peak (busiest over the mean) | `tallow` | `flash` | `bazaar` |
|---|---|---|---|
| no limit | 17.0 (2.28) | 18.2 (1.54) | 15.2 (1.22) |
| 2 times the mean (`K_TIMES=2`) | 14.7 (2.03) | 11.6 (1.35) | 13.2 (1.12) |
| 1.5 times | 9.9 (1.21) | 9.7 (1.30) | 12.8 (1.05) |
| 1.25 times, with bursts of 3 s (`K_AUTOBURST=1 K_CREDIT=3 K_BMAX=3`) | 10.0 (1.16) | 13.3 (1.22) | 15.0 (1.04) |
| 1.25 times | 8.6 (1.09) | 8.4 (1.15) | 12.5 (1.04) |
| **1.25 times, and hot sets are copied** (`K_HOT=0.5`) | 8.6 (1.07) | 7.1 (1.29) | 11.3 (1.03) |
| the same from 15% of the limit (`K_HOT=0.15`); 25% was kept | 8.1 (1.04) | 7.0 (1.12) | 10.7 (1.03) |
| 15%, with 32 routers instead of 8 | 8.7 (1.06) | 8.6 (1.13) | 12.3 (1.04) |

Here bursts are real overloads, so the real `auto` allows none. Hashing without copies would be about 12.3 on
`bazaar`. So this model says that on 16 cells with values of 2 KB, gathering gains little throughput there:
it saves visits, but piles a loud set's bytes onto one cell. This is a model, not a measurement.

## Copies are on

Routers now keep up to 2,000 copies unless told otherwise. They take `tallow` from 2.9 to 1.55, and they take
the best-sellers' load off one cell. They cost writes: a write to a copied item waits for a round trip to each
router that holds it. `simulate` reports how many do, and takes one visit for each revocation off what was saved.

With 8 routers, `tallow` has 0.05 revocations a query. `bazaar` has 0.06 for its best-sellers, and 0.46 with its
hot sets. Each router must fetch its own copies, so copying hot sets gains nothing with many routers: with 32, `bazaar`
is back at 21.5. An idle cluster has no limit to speak of, so it copies no sets, and gathers them as before.

## Smaller things

- **A set that is read in small parts could not be shed.** No two of its queries overlapped by a quarter, so no
  group was found. A strict limit had hidden that, by never letting the set in. With bursts, `giant` stayed at
  4.6 times the mean. One shared item is now enough, once the usual search has failed.
- **Congestion changes slowly.** It chooses among a new set's first four keys. It used to count load that had
  only been admitted, so the first item to move could send the rest of its set elsewhere. Hysteresis besides
  (`K_HYST=0` removes it) gains about 2% on `drift`, `flip-flop` and `drawn`, and loses 0.6% on `bazaar`.
- **Another anchor for the rest of a set** also takes `drift` from 1.36 to 1.29 (`K_SAT=255` removes it).
- A cell no longer sheds for a burst that has ended, which its average still shows.
