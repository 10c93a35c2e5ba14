# 320. Transactions' messages arrive in another order than their commits

**Open.** A model testing the clients found it.

**How it showed.** Two clients each sent `MULTI`, `SET price N`, `PUBLISH price N` and `EXEC` at once. In over a fifth of the rounds, the subscriber's last message was the overwritten value. Redis never does that.

**Cause.** A gateway publishes after the commit, when the keys are free again, and the coordinator's leader orders messages as they arrive.

**Options.** None was built, since none is both sound and small.

- A lock from before the commit until the message is confirmed would order them without faults. But locks time out and don't outlive a leader, and each such transaction on a busy key would wait for the last one's sync and message.
- If the deciding cell passed the message on, two transactions on one key could still be decided by different cells.
- The coordinator's leader could order messages by the versions that their commits wrote. It would have to hold one back for an earlier one that may never come, so each transaction must announce its message before it commits, and a lost one must close its subscribers. That is sound, and a new protocol.

**Test.** The case `connectors/transactions_publish_out_of_order` is expected to fail.
