# 357. In a doubt of the time, a pipelined read of a key without an expiry fails

**Fixed.** A model testing [a cell's time](../a-cells-time.md), which caused it, found it.

**How it showed.** With a doubt of 1.35 s, a `GET` of such a key got `UNAVAILABLE` if it was pipelined with a `TTL` of an expiring key of that cell. Pipelined writes beside a `SET` with `EX` took seconds.

**Cause.** A cell's reply has one range of times for all its keys, so all were asked for again until the deadline.

**Fix.** A cell leaves a key unanswered if its clocks would need over a second to tell, and answers the others. That replaced the router's own rule for clocks that are far apart.
A pipeline's replies come in order, so those behind such a command still wait for it.

**Test.** `in_a_long_one_a_query_fails_only_for_the_keys_that_it_concerns`, in `crates/node/tests/cluster/wrong_clocks.rs`, and the case `record/plain_keys_fail_in_doubt`.

**Cost.** None.
