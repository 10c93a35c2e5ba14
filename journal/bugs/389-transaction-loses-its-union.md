# 389. A transaction deletes its sets, and then fails to give their union

**Fixed.** A model testing bug 304's fix, which caused it, found it. No release had it.

**How it showed.** `MULTI`, `SUNION a b`, `DEL a b` and `EXEC` gave `UNAVAILABLE` for the union, and 2 for the delete. It took other clients' large intersections, or a pause of the gateway.

**Cause.** A large join had become a task with a deadline, which ran after the commit.

**Fix.** A transaction that writes works its joins out at once, as in 0.6. That leaves a part of [bug 304](304-union-stalls-gateway.md) open.

**What failed.** We first ran such a transaction beside the gateway, so that it had every reply before its commit. A tester showed that all its keys are then read whole. With one `PFCOUNT` beside a push to a list of 4 MB, 32 clients finished 3 transactions in 5 s, where 0.6 finished 9,723.

**Test.** The case `edges/transaction_deletes_sets_and_loses_their_union --pause`.

**Cost.** None against 0.6.
