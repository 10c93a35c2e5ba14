# 439. A pipelined write takes effect before a `FLUSHDB` in front of it

**Fixed.** A model testing the core found it. [Bug 430's fix](430-failed-flush-blocks-its-connection.md) caused it.

**How it showed.** One packet had `SET`, `FLUSHDB`, `SELECT 1` and `SET done`. The flush ran out of time and gave `UNKNOWN`. Another client saw `done`, and then the old keys.

**Cause.** A doubt holds back every write that may have been sent before the client heard of it. Only doubts about named keys were noted as unheard, which didn't matter while the others held back all keys.

**Fix.** Every doubt is noted so, in one place (`crates/redis/src/connection/doubts.rs`).

**Tests.** `no_write_of_its_pipeline_overtakes_an_unknown_flush`, and the case `transactions/write_overtakes_an_unknown_flush`.

**Cost.** The later writes of that pipeline wait for the flush, or fail.
