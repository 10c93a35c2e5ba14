# 85. `math.randomseed` gives another sequence than in Redis

**Fixed.**

**How it showed.** Found by comparing with Redis 7.0.

**Cause.** Lua's own generator is C's `rand`. Redis replaces it with `lrand48`.

**Fix.** `crates/gateway/src/script/random.rs` does the same.

**Test.** `a_seed_gives_the_numbers_that_it_gives_in_redis`, in `crates/gateway/src/script/tests.rs`.

**Cost.** None.

**Review.** A review compared eight seeds with Redis 7.0. They differ only where C's own arithmetic overflows: for a seed beyond
2^63, or a range wider than 2^31.
