# 674. A surge that follows freezes and bundles can waste half of the capacity

**Open.** Nothing is lost, and no answer is wrong.

**Who found it.** A model that was testing the witnesses of copies, in the simulation. Nobody has shown it on real processes.

**How it showed.** With `--freezes --ambushes --bundles --peers`, seed 80 answered 63% of its capacity when it was offered five times that. The same seed passes at `32f7c159`, so we first suspected the fixes since then.
That guess was wrong. With `--surges --first 1000 --seeds 200` added, both commits fail about equally often:

| commit | answered under 80% | still slow 2 s after the surge | had an election |
|---|---|---|---|
| `32f7c159` | 3 seeds, the worst 58% | 2 seeds | none |
| `cf9ece64` | 2 seeds, the worst 48% | 1 seed | 1 seed |

**Cause.** We haven't traced it. [Bug 540](540-one-router-takes-a-surge.md) saw two such surges with these faults, and they may have one cause.

**Test.** `cargo test --profile checked -p huddle-fault-sim --test cutoffs -- --ignored surges_that_follow` fails. CI leaves it out, since a change to the code changes what its seeds draw.
