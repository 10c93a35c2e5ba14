# 410. After a fault, a transaction commits without its `PUBLISH`, and its subscribers stay open

**Fixed.** A model testing the clients found it. Release 0.6 has it too.

**How it showed.** An `EXEC` got `UNKNOWN` while its cell was paused, or its gateway was killed. Its write took effect. A subscriber heard the messages before and after it, and never that one.

**Cause.** A turn named only keys, so the hub couldn't tell whom to close when one ended without its messages.

**Fix.** A turn names its channels. The hub closes their subscribers if it takes the turn from a dead or silent gateway. A gateway has them closed if it drops a transaction's messages for any reason, and again once an unknown commit turns out to have taken effect.

**Tests.** `a_gateway_that_dies_in_its_turn_has_the_subscribers_of_its_channels_closed`, `a_transaction_that_drops_its_messages_has_their_audience_closed`, and the case `connectors/late_commit_drops_its_message`.

**Cost.** Those subscribers are closed even if the transaction did nothing. If it has over 512 channels, all subscribers are.
