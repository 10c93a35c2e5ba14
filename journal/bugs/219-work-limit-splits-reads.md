# 219. A pipeline of reads with a few `LPOS` sees half of an `MSET`

**Fixed.** It was a wrong answer, with no fault. A model testing commands at their edges found it.

**How it showed.** `GET a`, twelve `LPOS` on one list of 50,000 elements, and `GET b` gave different values in 80% of tries.

**Cause.** All that a query asks of one key shares one allowance of work, and one of replies. When that ran out, the gateway dissolved the run, and sent its reads as several queries.

**Fix.** The run goes again whole, and each distinct ask is then looked up as if it had a key to itself. A cell answers as many as one request allows, and the rule of snapshots joins the answers as it does for any keys.
If that takes longer than the deadline, the reads that are left fail. The same second try serves a `MULTI` of reads.

**Rejected.** Fetching the record, and running the reads in the gateway, would hold up its other clients. Failing the reads that got no allowance would refuse what Redis answers.

**Test.** `reads_that_use_up_each_others_work_go_again_with_their_whole_run`.

**Cost.** A run whose reads take over 3 s together used to be answered in parts. Some of them now get `UNAVAILABLE`.
