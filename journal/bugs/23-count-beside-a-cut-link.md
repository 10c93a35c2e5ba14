# 23. Beside a cut link, a query reports servers that were sent nothing

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** The check's `fanout` cuts a gateway off from a cell. Three to six queries of each run reported more servers than a capture ever showed.

**Cause.** Behind a lost packet, a socket takes requests that TCP doesn't send. They were counted, and were dropped with the connection.

**Fix.** If a connection has owed a reply for 2 ms, the client asks the kernel (`TCP_INFO`, on Linux) whether it is *stuck*: its window is full, and nothing has been
acknowledged for 5 ms. Nothing is then written to it. The request counts as unsent, and goes elsewhere or waits.

A burst can also overfill the window just before a cut. So a read that has anything unanswered before it is written only if both of TCP's windows have room for it now (`crates/client/src/link.rs`).
Until then the connection *holds* it, and the requests behind it, in order, so that writes can't starve it. A held read doesn't count, and is dropped if its query ends first.

**Test.** Three in `crates/client/src/link.rs`, and `a_request_that_waits_for_its_connection_counts_only_if_it_leaves_before_its_query_ends` in `crates/router/tests/scenarios/failover.rs`. The check's `fanout` passes.
In three bursts of 150 queries just after a cut, 273 reported more than a capture showed. Now none does.

**Cost.** Up to three system calls before a write to a server that owes a reply. A held request leaves with the next reply, or up to a timer's step of 1 ms after there is room, and reads don't use the last third of a window.
On a link with a round trip above 5 ms, requests beyond a full window wait for the router's
next try, 10 to 20 ms, and no longer in the socket. Writes that used to end as `UNKNOWN` there are now sent to the next leader, or end as `UNAVAILABLE`.

**What no count can match.** The kernel may still lose what it had room for: a local filter drops the packet, or the window shrinks while the packet waits for its pace. That is decided after the write, and nothing shows it before.
An observer of the socket's writes then counts that server, and a capture doesn't, so no number agrees with both. The query agrees with the first. Only Linux is asked, and for the peer's window only from 5.4.

**Review.** A review loaded a gateway's link of 1, 8 and 40 Mbit/s with writes, and slowed and cut the link to a leader. No request starved, and counters matched the confirmed
increments. At 1 Mbit/s the slowest write took 1.4 s, and 0.7 s in 0.4. Only requests of which no byte has been written are taken back.
A second review found that a held question for a sign of life was dropped, so that a healthy leader could seem silent. It is now sent (`a_question_for_a_sign_of_life_is_still_wanted_after_it_has_waited_for_its_connection`).
Long pipelines over TLS, on links of 3 to 30 Mbit/s and with 2% of packets lost, had nothing reordered or stuck.
