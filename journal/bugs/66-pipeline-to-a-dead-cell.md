# 66. A pipeline to a dead cell takes over a minute to fail, and holds up healthy keys

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `pipeline_to_a_dead_cell`, `healthy_read_in_front_of_a_dead_cell`, `reads_of_a_dead_cell_fail_eight_at_a_time`, the check's `two_down` and the audit's `dead_pipelines`.

**Cause.** A connection runs one phase, chunk or group of scripts at a time, and each got a new deadline.

**Fix.** The router notes a cell that lets an operation run out of time, and was silent for half of it (`crates/router/src/outages.rs`). A pipeline that has waited out a deadline
is *late*, up to the same horizon as in [bug 16](16-pipeline-overtakes-unknown-write.md). Its operations are then *hasty*: they give up their keys in such a cell at once, and their
other keys keep a whole deadline. A cell that has missed only a write gets a tenth of a deadline to answer a read. The note ends with the cell's next answer, or after one deadline.

Replies are in order, so healthy keys in the same pipeline still wait for that first deadline. `DBSIZE` doesn't ask through the router, so once one has run out of time, the pipeline's later ones fail at once.
So do its later `HUDDLE.MOVE`s ([bug 68](68-quick-scripts-starve.md)).

**Test.** `crates/router/tests/scenarios/outages.rs`, and `a_pipeline_does_not_wait_out_a_deadline_for_each_of_its_parts` on real processes.

**Cost.** If a cell returns just after a pipeline's first deadline, the rest of that pipeline may fail where it used to succeed. The first error comes 20 ms later if commands
wait behind it, or up to 0.5 s later to a client that keeps sending.

**Review.** A review sent pipelines of watched transactions, scripts, flushes and two databases to a dead cell. Each failed in 3 to 5 s. Ten `DBSIZE`s took 41 s,
which is mended (`nor_for_each_count_of_its_keys`). It found no path by which a write that was sent is given up as not applied.

**A later tester of the clients** froze a cell's leader and one follower. The third still named a leader, so the router gave each write up after a second, and no deadline was ever missed: 600 `GETEX`s took 21 s.
Now such a write counts as a miss, and a pipeline is late once its writes have waited in vain for half a deadline in all. Those pipelines take 2 to 4 s (`nor_a_second_for_each_part_while_one_server_of_the_cell_runs`).

**A weaker test.** A tester found that this fix's test allowed half of the chunks their second, and no longer had writes that are read back. It now allows four chunks of `UNKNOWN`, and `nor_if_each_write_is_read_back` has the other shape.

**A hole.** With `--deadline-ms` over 10,000, the same tester saw a pipeline take a second for each chunk again. A lost write counted only after a tenth of the deadline, which was then longer than the router waits for it.
Now the shorter of the two is enough (`a_write_that_a_former_leader_kept_waiting_counts_however_long_the_deadline_is`, in `crates/router/src/outages.rs`). That costs nothing.
