# 565. A bid that `TIME` allowed appears after a snapshot has shown the sale as over

**Fixed while clocks agree.** A model that recorded clients' requests found it. 0.7 has it too.

**How it showed.** A script added a bid if `TIME` was before a sale's end. An `MGET` showed the sale's key as expired and some number of bids, and there were more afterwards, in 8 of 30 sales. There was one clock, and no fault.

**Cause.** A script saw the time at which its keys were read, and took effect only with its commit. Others could read those keys in between. [Earlier fixes](261-script-time-goes-back.md) had ordered such scripts only among each other.

**Fix.** A script that reads `TIME` holds its keys at that time. Once a run has read it, the next sees a time a little ahead (`script/src/attempt/lead.rs`).
Its commit prepares every share before that *instant*, and is decided once all of their cells' clocks have passed it. If a share is late, nothing is done, and the script runs again with a longer lead. Each gateway learns the usual lead from its misses.

Prepared shares already stop every kind of reader, on followers and holders of copies too, and they outlast an election. So no read needed a new rule.
The step that tells a cell the time has a new form, which doesn't raise the cell's own time. The old form would have put the cell in doubt for each such script, and still does what it did.

**What lost.** These were weighed by argument.

| option | verdict |
|---|---|
| A script's turn keeps readers waiting, and the time is taken under it | A busy limiter would keep its one entry. But followers, copies, reading threads and reads that wait for an expiry would each need a rule, and a turn is lost in an election. |
| Prepare the keys, take the time, run, and replace the shares | It needs no guess. But neither this nor the first can serve a script that names its key after the microsecond. |
| Conflict if a key expires between the time and the commit | That key may be in any cell, and in a cache one always does. |

**Cost.** Such a script runs twice, takes three log entries where it took one, and waits out the rest of its lead. Readers of its keys wait meanwhile. Other scripts and commands are unchanged.
We ran eight clients on nine servers, with development builds on four cores of a crowded machine. The two builds took turns, and a few keys got most calls. Each entry has three runs' calls a second, and then their medians in ms.

| call | before | after |
|---|---|---|
| a script that stores `TIME` in one key | 425, 437, 243; 17, 17, 31 | 178, 132, 153; 41, 55, 48 |
| a pipeline of `INCR` and `PEXPIRE` on one key | 699, 955, 974; 11, 8, 7 | 967, 647, 933; 8, 12, 8 |
| a transaction of those on two keys | 284, 243, 253; 18, 20, 21 | 330, 230, 269; 15, 24, 19 |

Those runs are from before a commit waited for its shares to be settled, which adds a third sync. In two later runs, with that wait, the script made 132 and 161 calls a second.

A script also fails if its cells' clocks are over a second apart or in doubt, since no commit holds keys for longer. It used to wait for up to about 2 s. One slow cell lengthens the lead of all such scripts in a gateway.

**What is left.** `TIME` is right only as far as clocks are. If the sale's cell is 5 ms ahead, a bid that saw the last 5 ms can still follow its expiry. Allowing for that would hold each such script's keys for 50 ms.

**Tests.** `a_script_takes_effect_at_the_time_that_it_has_seen_however_slow_its_commits_are`, in `crates/script/src/attempt/tests.rs`, and `a_script_is_late_or_is_seen_by_whoever_sees_an_expiry_after_its_time` and the next, in `crates/node/tests/cluster/commits/script_times.rs`.
