# 119. A sibling that is dropped after an unknown write blocks its keys for good

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in a test. A program drops a `Client::sibling` whose write has just ended as unknown. From then on, every call through `after_writes` fails
if it has that key, and so does every such scan. A gateway drops no sibling.

**Cause.** [The fix of bug 16](16-pipeline-overtakes-unknown-write.md) brought it, so no release has it. Siblings share their doubts, but only the one that had sent a write asked for its fence.

**Fix.** A router that is dropped leaves its fences to the first (`crates/router/src/router/fencing.rs`).

**Test.** `siblings::the_unknown_write_of_a_sibling_that_has_gone_is_fenced_all_the_same`, in `crates/router/tests/scenarios`.

**Cost.** None.

**Review.** A review read the fix for lost wake-ups, a fence that was under way, and a first router that goes first. It found nothing.
