# 245. After one pause, a subscriber misses a message and stays open

**Fixed.** A model testing publishing found it.

**How it showed.** The coordinator's leader was paused until another led, and a client subscribed at the new one. A later `PUBLISH`, through a gateway that was still linked to the old one, got 0. The subscriber heard only the next message. A subscriber at the old leader could likewise hear messages 1 and 3 before it was closed.

**Cause.** The hub asked only whether its own server believed that it led.

**Fix.** Answers and messages wait until a peer has confirmed the lead, as reads do. A hub that is deposed drops them, and tells its gateways at once. A lease wouldn't do, since a paused machine's clock may stand still.

**Test.** The node's `publishing::a_hub_that_was_deposed_unawares_neither_delivers_nor_answers`.

**Cost.** Each `PUBLISH` and `SUBSCRIBE` takes one more round trip between two servers. That wasn't timed.
