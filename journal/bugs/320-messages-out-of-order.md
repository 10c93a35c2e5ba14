# 320. Transactions' messages arrive in another order than their commits

**Fixed.** A model testing the clients found it.

**How it showed.** Two clients each sent `MULTI`, `SET price N`, `PUBLISH price N` and `EXEC` at once. In over a fifth of the rounds, the subscriber's last message was the overwritten value. Redis never does that.

**Cause.** A gateway published after the commit, when the keys were free again, and the hub ordered messages as they arrived.

**Fix.** Such a transaction first takes a turn on its keys at the hub, and ends it with its last message. [The design](../turns.md) has the options that lost, what faults do, and the cost.

**Tests.** `connectors/transactions_publish_out_of_order` in `checks/finds`, `a_transaction_that_publishes_commits_only_in_its_turn` in `crates/redis/src/connection/tests.rs`, and those in `crates/node/src/hub_turns.rs` and `hub.rs`.
