# 202. After `UNKNOWN`, a pipeline of `GET`s can see a part of a transaction

**Fixed.** It was a wrong answer. Found by [the check of the promises](../runs/0.6-promises.md), in `atomic_tangle`.

**How it showed.** A connection got `UNKNOWN` for a write to accounts 1 and 6, and then sent `GET`s of accounts 0 to 11 in one pipeline.
While it waited, another client moved 6 from account 3 to account 0. The replies had the old account 0 and the new account 3, so their total was 1,194 in place of 1,200.

**Cause.** `span`, in `crates/redis/src/connection/cutting.rs`, ends a batch at the first request whose key is in doubt. So the earlier reads are one query, and the rest are another once the doubt has ended.

**To repeat it,** take keys `a` and `b` of one cell, and `d` of another. This tore at the first try, and didn't without the `SET`.

1. Send `MSET a 100 b 100`. Pause all servers of `d`'s cell, and send `SET d 1`, which gives `UNKNOWN`.
2. On that connection, pipeline `GET a`, `GET d` and `GET b`.
3. On another, send `MSET a 101 b 99`. Then resume the servers. The pipeline gives 100 for `a`, and 99 for `b`.

**Fix.** Consecutive reads wait together if any of them is in doubt. At the deadline those in doubt all fail, and the rest are one query.
The test is `consecutive_reads_stay_one_query_around_a_key_in_doubt`, which failed without it.

**The rest of its kind.** Reading the code showed six more ways in which reads were cut, none of them by a limit that a user could know:

1. at 4,096 keys, or 2 MiB of commands;
2. at 8 MiB, guessed from the values that the connection last read, so that after one value of 1 MB, nine `GET`s of anything tore;
3. when the budget had no room for the batch, or for its values once they came;
4. when all of a thread's queries together held over half of the router's memory;
5. by the parser, whose turn ended after 4,096 commands, or as few as 64 keys or 32 KiB on a busy gateway;
6. after queries side by side went again to keep their order, since that lowered the next batch's keys.

**Fix.** One rule replaces them, in `crates/redis/src/connection/runs.rs`. Reads get the number of their *run* as they are parsed, and no batch and no turn ends inside a run.
A run is treated as one `MGET` is: it waits in line for memory, goes again with more room if its values overflow, and is refused whole if no room comes.
Only a run that has passed a fixed limit is dissolved, and then the guesses size its parts as before. The parser reserves memory for the whole rest of a run at once, since connections that each held a part could wait for each other.

**Rejected.** Parts that are each as large as the limits allow would need no dissolving, but a stream of a million `GET`s would then hold a thread for 65,536 keys at every turn, and not only at its first.
Joining parts by checking their versions afterwards would hold all their values just the same.

**Cost.** A pipeline of over 64 MiB of values first fetches 64 MiB in vain, where it fetched 16. The lists of one query's replies now count against the router's memory even if it can't be cut, which they didn't in a `MULTI`.

**On real processes,** 30 clients sent pipelines of 20,000 `GET`s beside an `MSET` of their keys. Before, 98 of 422 tore. After the first fix, 1 of 393 did: probably TCP or the client had held its end back.
So a gateway now looks once more at a socket that has brought a long run. Then none of 935 tore. A client that pauses within its pipeline still can't be told from one that has finished.
Twelve clients with pipelines of 150 MB each were all answered, as before, but the gateway's peak memory rose from 136 to 291 MB, with the default buffers of 256 MiB.

**Tests.** `a_long_pipeline_of_reads_is_one_snapshot` and the two after it, and `pipelines::a_gateway_with_little_memory_makes_one_query_of_reads_that_follow_large_values` on real processes.

**What is left is so in Redis too.** Reads that arrive after their predecessors' turn can't be told from a new pipeline, and a server that waited for them would never answer a client that waits for it.
Beside one client that repeated `MSET a N b N`, Redis 7.0.15 tore 200 of 200 pipelines of `GET a` and `GET b` that had a pause of 1 ms. With no pause it tore none of 200 pipelines of 100 `GET`s,
and 164 of 200 of 2,000 `GET`s, which is far below Huddle's fixed limits. Bugs [218](218-backlog-tears-reads.md) and [219](219-work-limit-splits-reads.md) were two more ways to cut a run.
