# 361. A slow flush ends with `UNKNOWN`, and leaves old keys

**Open.** A model testing bug 157's fix found it. That fix caused it, and is kept because the old bug gave wrong results.

**How it shows.** Beside a client that only read, a `FLUSHDB` of 150,000 keys left 11, which had been gathered. After a pause of its gateway for 2.2 s it left 130,544, and said that they had changed, though none had. It never said `OK` wrongly.

**Cause,** as the finder read it in the code. A move renews a version. And `Horizons::begin` drops a cell's answer if that is late, after which all that cell's keys count as new.

**What to try.** Tell a move from a write, as bug 155's fix does, or make the flush one log entry in each cell. No fix has been tried.

**Test.** `transactions/flush_fails_in_plain_use` in `checks/finds`. It depends on the machine's speed, so CI leaves it out.
