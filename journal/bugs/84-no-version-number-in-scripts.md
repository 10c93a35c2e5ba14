# 84. `redis.REDIS_VERSION_NUM` is nil

**Fixed.**

**How it showed.** Found by comparing with Redis 7.0. A script that asks for it took Huddle for a Redis older than 7.

**Cause.** It wasn't set.

**Fix.** It is set.

**Test.** `the_version_is_also_a_number`, in `crates/gateway/src/script/tests.rs`.

**Cost.** None.

**Review.** A review found nothing.
