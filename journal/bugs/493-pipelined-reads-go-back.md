# 493. Pipelined reads on one connection go back in time while a cell is busy

**Fixed.** A model that stressed 0.7 found it. It needs no fault.

**How it showed.** A client sent `MGET counter item1 ... item100`, `HUDDLE.LAST` and `MGET counter`, while others kept the items' cell busy. The counter only rose, but the replies were 119 and then 118.
That happened in 149 of 324 such pipelines, in 122 of 259 with several `HUDDLE.FETCH`es, and in 2 of 25 streams of over 65,536 keys. Without the busy cell it happened in none of 18,265.

**Cause.** A batch's queries go side by side. Those behind one that met a write were asked again, and a query had met a write if its router hadn't heard of all its answers *when it began*.
That is sound only if queries begin in order. Since a query may wait for a cell's window while others go ahead, it can begin after the next has ended, and so after the write.
A query that begins again after a recovery has the same effect.

**Fix.** A query no longer speaks for itself. Its answers are taken only if, before it asked, it had heard of every write that the answers in front of it show (`Dating::count_in_order`).
That is one half of the test by which a run's queries are one snapshot, and both now use the same function. So the order also covers expiries: no query follows one that shows an expiry which its own answers are older than.
Nothing depends on when or by which router a query begins, so admission and retries may reorder queries as they like.

Two more holes of that kind were closed, in the test for a snapshot too. Both were found by reading.

- Queries of two generations compared the indexes of logs that a recovery may have cut. They now never go together.
- An early query's copies were judged by the time of day of the latest query. They are now judged by that of the cells which spoke for them.

**What lost.** A query could have kept what was heard at its arrival, through each wait. Every present and future queue would have to remember that, and the library's own queue comes before the router.
It would also have given a second round to queries that had waited. Beginning the queries in order would have made reads of calm cells wait for busy ones.

**Tests.** `so_they_do_if_one_before_them_has_begun_after_them`, those in `router/src/fresh/progress.rs`, and the case `reads/pipelined_reads_go_back`, in which 0.7 fell in 138 of 300 pipelines.
The simulation takes each two successive queries of a router as a pipeline, in both orders, and checks every order that the rule allows. It catches the old rule as `OrderByOwnStart`.

**A wrong guess.** The first form of that case had a gateway with several threads, and showed the bug in only 1% of the pipelines. With one thread it showed in 46%.

**Cost.** A batch of several queries compares one number for each cell and query. A query that began early is asked again, as those behind one that met a write always were. Neither was timed.

**Checked by another model.** Pipelines of 500 `HUDDLE.FETCH`es or 2,000 `MGET`s, beside writes and expiries, all ended, and the counter in them never fell. Where every query read that busy counter, 500 took 656 queries. Nor did 206 pipelines fall beside moves, transactions, kills and pauses, but 0.7 passed that run too.
