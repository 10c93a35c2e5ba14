# 315. With no fault, a burst of the library's writes ends as unknown

**Open.** A model testing the library and stock clients found it.

**How it shows.** 250,000 tasks each called `incr` once. Up to 44,304 ended as unknown, and the slowest took 23 s.

**Cause,** as the finder read it in the code. Small writes aren't paced, so more are sent than the cells can answer. Their deadline begins only once they leave the client's queue.

**What to try.** Start the deadline at the call, and bound the small commits in flight to each cell. No fix has been tried.

**Test.** `library/burst_ends_unknown` in `checks/finds`. It depends on the machine's speed, so CI lets it pass or fail.
