# 395. A late answer confirms a clock that is up to 0.2 s fast

**Fixed.** The simulation found it at `f52668cd`, in seed 9701945 of `--workload clocks`. It was the only failure of 4,600 new seeds with wrong clocks.

**How it showed.** A leader went by its own clock, which was 106 ms fast, after its peers had been paused. Keys then expired that much early, until its next question.

**Cause.** [Bug 256's fix](256-fast-clock-and-a-late-answer.md) let a reading that was up to 200 ms wide confirm a server's own clock anywhere within it. That was meant for wide networks.

**Fix.** A reading confirms a clock only if all of it lies within the tolerance and that peer's quickest round trip. An error of one round trip can't be seen, since a delete takes as long to commit.
A later answer that fits the last agreement counts as silence. The server asks again every 50 ms, and is in doubt once that agreement is 3 s old.

We first meant to allow only the tolerance. A network with round trips of over 20 ms would then always have been in doubt.

The quickest round trip first counted for ever, so a network that slowed down stayed in doubt, as a model testing the fix showed. It is now measured anew from every 40 answers.

**Test.** `nor_does_one_that_is_only_a_little_late`, in `crates/node/tests/cluster/wrong_clocks.rs`.

**Cost.** A server is in a small doubt once all answers have been over 20 ms late for a second. On a wide network it also is for half a second after its start.
