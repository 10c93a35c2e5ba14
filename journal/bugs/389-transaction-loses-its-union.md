# 389. A transaction deletes its sets, and then fails to give their union

**Fixed.** A model testing bug 304's fix, which caused it, found it. No release had it.

**How it showed.** `MULTI`, `SUNION a b`, `DEL a b` and `EXEC` gave `UNAVAILABLE` for the union, and 2 for the delete. It took other clients' large intersections, or a pause of the gateway.

**Cause.** A large join had become a task with a deadline, which ran after the commit.

**Fix.** A transaction that has a join and a write runs beside the gateway, as one with `SUNIONSTORE` does. So it has every reply before it commits, or fails whole.
Lifting the deadline after the commit would have kept the gateway silent, and a client that gives up sends its writes again.

**Test.** `joins::none_fails_after_its_transaction_has_committed`, in `huddle/tests/cluster`, and the case `edges/transaction_deletes_sets_and_loses_their_union --pause`.

**Cost.** Such a transaction reads its keys whole first, and is run again if they change. That includes one with `PFCOUNT` or `DUMP`.
