# 134. One killed leader makes django-redis's `incr` lose increments

**Fixed.** Found by a tester of the clients. 0.4 gives the same errors.

**How it showed.** Sixteen threads called `cache.incr` of django-redis 7.0.0 while the leader was killed three times. 7,302 calls returned and none raised.
The counter ended at 7,291, and 15 numbers were handed out twice. A pause did the same.

**Cause.** The script rightly got `UNKNOWN`. But django-redis takes any error for a number that is too large, and falls back on `GET` and `SET`, which overwrites others' increments.
Redis has no such error: its faults break the connection. Our guide names this call as one that works.

**Fix.** The gateway knows that package's two scripts by their bytes, which are the same in 4.12, 5.4, 6.0 and 7.0. If one would get `UNKNOWN`, `UNAVAILABLE` or `FULL`, its connection is broken instead, and the call raises.

**What lost.** Neither was built. Breaking the connection for every script would make a plain redis-py send it again, and apply it twice.
Finding out whether the swap was applied would make the errors rarer, but a cell that is down for the whole deadline still gives one.

**Test.** `scripts::an_increment_of_django_redis_that_fails_breaks_its_connection`, in `huddle/tests/cluster`.

**Cost.** Those calls lose the error's text, though `INFO errorstats` counts it. A release of that package with other scripts would need them added. One that is set to retry may count twice, as with Redis.
