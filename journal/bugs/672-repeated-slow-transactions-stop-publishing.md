# 672. A user who repeats a slow transaction fails others' transactions that publish

**Open.** A model testing the fixes found it in `0734576e`. It is what the fix of [624](624-slow-transaction-keeps-its-turn.md) leaves.

**How it shows.** One user sends `EVAL_RO`, seconds of `SCAN`s and a `PUBLISH` as a transaction, in a loop on three connections. Another client publishes in transactions, on another gateway and other keys.
In two runs of 24 s, 4 and 6 of its 10 transactions got `UNAVAILABLE`. Beside one such connection 2 of 12 did, and without the user's `PUBLISH` none of 188.

**Cause, as read in the code.** Each slow transaction now ends at its deadline, but keeps the turn of all keys until then. That is as long as the others may wait for theirs.

**The fix left to try.** No fix has been tried, for lack of time. Let a transaction keep that turn for only a small part of a deadline while others wait for it.

**Test.** `finds/transactions/repeated_slow_transactions_stop_publishing.py` is expected to fail. It keeps a gateway busy for half a minute, so it runs only before a release.
