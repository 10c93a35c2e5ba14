# 154. Clients that each wait for one deep pipeline over a slow link are refused as overloaded

**Partly fixed.** Found by a tester of the clients.

**How it showed.** Six redis-py clients each sent 200,000 `GET`s at 16 Mbit/s to an idle cluster, and 15% were refused.

**Cause.** A pipeline was known only by 1 MiB coming within 50 ms. This client reads nothing until it has sent everything, so its replies backed up, its commands waited for it, and that counted as lag.

**Fix.** A client that goes on sending for 0.1 s while its socket takes no reply has a pipeline (`connection/backlog.rs`). It isn't shed, and begins no spell, until it has caught up or sent 16 MiB more.
Leaving the wait out of the lag would not be enough: the end of the pipeline is still on its way when the client begins to read. A client that has already been refused gets no such benefit.

**Test.** `gateway_floods::pipelines_that_a_slow_link_brings_are_not_refused` and `a_slow_sender_has_a_pipeline_only_if_it_reads_nothing_until_near_the_end`.

**Cost.** A stream whose own downlink is so full that its socket stalls is slowed, where it was shed.

**The limit.** Both send the same bytes, and overload must refuse one of them. Until its replies have filled the socket, a slow pipeline looks just like a stream. If four of them are by then 0.6 s ahead of a gateway that is really behind, they are shed.
Never shedding such a sender would let a surge's backlog outlast it. `a_slow_pipeline_whose_replies_fit_in_its_socket_is_not_refused` is expected to fail.

**Review.** A tester of the fix showed the open part on real processes. Five ioredis clients each sent 300,000 `GET`s over links of 100 to 140 Mbit/s, on a busy machine, and 15 to 63% were refused, in three runs of five.

**A test that failed now and then.** A stream whose reader is held up for 100 ms while it goes on sending looks like a pipeline, and isn't refused for its next 16 MiB. The gateway can't tell the two apart, and a client that waits for its replies must not be refused.
On a busy machine that happened to one of the twelve streams of `many_streams_that_outrun_the_gateway_…`, in each of four failures that we traced. Reading and sending on one thread only made that rarer.
So a stream now measures its own hold-ups. A trial is void if only streams that were held up for 100 ms while they sent went unrefused. All twelve must be refused in one of three trials.

One run in 24 still failed, with no hold-up of the client. A gateway that was held up itself counted that time, if it tried to write before it had heard that the socket had room again.
Now it asks the kernel whether the socket is really full (`a_gateway_that_was_held_up_takes_no_stream_for_a_pipeline`). That costs one more system call whenever a reply has to wait.

**What failed.** At first a gap between two arrivals counted for at most 25 ms. A tester of that fix found that pipelines which came as a burst and two or three pieces were then refused, in five runs of five.
`nor_are_those_that_come_in_a_few_pieces` and `a_pipeline_is_known_by_its_second_piece` show that.

## In 0.7

A link cuts a pipeline wherever a packet or a buffer ends, while a stream's arrivals end with its commands. So a connection is now shed only if three in four of its reads end with a line, and aren't whole packets or pages.
Its lag also counts only while the gateway is [measured to be full](../measured-waits.md).

**Test.** The expected failure passes unchanged, beside `a_pipeline_is_known_by_the_cuts_that_its_link_makes`. In `library/slow_pipelines_are_shed` of `checks/finds`, 54,641 of 90,000 reads were refused before, and none afterwards.

**Cost.** A stream whose own uplink is full is slowed, where it was shed.

**The limit that stays.** A client that writes whole commands one after another, for over 0.6 s, does just what a stream does until its socket is full. A pipeline whose records of TLS all end with commands looks the same. We didn't try TLS.
`a_slow_pipeline_of_whole_commands_is_not_refused` is expected to fail, and [no rule can tell the two apart](434-cut-streams-are-never-shed.md).
