# 522. Work that holds locks waits for cutoffs

**Fixed.** It was new in 0.8's development, and never released. A model that reviewed [cutoffs](../cutoffs.md) found it by reading.

**How it showed.** A contended script locks its keys for 50 ms at first, and its commit was then ranked as new work. Beside a lower cutoff, the lock stopped other writers until it lapsed, and protected nothing.
A query's last attempt locks its keys for 0.8 s, and must then read at leaders. If their cutoffs were lower than their followers', it waited for them with its locks.

**Fix.** Neither is ranked once it has locks. Both have passed a cutoff before, unless the script began as contended, and the bound on a cell's running commits still holds.

**Tests.** `a_commit_whose_keys_are_locked_waits_for_no_cutoff` in `crates/router/tests/scenarios/cutoffs.rs`, and `a_query_that_has_locked_them_waits_for_no_cutoff` in `crates/node/tests/cluster/commits/stamps.rs`.
