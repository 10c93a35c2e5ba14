# 333. `simulate` predicts a gain from copies of hashes, which no cluster copies

**Open.** A model checking a record of requests against the promises found it.

**How it shows.** For a capture of overlapping pages of `HGETALL`s it predicted a fan-out of 1.0. 24 real servers had 4.6. With strings the two agreed.

**Cause,** as the finder read it in the code. A capture keeps only a read's keys, so the model may copy any item.

**What to try.** Mark the items that aren't read as plain strings. No fix has been tried.

**Test.** `record/simulate_copies_hashes` in `checks/finds`, which is expected to fail.
