# 23. Beside a cut link, a query reports servers that were sent nothing

**Fixed in part.**

**How it showed.** The check's `fanout` cuts a gateway off from a cell. Three to six queries of each run reported more servers than a capture ever showed.

**Cause.** Behind a lost packet, a socket takes requests that TCP doesn't send. They were counted, and were dropped with the connection.

**Fix.** If a connection has owed a reply for 2 ms, the client asks the kernel (`TCP_INFO`, on Linux) whether it is *stuck*: its window is full, and nothing has been
acknowledged for 5 ms. Nothing is then written to it. The request counts as unsent, and goes elsewhere or waits.

**Test.** `a_request_that_tcp_would_hold_back_is_not_written`, in `crates/client/src/connections.rs`. The check's `fanout` passes.

**Cost.** One system call before a write to a server that owes a reply. On a link with a round trip above 5 ms, requests beyond a full window wait for the router's
next try, 10 to 20 ms, and no longer in the socket. Writes that used to end as `UNKNOWN` there are now sent to the next leader, or end as `UNAVAILABLE`.

**What failed.** What is left: a burst that overfills the window in the last 5 ms before a cut is written whole, and its end never leaves if the cut lasts for 4 s.
The test beside the one above shows that, and is expected to fail. Two cures were thought through, and neither was built. Taking such a request out of the count afterwards needs the connection
to be reset, which makes every write on it `UNKNOWN`, and an observer of the socket's writes, as in the audit, would then count more than the query. Never writing beyond the window
would keep reads out for as long as large writes fill it.

**Review.** A review loaded a gateway's link of 1, 8 and 40 Mbit/s with writes, and slowed and cut the link to a leader. No request starved, and counters matched the confirmed
increments. At 1 Mbit/s the slowest write took 1.4 s, and 0.7 s in 0.4. Only requests of which no byte has been written are taken back.
A second review notes that the reasons against both cures are costs, and no proof. So a fix is left to try: write a read only once the kernel has sent all before it, and put reads ahead of waiting writes.
It needs a queue in the router for requests that count only when they leave.
