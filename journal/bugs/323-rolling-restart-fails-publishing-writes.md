# 323. A rolling restart fails the `PUBLISH` of a transaction

**Fixed.** A model testing clients and connectors found it.

**How it showed.** While six servers restarted in turn, four transactions of a `SET` and a `PUBLISH` raised in redis-py. Their writes were saved.

**Cause.** When its link to the hub ended, a gateway failed every waiting request, even those that were never sent.

**Fix.** A request that has had no effect goes to the next hub, within its deadline (`crates/gateway/src/channels/asking.rs`). That includes those which a hub hadn't answered when it said that it no longer leads, since a message leaves it only together with its answer.
A message that is under way when the link breaks or falls silent still gets `UNKNOWN`, because it may have been delivered.

**Tests.** `a_request_that_was_never_sent_goes_to_the_next_hub` in that file, and `connectors/rolling_restart_fails_publishing_writes` in `checks/finds`.

**Cost.** Such a `PUBLISH` waits for the election.
