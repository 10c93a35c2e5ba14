# 46. A gateway's memory has no bound

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A few hundred clients took it to 4 to 6 GB: with repeated reads of one set, with `DBSIZE`, or with commands of 60,000 keys.

**Cause.** Work was charged to the budget only after it was done. Copies of a repeated key's list, and listed keys, were never charged. A member of a set counted as 4 bytes, and takes 64.

**Fix.** Before any command runs, `gateway/src/work` charges what its keys will take: to a pool, or to its connection's share of the budget. If neither has room, it waits in the order of arrival.
Lists count as the memory that they take, and the router counts the copies in all the answers of one turn together. `DBSIZE` keeps no keys ([bug 93](93-dbsize-while-items-move.md)).

These other ways were found, and closed:

- Results of writes, such as `GETEX`'s, piled up uncounted while another key of their chunk waited for a silent cell.
- A small value that waited like that kept the whole buffer that it had come in. So did a parsed command.
- A reply counted only as its unsent part, though all of it is kept. What TLS keeps of it didn't count.
- An error that names keys can be four times their size.
- A connection that was closed in the middle of a chunk gave its room back, while the router went on. Now its part of the pool is kept for a deadline.
- Each idle connection kept up to 50 KB of buffers. Now it does so only while connections are few.
- Sixteen runners of Lua could each reach a script's limits, over 1 GB together. Now only two can, and the system holds the others to 12 MiB. They are processes of their own, and not in the guide's sum.
- glibc kept large freed buffers for each thread.

**Test.** `huddle/tests/cluster/gateway_memory.rs`, the tests of the gateway's `work` module, `a_reply_that_is_nearly_sent_still_counts`, `what_tls_keeps_of_a_reply_counts` and `crates/gateway/tests/allocator.rs`. The four cases pass. In the check's `limits` a gateway with 32 MiB of buffers took
74 MiB, where it had taken 756. In `flood` it took 324 MiB, where it had taken 1,361.

**Cost.** By default two commands of 65,536 keys run at once, and 25 of `KEYS`, `DBSIZE` and the flushes. Others wait, which counts toward their deadline, and are refused after half of it. That is so too while the first wait for a dead cell.
While the pool is full, a pipeline is sent in smaller parts, so its fan-out is higher. One command can read fewer wide sets. Scripts' items and replies have half the room that they had, so the guide's sum is the same.
A script that needs over 12 MiB is begun up to three times, and such scripts run two at a time.
While memory is short, a batch with large results ends early, and its other writes may be `UNKNOWN`. Values that wait are copied, and each buffer of a mebibyte is mapped anew. The cost in speed wasn't measured.

**Review.** A review tried other commands from 20 to 3,000 clients: transactions with long replies, scripts with many arguments, repeated fields and ranges, and inline commands. With the default options
the gateway stayed under 500 MiB. But the fix had made four things worse:

- Wide queries that waited for a dead cell filled the pool, so one that didn't need that cell waited 1.3 s or was refused, as in [bug 67](67-dead-cell-crowds-out-queries.md). Now a command that waits has the routers
  *make way*: operations of 16 keys or more become hasty, and a cell that has answered no read for a third of a deadline counts as down. Those may then fail before their deadline.
  Writes that have been sent, and writes of a few large values, keep their room. Test: `wide_queries_that_wait_for_a_silent_cell_make_way_for_one_that_doesnt_need_it`.
- Of 250 clients that each wrote one value of 1 MB, 89 were refused on a healthy cluster: a value outside the pool counted twice. Test: `large_writes_that_fit_in_the_buffers_are_not_refused`.
- Refusals let a flood be parsed faster, which made [bug 107](107-parsing-starves-other-clients.md) worse.
- With one large runner, a long script delayed those on other keys that needed it too. Now there are two. Test: `one_that_runs_for_long_delays_none_on_another_key`.
  Two long ones still delay a third, where in 0.4 it took sixteen: that many don't fit in the gigabyte that the sizing guide allows.
