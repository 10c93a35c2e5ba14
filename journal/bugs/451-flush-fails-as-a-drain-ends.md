# 451. A flush that meets the end of a drain fails

**Fixed.** A model testing the operator's tools found it. The second fix of bug 361 caused it.

**How it showed.** With no fault, `FLUSHDB` stalled for 3 s, and got `UNKNOWN` or `UNAVAILABLE`.

**Cause.** The search for a cell's leader kept the seats with which it had begun, for a whole deadline. So it went on asking the former servers of a removed cell.

**Fix.** Each round of the search takes the seats from the latest map, and it ends if the cell is removed.

**Test.** `tools/flush_fails_as_a_drain_ends` in `checks/finds`.

**Cost.** None.
