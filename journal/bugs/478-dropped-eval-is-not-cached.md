# 478. After one oversized `EVAL`, ioredis's transactions commit without their script

**Fixed.** A model testing the clients found it. It is what the fixes of bugs [380](380-refused-eval-is-not-cached.md) and [406](406-aborted-eval-is-not-cached.md) left.

**How it showed.** A script's first call had 33 MiB of arguments, and was refused. Each later transfer gave `NOSCRIPT` for its debit, and made its credit.

**Cause.** ioredis sends a script's text once on each connection. A command that is too long, or finds no memory, is dropped unread, so its text wasn't cached.

**Fix.** After such an `EVAL`, a missing script aborts that connection's transactions, as it does once the cache has dropped any. Keeping the text lost, because it needs memory just when there may be none.
An `EVAL_RO` that was refused for overload wasn't cached either. Nor was the `EVAL` that took its transaction past 64 MiB, as a model testing this fix found. Both now are. It also found that a text of over 1 MiB had the same effect, so that now counts as dropped.

**Tests.** `no_transaction_commits_without_a_script_whose_call_was_too_large_to_read`, `so_is_that_of_one_that_was_refused_for_overload`, `so_is_that_of_one_that_makes_its_transaction_too_large`, and the case `connectors/dropped_eval_halves_later_transactions`.

**Cost.** Those transactions fail whole until the text is sent again. ioredis does that when the script is next called alone, or on a new connection.
