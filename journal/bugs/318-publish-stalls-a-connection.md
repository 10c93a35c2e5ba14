# 318. Without the coordinator's leader, a connection that publishes falls behind without bound

**Fixed.** A model testing stock clients found it.

**How it showed.** One connection sent 20 `GET`s and two `PUBLISH`es a second while the coordinator was down. Half of the `GET`s had no reply 15 s after the last was sent.

**Cause.** Each `PUBLISH` searched for the hub anew, for a whole deadline.

**Fix.** After a failed search the gateway goes on searching in the background, and meanwhile refuses at once. A message that was never sent gets `UNAVAILABLE`, where it got `UNKNOWN`. A gateway whose only broken link is that to the hub still can't publish.

**Test.** The gateway's `only_the_first_message_waits_for_a_hub_that_is_gone`.

**Cost.** For up to 3 s after a cut has healed, `PUBLISH` may still be refused.
