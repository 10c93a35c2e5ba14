# 315. With no fault, a burst of the library's writes ends as unknown

**Fixed.** A model testing the library and stock clients found it.

**How it shows.** 250,000 tasks each called `incr` once. Up to 44,304 ended as unknown, and the slowest took 23 s.

**Cause.** Small writes aren't paced, so more are sent than the cells can answer. Their deadline begins only once they leave the client's queue.

**Fix.** A router runs about 1,024 commits in each cell (`crates/router/src/overload/turns.rs`). The others wait outside its sweeps. One that has waited for two thirds of its time ends as not applied, and nothing is sent for it.
A commit's deadline, and a query's, begin at the call.

The bound is for each cell, so that a dead one holds up no others. It is a guess, and the only one tried: a cell that does 1,500 writes a second still answers so many in time.

On five cores of a busy machine, with a test build, the case then gave 22,644 applied and 227,356 not applied. None was unknown, and the longest call took 2.5 s. With 5,000 at a time, all 250,000 were applied.

**What failed.** At first a late commit stopped counting only once a later one had overtaken it. A burst that needed both a sound cell and a silent one then filled the sound cell's turns until its deadline.

**Test.** `a_burst_of_writes_takes_turns_and_what_comes_too_late_is_never_sent` and the two tests after it, in `crates/router/tests/scenarios/writing.rs`. And `library/burst_ends_unknown` in `checks/finds`.

**Cost.** Each commit is entered in a map. A router makes at most 1,024 commits in each cell in a round trip. A burst that takes over 2 s to begin is partly refused, though the old code applied some such bursts whole, after their deadline.
