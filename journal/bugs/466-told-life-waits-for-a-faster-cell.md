# 466. A slightly fast cell starves transactions that ask for a time to live in other cells

**Fixed.** No release had it. A model testing [bug 426's fix](426-reads-in-turn-miss-a-commit.md#a-faster-cell), which caused it, found it.

**How it showed.** One cell's clocks were 80 ms ahead. A transaction on two other cells asked for the `PTTL` of a key with an hour to live. It got `UNAVAILABLE` in 4 of 5 calls, while another client's transactions read that key. A rate limiter on two keys failed 12 of 12 calls.

**Cause.** The router took the end of a share's times for an expiry, and waited if a faster cell had passed that. But the times of a share that tells a life end at once. So the commit always waited out the difference, and yielded to every other meanwhile.

**Fix.** A prepared share's reply names the first expiry of the items that it relies on, and the router goes by that, as a cell does for its own share. A cell that has restarted since it prepared the share names the end of its times, which is no later.

**Tests.** `but_a_commit_that_tells_a_long_life_waits_for_no_faster_cell`, in `crates/node/tests/cluster/commits/last_moment.rs`. The case is `record/told_life_starves_beside_a_slightly_fast_cell`.

**Cost.** Up to 10 more bytes in a commit's reply, and a search of the prepared shares for each share that has to do with an expiry.
