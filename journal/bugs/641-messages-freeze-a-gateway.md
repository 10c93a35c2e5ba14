# 641. A burst of messages to many subscribers freezes a gateway, and takes memory without a bound

**Open.** A model testing the system's limits found it. It needs no fault, and 0.7 has it too.

**How it shows.** A gateway has 1,000 subscribers of one channel, and 20,000 messages of 200 bytes are published at another. The first takes no new connection for 5 to 11 s, and answers no probe for 10 to 20 s.
With `--threads 1`, 3,000 subscribers and 50,000 messages, it grew from 113 to 3,856 MiB in 40 s, and was still growing. The manual's sum is about 1.7 GB.

**Cause, as read in the code.** The loop `receiving` in `gateway/src/channels/link.rs` delivers each buffered frame and never yields. It shares one thread with `accept`, the HTTP server and the signals.
`Mailbox::put` holds up to 8 MiB for each subscriber, and none of that is charged to the budget. Publishers at other gateways are never slowed.

**The fix left to try.** No fix has been tried, for lack of time. Give the link its own thread, or yield by the work done. Charge mailboxes to the budget, or keep one queue for each topic.

**Test.** `finds/connectors/messages_freeze_a_gateway.py` is expected to fail. It judges seconds and takes every core that it can get, so it runs only before a release. `--one-thread` shows the memory.
