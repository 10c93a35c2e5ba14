# 373. A script can't catch an error of `unpack`

**Fixed.** A model testing the clients found it. The fix of bug 232 caused it, and no release had it.

**How it showed.** Dramatiq couldn't queue any message. It first finds how much `unpack` takes, by catching its error.

**Cause.** A caught "too many results to unpack" was taken for one of Huddle's own limits. But Redis has the same one.

**Fix.** That error stops a script only if nothing catches it. Huddle's `unpack` now also takes exactly as many values as Redis's, where it took two fewer.

**Test.** `a_script_may_catch_the_limit_on_unpack_that_redis_has_too`.
