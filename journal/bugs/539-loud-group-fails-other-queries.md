# 539. A loud written group can fail other queries for seconds

**Open.** A model that checked looks found it. Nothing is lost, and no answer is wrong.

**How it showed.** In the large run on 99 servers, one group suddenly takes a third of 9,000 queries a second. With seed 3, 439 other queries failed in 4 s, and 429 of the group's. With seeds 1 and 2 no other query failed.

**Cause.** We haven't traced this seed. Its looks rise to 19,000 a second, against 5,000 to 6,000 in the others, and its cluster has gathered least when the group begins. [The journal](../hot-keys.md) has what was tried.

That was while a server that was half busy could turn a group hot. [Only a full one now does](../hot-keys.md#why-only-a-full-server-now-turns-a-group-hot), so seed 1 fails 6,357 queries too, and 2,343 of them are others'. On 48 servers the group fails none, but doesn't spread.

**Test.** `cargo test --release -p huddle-large-run -- --ignored a_loud_written_group_spreads one_on_99_servers`.
