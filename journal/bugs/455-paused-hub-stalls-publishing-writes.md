# 455. One paused server stops the writes of transactions that publish for 3 s

**Fixed.** A model testing the core found it. [Turns](../turns.md) caused it: in 0.6 such a write didn't wait for the hub.

**How it showed.** The coordinator's leader was paused, and another took over within about a second. A `MULTI` with an `INCR` in another cell and a `PUBLISH` took effect only after 3 s.

**Cause.** A paused hub can't say that it has lost its term. The gateway left it only after a whole deadline of silence, and the transaction waited that long for its turn.

**Fix.** While its hub is silent, a gateway asks the coordinator's hosts who leads. It leaves the hub as soon as one answers in a later term (`crates/gateway/src/channels/link.rs`).
Giving a silent hub less time lost, since each false alarm closes all subscribers.

**Test.** The case `transactions/paused_hub_stalls_publishing_writes`.

**Cost.** A gateway that is linked to the hub wakes ten times a second. If no host leads at all, the first such transactions still wait a deadline before they write.
That breaks no promise. It takes two faults, so the bound of 2 s (P28) doesn't apply. The writes go on (P30), and their replies come within 4 s (G7). With two hosts killed, the first took 3.3 s and the next 0.01 s. With two paused, the first two took 3.5 and 3.4 s. All of them committed.
