# 395. A late answer confirms a clock that is up to 0.2 s fast

**Open.** The simulation found it at `f52668cd`, in seed 9701945 of `--workload clocks`. It was the only failure of 4,600 new seeds with wrong clocks.

**How it shows.** A leader went by its own clock, which was 106 ms fast, after its peers had been paused. Keys then expire that much early, and new lives are that much longer, until its next question.

**Cause.** [Bug 256's fix](256-fast-clock-and-a-late-answer.md) lets a reading that is up to 200 ms wide confirm a server's own clock anywhere within it.

**What we would try.** Let only a reading within the tolerance confirm a clock. A network with round trips of over 20 ms would then always be in a small doubt. No fix has been tried.

**Test.** `nor_does_one_that_is_only_a_little_late`, in `crates/node/tests/cluster/wrong_clocks.rs`, is expected to fail.
