# 333. `simulate` predicts a gain from copies of hashes, which no cluster copies

**Fixed.** A model checking a record of requests against the promises found it. The misses that are left are [bug 475](475-simulate-misses-the-fan-out.md).

**How it showed.** For a capture of overlapping pages of `HGETALL`s it predicted a fan-out of 1.0. 24 real servers had 4.6. With strings the two agreed.

**Cause.** A capture kept only a read's keys, so the model could copy any item.

**Fix.** A capture notes the items of which over a third of the reads are neither `GET` nor `MGET`. The model copies none of those. As in a router, a query that has one neither uses bundles nor asks for any.

**What failed.** At first the model's ledgers still bought such copies, and it threw them away. The rent that had paid for them then bought no move, so it was 12% too cautious.

| the live price of a move | live fan-out | predicted at first | predicted now |
|---|---|---|---|
| measured | 4.23 | 4.79 | 4.18, -1% |
| measured | 4.61 | 4.89 | 4.47, -3% |
| measured | 5.08 | 4.69 | 4.45, **-12%** |
| set to 5, which the model assumes | 4.24 | 4.72 | 4.15, -2% |
| set to 5 | 4.67 | 5.02 | 4.34, -7% |
| set to 5 | 4.08 | 4.91 | 4.46, +9% |

Each row is one run of the case on a very busy machine. At the same price the means are now 4.33 live and 4.32 predicted, where the prediction was 4.88.
One run of six is still over 10% off. But all six had the same queries, and no one number is within 10% of both 4.08 and 5.08. Early moves settle which pages gather where, so a few milliseconds change the result,
in the model as in the cluster. A capture doesn't show the length of a value that is only read, so the model still copies strings of over 64 KiB.

**Tests.** `record/simulate_copies_hashes` in `checks/finds`. `hashes_gain_from_copies_as_strings_do_but_times_to_live_do_not` and the two about copies after it, in `huddle/tests/cluster/what_if.rs`. [Hashes are copied now](../copying-collections.md), so the rule is left to reads that need a leader.

**Cost.** Reading a capture takes two counters for each key.
