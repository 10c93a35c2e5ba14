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

## Found by a tester of the fix

**How it showed.** With `--buffer-bytes` of 16 MiB and 6,000 connections half-way through a `SET`, 3,823 calls returned and the counter was 3,820.

**Cause.** A connection that was closed for want of memory first got an `ERR`, even before its command was parsed. And django-valkey has the same fallback, with other scripts.
They call `server.call`, which we lacked, as Redis does. So its every `incr` took the fallback, with no fault: 400 calls from eight threads counted 177.

**Fix.** That error is left out unless more input waits than such an `incr` can have. The gateway also knows the scripts of django-valkey 0.1.8, 0.2.1, 0.3.2 and 0.4.1, and `server` is another name for `redis`.
As a sibling, every error that Redis wouldn't give now breaks the connection, such as that of a crashed interpreter.

**What lost.** Leaving it out only for the `incr` itself, and for input not yet parsed, still gave two numbers twice in 2,371. The `incr` also falls back after an error in its new connection's handshake.

**Test.** `a_shortage_gives_no_error_to_what_may_be_an_increment_of_django_redis`, in `crates/gateway/src/connection/tests.rs`, and `scripts::so_does_one_of_django_valkey`.

**Cost.** A connection with little or no input that is closed for want of memory isn't told why. `huddle_connections_refused_total` counts it.
