# 396. Many mixed transactions starve an `MGET` of their keys

**Fixed.** A model testing other fixes found it. 0.6 doesn't have it.

**How it shows.** 48 clients overwrite four shared keys of two cells in large transactions, and eight of them also raise two counters. With no fault, 6 to 26% of the `MGET`s of those six keys get `UNAVAILABLE`. No write fails.

**Causes.** Every `MGET` is now a snapshot (bug 228), and a query had no lasting place among commits.

1. In each round it joined the end of the line for a locked key again.
2. It gave up its hold in one cell whenever it had waited 80 ms in the other.
3. Bug 299's fix let every commit pass its next hold, once that commit had met an earlier one.

**Fix.** A query has [a rank, as a commit has](../snapshots.md#one-order-for-queries-and-commits), from its start to its end. Only older commits pass its hold, and it keeps the hold while a cell that has answered before is still to answer.

**Tests.** `queries_and_commits_all_end_where_some_overwrite_their_keys_and_others_raise_them`, in virtual time, fails without the fix. The case `record/mixed_writers_starve_a_read` needs a crowded machine, and on a quiet one passed before the fix too. With 400 writers in it, 1,705 of 3,650 writes failed before, and none of 7,733 after. The slowest read took 1.9 and 1.3 s. Those are single runs of development builds.

**Cost.** Each read's reply is one byte longer. A query that meets locks waits for the commits that were under way when it began.
