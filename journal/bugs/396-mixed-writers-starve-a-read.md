# 396. Many mixed transactions starve an `MGET` of their keys

**Open.** A model testing other fixes found it. 0.6 doesn't have it.

**How it shows.** 48 clients overwrite four shared keys of two cells in large transactions, and eight of them also raise two counters. With no fault, 6 to 26% of the `MGET`s of those six keys get `UNAVAILABLE`. No write fails.

**Cause,** as the finder read it in the code. Every `MGET` is now a snapshot (bug 228), and bug 299's fix lets commits that have waited pass a query's hold. No fix has been tried.

**Test.** `record/mixed_writers_starve_a_read` in `checks/finds`. It depends on the machine's speed, so CI lets it pass or fail. It has no twin in virtual time yet.
