# 406. After one aborted transaction, ioredis's later ones commit without their script

**Fixed.** A model testing clients and connectors found it. It is what [bug 380's fix](380-refused-eval-is-not-cached.md) left.

**How it showed.** A transfer of a script and an `INCRBY` named a key of 500 bytes, and was rightly aborted. Each later transfer gave `NOSCRIPT` for its debit, and made its credit.

**Cause.** That fix cached the text of an `EVAL` that failed for a fault, but not of one that failed for a limit.

**Fix.** A session now hands over the text of every `EVAL` that it has admitted, unless that is discarded or malformed, or is beside a malformed command. Caching those too would differ from Redis for no cause of Huddle's. It does include a watch's conflict, after which Redis caches nothing, since a move can cause one here.

**Tests.** `the_text_of_a_script_that_was_refused_is_still_cached`, in `crates/redis/src/connection/tests.rs`, and `connectors/aborted_eval_halves_later_transactions` in `checks/finds`.

**Cost.** `SCRIPT EXISTS` finds a few scripts that Redis wouldn't have kept.
