# 202. After `UNKNOWN`, a pipeline of `GET`s can see a part of a transaction

**Open.** It is a wrong answer. Found by [the check of the promises](../runs/0.6-promises.md), in `atomic_tangle`. It has no test yet.

**How it showed.** A connection got `UNKNOWN` for a write to accounts 1 and 6, and then sent `GET`s of accounts 0 to 11 in one pipeline.
While it waited, another client moved 6 from account 3 to account 0. The replies had the old account 0 and the new account 3, so their total was 1,194 in place of 1,200.

**Cause.** `span`, in `crates/redis/src/connection/cutting.rs`, ends a batch at the first request whose key is in doubt. So the earlier reads are one query, and the rest are another once the doubt has ended.

**To repeat it,** take keys `a` and `b` of one cell, and `d` of another. This tore at the first try, and didn't without the `SET`.

1. Send `MSET a 100 b 100`. Pause all servers of `d`'s cell, and send `SET d 1`, which gives `UNKNOWN`.
2. On that connection, pipeline `GET a`, `GET d` and `GET b`.
3. On another, send `MSET a 101 b 99`. Then resume the servers. The pipeline gives 100 for `a`, and 99 for `b`.

**A likely fix,** which we haven't tried: consecutive reads wait together if any of them is in doubt. Those that are answered at the deadline must be one query too.
