# 514. On a healthy cluster, queries fail and writes stall once an older commit has ended a query's lock

**Fixed.** A model that tried to break [stamps](../stamps.md) found it, and no release has it. Another model read the fix, and found no wrong answer or deadlock.

**How it showed.** Eight lists of 40 KB lay in four cells of 12 real servers. Eight clients wrote one each, eight more wrote random pairs in a `MULTI`, and two read all lengths through three gateways.
Scripts on pairs, and strings with short lives, did the same. No answer was wrong. Each row is one run of 7 s on a crowded machine, so trust only the large differences.

| program | reads that failed | answered | transactions | the slowest write |
|---|---|---|---|---|
| 0.7, a release build | 0 | 312 | 1,830 | 0.11 s |
| with stamps, a release build | 5 | 82 | 673 | 1.62 s |
| the same, a development build | 8 | 29 | 266 | 1.34 s |
| with this fix, a development build | 0, 0, 0 | 256, 318, 243 | 1,606, 1,687, 1,414 | 0.13 s at most |

**Cause.** A query's lock that kept an older commit waiting for 10 ms was ended, and the query wasn't told. That mostly happened while it still waited for another cell's lock. So several of its keys went on changing, and it used up its rounds.
A younger commit could also prepare a share on such a key, and then wait for the query's lock in another cell, while the query's read waited for that share. Only the lock's end after 0.8 s broke the circle.

**Fix.** Such a lock now only yields: it lets older commits pass, and keeps younger ones out. If its locks took 10 ms or more to come, the query asks for them again until nothing was written meanwhile, 16 times at most.
From its first read, a lock is firm for 50 ms. We didn't measure the three parts apart.

**Cost.** A query whose locks were slow sends each leader one more request at least. An older commit may wait 50 ms for it, and not 10.

**What is left.** If the three rounds take over 50 ms together, one older commit can still fail the query. That is [bug 527](527-older-commit-passes-in-the-last-round.md).

**Test.** `a_query_outlasts_the_older_commits_that_pass_its_locks`, in the node's `commits/stamps.rs`, failed before.
