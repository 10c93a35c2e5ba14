# 357. In a doubt of the time, a pipelined read of a key without an expiry fails

**Open.** A model testing [a cell's time](../a-cells-time.md), which caused it, found it.

**How it shows.** With a doubt of 1.35 s, a `GET` of such a key gets `UNAVAILABLE` if it is pipelined with a `TTL` of an expiring key of that cell. Pipelined writes beside a `SET` with `EX` take seconds.

**Cause.** A cell's reply has one range of times for all its keys, so all are asked for again until the deadline.

**What we would try.** Let the reply name the keys that are in doubt. We kept the change that caused this, since keys were lost without it.

**Test.** The case `record/plain_keys_fail_in_doubt` in `checks/finds` is expected to fail.
