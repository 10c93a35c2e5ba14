# Keys expire by a time that two servers agree on

[A cell's time](a-cells-time.md) has since replaced the rules for clocks that disagree.

**The problem.** Keys expired by the leader's clock alone. One follower whose clock was two hours fast did no harm until an ordinary restart made it the leader.
It then deleted all 1,000 keys that had an hour to live, while the status said "healthy". A slow clock is as bad: it gives new keys expiries that the next leader finds long past.

| option | verdict |
|---|---|
| Warn in the status | The keys are gone before anybody reads it. |
| Let no server with an odd clock lead | With one server dead it may be the only one that can. And a clock can go wrong under a leader. |
| Expire only once a follower's clock has passed the time too | It stops early deletes, but not the short lives that a slow leader sets. |
| Take the earlier of two clocks to expire, and the later to set | Every entry would carry two times, and a script would see two. |
| **Give the cell one time of day: the median of its three clocks** | Chosen. Nothing below the node changes, since the cell is simply told another time. |

**With one peer silent** there is no median. Taking the earlier clock was the first plan, and lets a clock that steps back set short lives. So each server carries the last agreement forward on its monotonic clock,
and the clock nearer to that wins. Only two servers that have both just started, and disagree, take the earlier one.

**After a step** of its own clock a server can't tell a wrong setting from the correction after a freeze. Going on with the last agreement would be wrong in the second case, so it refuses requests for the one round trip that it takes to ask.

**The cost** is two questions and two answers for each server every two seconds. A server whose own clock is within 20 ms of a peer's goes by its own, so nothing changes in a sound cluster.

**What is left.** Two clocks of a cell that are wrong in the same way outvote the third. Under the old rule that did no harm while the right one led, so three tests that set both followers an hour off now set them off in opposite directions.
