# 437. Stopping a leader beside a slow follower fails large writes

**Open.** A model testing bug 161's fix, which caused it, found it. That fix is kept, because without it such a stop can leave the cell without any writes.

**How it shows.** A follower's peer port takes 4 MB/s, and the leader gets `SIGTERM`. In 7 of 8 runs, 19 to 30 large writes failed. Before that fix none did, in 6 runs.
If all three servers are stopped then, the two sound ones also wait 11 to 13 s for the slow one, which has exited.

**Cause.** Probably the throttle, which is shut while the follower catches up, so that queued writes run out of time. No fix has been tried.

**Test.** `disks/stop_beside_a_slow_link_fails_writes` in `checks/finds`. It depends on rates, so CI leaves it out.
