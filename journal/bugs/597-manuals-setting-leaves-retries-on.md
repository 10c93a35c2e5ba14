# 597. With the manual's setting, redis-py's cluster client still applies a write twice

**Fixed in part.** A model that followed the manual as a user found it.

**How it showed.** The manual gave `retry=None` for any client. To `RedisCluster` that means the default policy, and after a broken connection an `INCRBY` was applied twice.

**Cause.** The setting had been tried with one client. A server can't tell a resent write from a new one, as [bug 158](158-silent-pipeline.md) shows.

**Fix.** The manual names a setting for each client that CI runs. We tried each with a connection that breaks in place of a reply, and once with a reply that is later than the client's timeout. By default redis-py, ioredis and Ruby's client resend.

That found more. A plain pipeline of redis-py's synchronous `RedisCluster` is resent **with every setting,** by the code that follows redirects, in 7.4.1 and 8.2.1. The manual names two ways that aren't.
We first gave ioredis `autoResendUnfulfilledCommands: false`, and chose `maxRetriesPerRequest: 0`, with which the test sees the caller get an error.

**Test.** `Retries`, in `.ci/stock/test_retries.py`, takes each setting from the page. It leaves out Keyv, which uses node-redis, and Feast, which has no such setting. Its test of the plain pipeline is expected to fail.

**Cost.** None in Huddle.
