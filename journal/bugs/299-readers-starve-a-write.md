# 299. Readers keep a shared key from being written

**Fixed.** It was a hang, with no fault. A model testing transactions found it.

**How it showed.** 200 clients each read one shared key and 20 others, which 100 clients were writing. Three of four `SET`s of the shared key got `UNAVAILABLE`.

**Cause.** A query that has been overtaken three times holds all its keys, and every commit yielded to every hold. The queries were overtaken on *other* keys, so their holds on the shared one overlapped without a gap.
They also cancelled any prepared share or script's turn that had that key, and kept a drain from moving it.

**Fix.** A leader remembers when each commit first met a hold, by the rank that it keeps in all its attempts. It yields only to holds that began before its patience ran out. That lasts for eight of a query's rounds, and from 0.1 to 0.7 s.
So a write waits for a bounded set of queries, and a query is overtaken by a bounded set of writes. Holds now stop only the moves that gather.

That patience starved queries in turn, and [bug 396](396-mixed-writers-starve-a-read.md) replaced it with the ranks that we had rejected here.

**Rejected.** Granting no hold while a write waits would leave a commit of two cells to be cancelled again and again. Ranking queries with commits needs a clock in every read's reply, or a gateway that only reads would always be the oldest.
A fixed patience of 0.1 s came first. On a starved machine, where a round took that long, nearly every write passed the holds, and 1% of the reads failed.
With no patience at all, two cells would often disagree on who came first, and a query and a commit would wait for each other until the hold ran out.

**Tests.** `holds_that_overlap_for_ever_keep_no_write_out` and the next, in the node's tests.

**Cost.** A query that holds its keys can still be overtaken, by writes that were waiting before it. With a development build on four crowded cores, the load above then had 5 and 10 of 16,000 reads fail at their deadline, where none did before, and 40% fewer other writes.
