# 151. A gateway that is stopped drops the replies of writes that it has applied

**Fixed.** Found by a tester of the clients.

**How it showed.** Over 30 restarts with `SIGTERM`, one ioredis client with its defaults saw 410,786 increments succeed, and the counter was 411,010. It had sent the unanswered ones again.

**Cause.** The process waited only for running chunks. Replies that the socket hadn't taken were lost, and unread input made the kernel reset the connection and drop the rest.
An `EXEC` of several chunks, such as one with a `SELECT`, could also be cut between them.

**Fix.** The process waits for its connections (`connection/stopping.rs`). Each finishes the command that has begun, writes its replies while it drops all input, and waits until its client closes, unless that has had no reply for 10 s.

**Test.** `a_gateway_that_stops_sends_the_replies_that_it_owes`, `a_gateway_that_stops_finishes_a_transaction_that_has_begun` and `no_client_keeps_a_gateway_from_stopping`, in virtual time.

**Cost.** Stopping takes 5 s if a client that was lately answered doesn't close. In all it may take two deadlines and 5 s. No new client is accepted meanwhile.
A pipeline can still be cut between two commands, and a client that sends the whole of it again, as redis-py does, then repeats those that were answered.

**Review.** A tester of the fix found two holes, both mended. The chunk that ended one `EXEC` began the next, so a stream of them kept the gateway running for 11 s, and was then cut inside one.
And a client that was busy for over 2 s lost the replies that were still in a kernel. Asking the gateway's own kernel wasn't enough, as a second tester showed: they may be in the client's.
So the gateway waits for the client to close. The tests are `…_begins_no_transaction_beside_the_end_of_another` and the two after it.
