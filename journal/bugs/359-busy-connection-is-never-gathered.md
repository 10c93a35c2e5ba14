# 359. The reads of a connection with a deep backlog aren't gathered

**Open.** A model testing bug 218's fix found it. That fix caused it, and is kept because the old bug gave wrong results.

**How it shows.** One connection kept 200 `MGET`s of 100 keys in flight. After 10 s each group was still in all three cells, in three runs of three. After 20 s it was in 2.66, 1.0 and 3.0. On 0.6 it was in one.

**Cause,** as the finder read it in the code. A backlog of over 4,096 keys goes as one query, which tells placement nothing.

**What to try.** Send each command's summary with it. No fix has been tried.

**Test.** `transactions/busy_connection_is_never_gathered` in `checks/finds`. It depends on the machine's speed, so CI leaves it out.
