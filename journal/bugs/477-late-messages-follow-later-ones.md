# 477. A pipeline's messages reach a subscriber out of order

**Fixed.** A model testing the clients found it.

**How it showed.** A gateway's packets to the hub were delayed by 9 s. Of four pipelined `PUBLISH`es, the first ended as `UNKNOWN`, and the others went out on a new link. The old link's messages then arrived, and were delivered last.

**Cause.** The hub didn't know that the gateway had left the old link. It is the mistake of [bug 476](476-late-order-undoes-a-confirmed-one.md), on another path.

**Fix.** A new link begins by naming the last one, and the hub serves nothing more from that. The gateway sends nothing else until this is answered, so it has only one link to remember. A hub of another term has dismissed the old link already, or can't confirm its lead.

**Tests.** `a_message_that_comes_late_on_a_link_that_its_gateway_has_left_is_not_delivered`, and the case `record/late_messages_follow_later_ones`.

**Cost.** None. The request takes the place of the empty one with which a link began.
