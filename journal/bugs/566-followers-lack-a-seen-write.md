# 566. Followers that lack a transaction give a value that it had seen replaced

**Fixed for transactions and scripts that write, and open for other commands.** The model that found [bug 561](561-read-after-expiry-misses-a-seen-write.md) read this in the code, and a test in virtual time then showed it.

**How it shows.** It is that bug's story, while neither follower has received the `MSET` or the transaction. They answer for the `MSET`'s keys after the expiry, and both entries are committed later.

**Cause.** A [notice](../a-cells-time.md#notices) names only the keys that the transaction itself writes.

**Fix.** A leader knows which unapplied entries have notice of all that they write, as do those which they follow (`cell/src/log/pending.rs`). A transaction that follows any other, and relies on an expiry within 2 s, is refused as late.
Its router then prepares all its shares, so it takes its time only once those entries are applied.

**What lost.** These were weighed by argument.

| option | verdict |
|---|---|
| Give notice of the earlier entries' keys, and propose it again | It starves if each new write of the shared key comes with another fresh one. |
| Give notice for the whole cell | One rate limiter would send all reads to the leader. |
| Give notice of the keys that it reads | It covers `price` and not `label`, and sends a much-read key's readers to the leader. |

**Cost.** Such a transaction takes four entries instead of one, and on slow disks may then find the key expired. So the cases of bugs 561 and 563 now set their scene only if the earlier write's keys have notice.
A limiter on two keys made 263 and 292 calls a second, beside 191 and 291 without this fix. It was measured as in [bug 565](565-script-takes-effect-after-its-time.md).

**What is left.** Commands on single keys that share a commit, such as a pipeline's, don't take this way. Nor does a transaction that only reads, if it shares a commit with writes.
Every busy limiter's pipelines would take locks, which once made them [47 times slower](../a-cells-time.md#what-went-wrong). A cell could spare most of them if it knew which commands came from one connection.

**Tests.** `so_it_has_if_neither_follower_has_those_entries_yet`, in `crates/node/tests/cluster/commits/seen_writes.rs`, with the planted bug `FollowWithoutNotice`. `and_if_the_commands_that_saw_them_only_travel_together` is expected to fail.
