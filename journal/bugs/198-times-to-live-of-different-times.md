# 198. A query's times to live are of different times

**Fixed.** Found by an independent check on real processes. No release made this promise.

**How it showed.** `MULTI` with only `PTTL`s, of five keys with one expiry, gave 202, 202, 208, 208 and 202. Clocks that differed added their difference.

**Cause.** Each cell counted from its own clock, when it answered.

**Fix.** The router asks for the expiry instead, and counts from the query's time once all cells have answered. If that is over a second ahead of a key's own cell, beyond the query's age, it counts from that cell's time.
Asking again as of the query's time would have cost nearly every pipeline of `PTTL`s a second round.

**Test.** `a_query_counts_all_times_to_live_from_the_latest_time_of_its_cells`, in `crates/node/tests/cluster/commits/expiry.rs`.
