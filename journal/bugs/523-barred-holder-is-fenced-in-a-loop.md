# 523. A holder that is often late is fenced twenty times a second

**Fixed.** It came with [fences in the peers' memory](../two-servers.md), and was never released. Another model found it on real processes. No answer was wrong.

**How it shows.** One cut of 1.5 s on a busy machine had a server fenced 42 times within a few seconds. Each fence voids all its copies, and costs each of their owners two log entries.

**Cause.** After three pauses a holder is barred for 20 s: its session is fenced, and it gets no new place on the roster. But a later session that *replaced* one on the roster wasn't tested for the bar.
That was rare in 0.7, where a holder heard of a fence only once it was logged. Now its peers tell it first. So the next session came before the last one's end was logged, took its place, and was fenced in turn.

**Fix.** A barred holder's later session only closes the earlier one.

**Test.** `a_barred_holder_is_not_fenced_again_and_again`, in `crates/node/tests/cluster/vouching.rs`. It counts 154 fences without the fix, and at most four with it. On real processes, seven short pauses of one holder gave 42 fences, and now give 4.
