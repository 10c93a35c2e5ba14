# 304. One `ZUNION` freezes a gateway's thread, and a few pass its bound on memory

**Open.** A model testing commands at their edges found it.

**How it shows.** A `ZUNION` of nine sets of 500,000 members kept other clients' `PING`s waiting for 5 to 6 s. Four at once took 2.5 GB.

**Cause,** as the finder read it in the code. Commands that join several collections run on the thread that serves connections, with no allowance. Only their sources' stored bytes are counted.

**What to try.** Run them on another thread, and reserve memory by the count of elements. No fix has been tried.

**Test.** `edges/union_stalls_gateway` in `checks/finds`, which is expected to fail.
