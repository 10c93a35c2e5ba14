# 440. A flush fails if it meets the end of a drain

**Fixed.** A model testing the operator's tools found it. [Bug 361's second fix](361-flush-fails-in-plain-use.md) caused it.

**How it showed.** With no fault, a `FLUSHDB` stalled for 3 s, and got `UNKNOWN` or `UNAVAILABLE`.

**Cause.** It looked for the leader among the removed cell's former servers for a whole deadline, and only then looked at the map again.

**Fix.** That search ends as soon as the map gives the cell other servers, or none (`crates/client/src/flush.rs`). So it also follows a replaced server.

**Test.** The case `transactions/flush_fails_as_a_drain_ends`.

**Cost.** None that we know of.
