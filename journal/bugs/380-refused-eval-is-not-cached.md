# 380. After one `UNAVAILABLE`, ioredis's transactions commit without their script

**Fixed.** A model testing clients and connectors found it.

**How it showed.** A transfer of a script and an `INCRBY` was refused behind a write in doubt. Once all was well, each later transfer gave `NOSCRIPT` for its debit, and made its credit.

**Cause.** ioredis sends a script's text once on each connection. A gateway cached it only when the command began to run.

**Fix.** A connection hands over the text of every `EVAL` that it fails itself, also for a failed `WATCH`, and the gateway caches it. Caching at parsing would have been simpler, but earlier commands of the pipeline would have seen that. After a watch's conflict nothing is cached, as in Redis.

**Tests.** `the_text_of_a_script_that_was_refused_is_still_cached`, in `crates/redis/src/connection/tests.rs`, and `connectors/refused_eval_halves_later_transactions` in `checks/finds`.
