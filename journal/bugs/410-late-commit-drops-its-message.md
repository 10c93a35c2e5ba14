# 410. After a fault, a transaction commits without its `PUBLISH`, and its subscribers stay open

**Partly fixed.** A model testing the clients found it. Release 0.6 has it too.

**How it showed.** An `EXEC` got `UNKNOWN` while its cell was paused, or its gateway was killed. Its write took effect. A subscriber heard the messages before and after it, and never that one.

**Cause.** A turn named only keys, so the hub couldn't tell whom to close when one ended without its messages.

**Fix.** A turn names its channels. The hub closes their subscribers if it takes the turn from a dead or silent gateway. A gateway has them closed if it drops a transaction's messages for any reason, and again once an unknown commit turns out to have taken effect.

**Tests.** `a_gateway_that_dies_in_its_turn_has_the_subscribers_of_its_channels_closed`, `a_transaction_that_drops_its_messages_has_their_audience_closed`, and the case `connectors/late_commit_drops_its_message`.

**Cost.** Those subscribers are closed even if the transaction did nothing. If it has over 512 channels, all subscribers are.

## A gateway that is cut off from the hub

A model testing the core cut one gateway off from the hub. Its transaction committed without a turn, and the request to close the subscribers was dropped like its message. A subscriber on another gateway heard 1 and 3.

A gateway now keeps the channels of every such request until a hub has answered it, and sends them first on its next link (`crates/gateway/src/channels/owed.rs`).
The tests are `the_next_hub_first_hears_whose_messages_no_hub_has_answered`, and the case `record/cut_off_gateway_commits_without_its_message`.

**What is left.** Until that link is back, those subscribers may hear other gateways' later messages, and if the gateway dies first they are never closed. Only refusing the write could prevent that. But a gateway that reaches none of the coordinator's hosts can't tell that from a dead coordinator, which must stop no write. The case's `--dies` form is expected to fail.
After a change of hubs, a subscriber that has just come back may be closed once more.
