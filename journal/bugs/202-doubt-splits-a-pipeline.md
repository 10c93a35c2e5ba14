# 202. After `UNKNOWN`, a pipeline of `GET`s can see a part of a transaction

**Fixed in part.** It is a wrong answer. Found by [the check of the promises](../runs/0.6-promises.md), in `atomic_tangle`.

**How it showed.** A connection got `UNKNOWN` for a write to accounts 1 and 6, and then sent `GET`s of accounts 0 to 11 in one pipeline.
While it waited, another client moved 6 from account 3 to account 0. The replies had the old account 0 and the new account 3, so their total was 1,194 in place of 1,200.

**Cause.** `span`, in `crates/redis/src/connection/cutting.rs`, ends a batch at the first request whose key is in doubt. So the earlier reads are one query, and the rest are another once the doubt has ended.

**To repeat it,** take keys `a` and `b` of one cell, and `d` of another. This tore at the first try, and didn't without the `SET`.

1. Send `MSET a 100 b 100`. Pause all servers of `d`'s cell, and send `SET d 1`, which gives `UNKNOWN`.
2. On that connection, pipeline `GET a`, `GET d` and `GET b`.
3. On another, send `MSET a 101 b 99`. Then resume the servers. The pipeline gives 100 for `a`, and 99 for `b`.

**Fix.** Consecutive reads wait together if any of them is in doubt. At the deadline those in doubt all fail, and the rest are one query.
The test is `consecutive_reads_stay_one_query_around_a_key_in_doubt`, which failed without it.

**Still open.** Reading the code showed that the limits on a batch's size cut a run of reads too, and nothing joins the parts into one snapshot.
`a_long_pipeline_of_reads_is_one_snapshot` is expected to fail. No bounded memory can do that for a pipeline of any length, but a guess from earlier values shouldn't cut one that would fit. That is untried.
A review added that a gateway which is short of memory makes its batches smaller too.
