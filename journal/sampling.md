# When learning costs more than it saves

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `pipelines.py`.*

Whoever switches placement on should never be worse off than with hashing. We asked for 0.95 of its rate on every
built-in workload, at 12 and 48 servers. **That is not reached.** The losses are smaller, but several cases still fall
short, and many were not run.

## The problem

The [savings account](remaining-gain.md) bounds what moves cost. It took counting rent to be free. At `2557c3d`, on
traffic with little to gather, one run each in a closed loop of 32 clients:

| | `random`, 48 (twice) | `fleeting`, 48 | `skewed`, 48 | `bazaar`, 48 | `bazaar`, 12 | `noisy`, 12 |
|---|---|---|---|---|---|---|
| rate over hashing | 0.92, 0.83 | 0.75 | 0.77 | 0.95 | 0.92 | 0.88 |
| more CPU for a query, µs | 97, 176 | 298 | 321 | 38 | 57 | 109 |

`random` moved nothing, so it paid about 1 µs for each item. A visit costs about 45 µs there, and at most 3 of them
can be saved on four cells, or 15 on sixteen. Profiles (`perf diff` against `--placement hash`, on a busy machine) showed:

- The ledger's table, 3% of all CPU, which is mostly cache misses. It all falls on leaders, in bursts as followers'
  evidence arrives, and a query waits for its slowest server. We think that is why it costs far more than 3% of the rate.
- With reading threads, a search of the recent changes for every key, 4 to 6%, as soon as anything had moved.
- Summaries, evidence and hints, about 1% together. Feeds didn't show.

An item at its anchor gets no entry, and costs a tenth as much.

## Options

| option | what happened |
|---|---|
| prefetch the ledger's buckets, and pack the evidence | done earlier; within noise |
| observe a hash slice of the *items* | not built: an eighth of a set gathers, which saves no visit, so nothing ever shows that learning pays |
| drop visits at random above some rate | not built: every set takes sixteen times as many reads to gather |
| **observe a sample of the *sets*, and widen it with what is saved** | kept |
| **spend less on trial moves while the sample is small** | kept: down to a quarter of the 2% |
| **a Bloom filter before the recent changes** | kept; it also serves any traffic with writes. Not timed alone |

A router skips a query by its first key in MinHash order, so most readings of a set share one fate. Each cell may
observe 10,000 scattered items a second for nothing, and 25 more for each visit that is being saved. The share is at least
a sixteenth, halves in no less than 1.5 s, and the sample moves round all sets in 64 s
(`crates/placement/src/market/sampling.rs`). Skipped queries still count as load and savings, and for shedding.

Below that free rate nothing changes. The reference runs of `simulate` have about 250 items a second in each cell.
Eight were repeated on seed 1 at `60a102a`, and met their goals. At 25,000 queries a second, where it does sample,
repeating traffic gathers about as fast. These are fan-outs over the whole run, from its cold start. The second of each pair
also has a fix to how cancelled moves are retried, which is the likely reason where it is lower.

| `2557c3d`; `60a102a` | `steady` | `tallow` | `feed` | `bazaar` |
|---|---|---|---|---|
| 12 servers | 1.34; 1.38 | 2.04; 1.88 | 2.86; 2.96 | 3.89; 3.97 |
| 48 servers | 2.71; 2.67 | 3.85; 3.65 | 6.65; 6.53 | 11.23; 11.01 |

    huddle simulate builtin:NAME,scale=0.25,hours=2 --servers 12 --rate 25000 --move-budget 2000000 --move-price 4

With one hour, `skewed` at 12 servers made 4,358 moves where it had made 17,747, and `noisy` 12,156 for 13,873.

## Live, afterwards

One run each at `60a102a`. The machine's host was busy: hashing alone ran `random` at 10,556 and then at 16,343 a
second. **So a figure here may be wrong by 0.1 or more,** either way. No request failed, and no answer was wrong.

| workload | over hashing at 12 | share observed | over hashing at 48 | share observed |
|---|---|---|---|---|
| `random` | **0.89** | 0.06 | **0.81**, 1.00 | 0.26, 0.15 |
| `fleeting` | 1.13 | 0.06 | **0.92** | 0.19 |
| `skewed` | **0.82** | 0.06 | 0.95 | 0.17 |
| `noisy` | 1.03 | 0.07 | **0.91** | 1 |
| `bazaar` | 1.03 | 0.08 | 0.95 | 1 |
| `long-tail` | **0.84** | 0.72 | | |
| `huge` | **0.86** | 1 | | |
| `chain`, `flip-flop`, `giant`, `storefront` | 0.96, 0.98, 0.98, 0.98 | 1 | | |

This runs them all, in about 27 minutes, and then plays two more rounds of the close ones, in about as long again.
The table above is from the same command with `--rounds 1`, and `--hours 1` at 48 servers.

    TMPDIR=/dev/shm scripts/compare.py --rows defaults --workloads all --servers 12,48 --systems huddle,hash \
        --scale 0.25 --fresh-warmup 5 --seconds 3 --stop-if-clear

To cancel such noise we also ran both clusters at once, with 16 clients each, with the sample but before the other two
changes. `random`, `fleeting` and `skewed` at 48 then gave 0.94, 0.94 and 0.92. But that method is unfair to traffic that
gathers: the CPU that it saves goes to its rival too. `steady` at 12 gave 0.96, where it gives 1.17 alone.

## What is left

- **Moves that save no visit.** Rent assumes that a visit ends once the items that pay it have gone. With four cells,
  `noisy`'s strays and `skewed`'s long tail keep every visit. The first allowance is spent all the same, and leaves
  `skewed`'s hot items in one cell: its busiest server used 1.6 times the mean CPU. The ledger would have to
  discount a visit that has items which will never move. That changes the policy for all traffic, so we didn't try it so late.
- **Gathering on few cells is uneven.** On `huge` the busiest server used 1.9 times the mean, and one server sends a
  whole large reply where four shared it.
- **Small savings.** `long-tail` at 12 saves one visit in four and `noisy` at 48 one in six, which is about what learning and moving cost.
- **Pipelines of 100 unrelated Zipf keys** still move 16,625 of 20,000 items
  (`scripts/pipelines.py unrelated --servers 18 --seconds 20 --cases "100 GETs, Zipf"`). So small a catalogue ends in one
  cell, which does save visits, and the sample rightly doesn't stop it.
- A set that leaves the sample looks to the survival sample as if it had ended, so forecasts are low while the share is.
