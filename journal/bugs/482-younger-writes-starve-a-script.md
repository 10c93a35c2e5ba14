# 482. On slow disks, younger transactions overtake a script until it fails

**Open.** A model checking the promises found it.

**How it shows.** Syncs take 50 ms, and there is no fault. Three clients keep incrementing two of three keys in three cells. A script that reads `TIME` and those keys gets `UNAVAILABLE` at its deadline, and changes nothing.

**Cause.** A script gets its rank only with its first lock, after one run has met a conflict. Each transaction that has begun by then is older, and takes that lock away. A round takes about a second here, so two lost rounds use up the deadline.

**What we tried.** Each figure is from three runs of eight calls, with debug builds at a load of 100 to 170 on 32 cores.

| the script | calls that failed, of 24 |
|---|---|
| as it is | 23 |
| holds its lock for four times its last round, and not for 50 ms | 18 |
| does that, and takes its rank before its first read | 2 |

Our first guess was that the lock ran out. A trace showed conflicts under locks of 1.5 s, which pointed to the rank.

The last row took the rank by a lock without keys. That is an operation of its own, which waits for [the router's guard](../the-guard.md). So every script would send more pings and wait one more round trip, conflict or not, and it wasn't kept.
What is left to try is to have the script's first read bring a rank along, which would cost no message.

**Tests.** `that_lock_is_as_old_as_its_script`, in `crates/script/src/attempt/tests.rs`, is expected to fail. The case is `commits/younger_writes_starve_a_script_on_slow_disks`, which CI excuses.

On an otherwise unchanged build with first locks of 1.5 s, 5 of 8 calls still failed, against 8 of 8 beside it. So short locks are at most a part of the cause.
