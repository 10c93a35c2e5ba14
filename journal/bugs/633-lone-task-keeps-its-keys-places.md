# 633. A large transaction with one `RENAME` aborts its gateway, and a lone script reports too few servers

**Fixed.** A model testing [the fix of bug 553](553-script-reports-others-servers.md) found both. That fix caused them, and no release has them.

**How it showed.** A transaction with one `RENAME` and over 64 MiB of other items made the gateway panic. And `HUDDLE.LAST` after a script left out a server that only its commit's second key had been sent to.

**Cause.** Requests name the *tasks* that they were for. To save time, a call of one task wasn't traced, so its commit's requests still named places among its *keys*.

**Fix.** Every call's requests are translated. Those of a lone task are all its own, so it still notes no items.
The tester then found what that fix had left: a `GET` in a transaction with a `RENAME` counted the servers of its writes, and another found that it counted those of its watched keys. Only reads and scripts count now.

**Cost.** A lone script takes a few more allocations.

**Tests.** `so_does_a_lone_one_beside_as_many_commands_as_keys`, in `huddle/tests/cluster/large_transactions.rs`, `reads_inside_a_commit_count_the_servers_of_their_own_keys`, in `crates/redis/src/connection/tests.rs`, which had required the wrong count, and the case `bundles/script_leaves_out_servers_of_its_commit`.
