# 409. A rolling restart makes ioredis 6 apply writes twice, if it has also subscribed

**Fixed.** A model testing clients and connectors found it.

**How it showed.** One connection subscribed and incremented a counter, while the servers restarted in turn. No call failed, and the counter ended too high.

**Cause.** A change of the coordinator's leader closes subscribers. The gateway did that between a commit and the sending of its replies, so the client sent those writes again.

**Fix.** Such a connection now ends as at a gateway's stop. It finishes the transaction that has begun, sends every reply that it has, and begins nothing more (`crates/gateway/src/connection/stopping.rs`).

**Test.** `connectors/closed_subscriber_repeats_its_writes` in `checks/finds`.

**Cost.** A subscriber that reads nothing keeps its unsent messages in memory for 5 s more.
