# 410. After a fault, a transaction commits without its `PUBLISH`, and its subscribers stay open

**Fixed.** A model testing the clients found it. Release 0.6 has it too.

**How it showed.** An `EXEC` got `UNKNOWN` while its cell was paused, or its gateway was killed. Its write took effect. A subscriber heard the messages before and after it, and never that one.

**Cause.** A turn named only keys, so the hub couldn't tell whom to close when one ended without its messages.

**Fix.** A turn names its channels. The hub closes their subscribers if it takes the turn from a dead or silent gateway. A gateway has them closed if it drops a transaction's messages for any reason, and again once an unknown commit turns out to have taken effect.

**Tests.** `a_gateway_that_dies_in_its_turn_has_the_subscribers_of_its_channels_closed`, `a_transaction_that_drops_its_messages_has_their_audience_closed`, and the case `connectors/late_commit_drops_its_message`.

**Cost.** Those subscribers are closed even if the transaction did nothing. If it has over 512 channels, all subscribers are.

## A gateway that is cut off from the hub

A model testing the core cut one gateway off from the hub. Its transaction committed without a turn, and the request to close the subscribers was dropped like its message. A subscriber on another gateway heard 1 and 3.

A gateway now keeps the channels of every such request until a hub has answered it, and sends them first on its next link (`crates/gateway/src/channels/owed.rs`).
The tests are `the_next_hub_first_hears_whose_messages_no_hub_has_answered`, and the case `record/cut_off_gateway_commits_without_its_message`.

**What 0.7 left.** Until that link is back, those subscribers may hear other gateways' later messages, and if the gateway dies first they are never closed. Only refusing the write could prevent that. But a gateway that reaches none of the coordinator's hosts can't tell that from a dead coordinator, which must stop no write.
After a change of hubs, a subscriber that has just come back may be closed once more.

## No commit without a turn

A subscriber that invalidates a cache stayed open and stale, with nothing to tell it so. That is a wrong result, and a refused write is not. So a transaction that publishes now gets `UNAVAILABLE` unless a hub has granted its turn (`await_turn`).
Then some hub knows its channels before it commits, and closes their subscribers whatever becomes of the gateway.

We kept `owed.rs`. A gateway can still be cut off during its turn, and subscribers that the hub has closed may be back before the commit. If that gateway then dies too, they are not closed a second time.

**Cost.** Such transactions stop while the coordinator is down, or this gateway can't reach it. An election is waited out, as before. Once a search for the hub has failed, they fail at once.

**Tests.** `a_transaction_never_goes_on_without_a_turn` replaces a test which expected it to go on. The case's `--dies` form failed on 0.7, and passes.
The case assumed that the cut-off transaction commits. It now accepts a refusal too, checks that this wrote nothing, and compares all that was heard with all that was saved.

**Checked by another model.** The cases pass, and the changed one still fails for any gap that an open subscriber has. But the corner above is real, even without a cut: it was [bug 499](499-commit-lands-after-subscribers-return.md), which is now fixed.
