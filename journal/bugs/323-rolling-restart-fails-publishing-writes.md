# 323. A rolling restart fails the `PUBLISH` of a transaction

**Open.** A model testing clients and connectors found it.

**How it shows.** While six servers restarted in turn, four transactions of a `SET` and a `PUBLISH` raised in redis-py. Their writes were saved.

**Cause,** as the finder read it in the code. When its link to the hub ends, a gateway fails every waiting request, even those that were never sent.

**What to try.** Send those to the next leader, within their deadline. No fix has been tried.

**Test.** `connectors/rolling_restart_fails_publishing_writes` in `checks/finds`. It may miss the bug, so CI lets it pass or fail.
