# 407. Once certificates have been replaced, messages arrive many times

**Fixed.** A model testing clients and connectors found it. The fix of bug 350 caused it.

**How it showed.** After the guide's three steps, a connection joined and left a channel four times, and joined it again. One message then reached it five times, and more came after it had left.

**Cause.** A gateway numbers its requests to the hub, and a subscription ends with the answer of its number. The request that moves the link had no number, but its answer was counted. So no later number ever matched.

**Fix.** That answer isn't counted (`crates/gateway/src/channels/link.rs`).

**Test.** `rights/new_certificates_repeat_messages` in `checks/finds`.

**Cost.** None.
