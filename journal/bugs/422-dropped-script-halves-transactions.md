# 422. Another client's scripts make ioredis's transactions commit without their own

**Fixed.** A model testing clients and connectors found it.

**How it showed.** One client ran 2,000 different scripts of 10 KB. Another's transfers then gave `NOSCRIPT` for each debit, and made each credit.

**Cause.** The cache dropped scripts by age, however busy they were. ioredis sends a text once, and can't send it again inside a transaction.

**Fix.** A script that has been called by its digest now goes after those that haven't, in the order of use. At first it counted as loaded, and a model testing the fix showed that a flood of those pushed loaded ones out. That leaves a script that is dropped before its first such call.
So once the cache has dropped any script, an unknown digest fails its whole transaction.

**Tests.** `connectors/evicted_script_halves_transactions` in `checks/finds`, and `no_transaction_commits_without_a_script_that_the_cache_has_dropped` in `huddle/tests/cluster/scripts.rs`.

**Cost.** Each `EVALSHA` moves one entry of an ordered map. Such transactions of ioredis fail until it calls that script alone, or connects again.
