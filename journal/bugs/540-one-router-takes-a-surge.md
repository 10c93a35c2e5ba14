# 540. One router can take most of a full network, and a surge makes queries dearer

**Open.** Nothing is lost, and no answer is wrong.

**How it showed.** Three simulated surges answered 78 to 80% of their capacity. In each, one router had no hints, and so needed more requests for a query. Each cell has the answers a second, times the requests for each.

| the simulation's options | routers in the closed loop | in the surge |
|---|---|---|
| `--stalls`, seed 120 | 178 x 3.1; 87 x 5.1 | 63 x 3.2; 148 x 5.4 |
| `--freezes --ambushes --bundles --plant DismissWithoutFence`, seed 680 | 178 x 2.0; 92 x 3.0; 176 x 2.0 | 31 x 2.2; 268 x 3.1; 49 x 2.1 |
| `--surges --full-servers`, seed 18 | 195 x 3.2; 136 x 4.2; 193 x 3.2 | 151 x 3.8; 164 x 5.7; 97 x 4.1 |

**The judge was changed.** It compared answers of different costs, so it now weighs each by its router's requests in the closed loop. The three shares are then 96, 98 and 82%.
Another model read that, and found the old judge partly wrong, but **the new one weaker.** The old one had noticed two real faults by chance:

- One router takes most of the capacity, though all are offered the same. No judge sets a floor for each router, and routers of equal cost were never judged for it.
- On full servers, refusals add 19 to 36% to a query's requests.

It suggested such a floor, or plain answers against the capacity at an equal mix. The latter would put the three at about 87, 83 and 80%.

**What was tried.** Refusing only after 80 ms lifted seed 18, but gained nothing on 80 new seeds, whose worst share went from 0.80 to 0.78. Gentler cutoffs did no better.
[Halving a router's limit after many refusals](../runs/cut-on-refusals.patch) lifted the worst of 24 seeds to 0.88, and one seed then failed beside a slow cell.

Two of those 80 seeds (`--surges --first 5000`: 5020 and 5050) have an election in their surge, which we haven't traced. With `DismissWithoutFence` planted, two other surges answered 53 and 71%.

**Test.** `cargo test --profile checked -p huddle-fault-sim --test cutoffs -- --ignored each_router` fails: 8 of its 40 surges gave a router under half of an even share.
CI leaves it out, since a change to the code changes what its seeds draw. The figures above came from printing each router's answers.
