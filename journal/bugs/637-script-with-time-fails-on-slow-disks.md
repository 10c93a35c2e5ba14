# 637. On slow disks, a script that reads `TIME` misses its deadline

**Open.** A model testing [the fix of bug 565](565-script-takes-effect-after-its-time.md) found it. That fix caused it, and stays, since it ended a wrong answer.

**How it shows.** With syncs of 0.25 s, a trivial script on a new key gets `UNAVAILABLE` or `UNKNOWN` in five of six tries, where it took 1 s.

**Cause.** It takes an entry to watch the absent key and three for its commit, and each miss of its lead costs two more. The lead starts at 1 ms.

**What we tried.** A first miss may raise the lead to 100 ms. With 500 ms, five of six still failed, so the entries themselves take most of the deadline.

**Left to try.** Take the time under the locks of a prepared share, which needs no guess, or start the lead from the gateway's recent commits.

**Test.** `checks/finds/transactions/script_with_time_fails.py --slow`.
