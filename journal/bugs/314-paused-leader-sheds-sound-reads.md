# 314. One paused leader makes a nearly idle gateway refuse other cells' reads

**Fixed.** A model testing the library and stock clients found it.

**How it shows.** Six shared connections sent 100 commands a second each. While one cell's leader was paused, about 550 `GET`s of another cell were refused as overloaded.

**Cause.** Four lagging connections are taken for overload. These lag only because each has a write that waits for an election.

**Fix.** A batch that takes over 250 ms has *stalled*, unless queries are waiting for the router's limit or for memory. Only the lag since a connection's last stall can begin a spell of shedding (`crates/gateway/src/backlog.rs`).
That covers locks and slow scripts too, which asking the router about silent cells would not.

**Test.** `a_stall_is_no_overload_unless_queries_queue_or_the_backlog_stays` in that file, and `library/paused_leader_sheds_sound_reads` in `checks/finds`.

**Cost.** Shedding begins 0.6 s later after a stall. It doesn't begin while connections keep stalling and no query waits, so those are only slowed.
