# 207. A forbidden message is published, and a new subscriber misses one

**Fixed,** before any release had publishing. Both were found by [the check of the promises](../runs/0.6-promises.md).

**The forbidden message.** A gateway that had just started queued a `PUBLISH` before it knew the users. Closing the connection ([bug 204](204-first-map-closes-connections.md)) didn't take that back, in six tries of six.
`PUBLISH` now waits for the cluster first, as every other command with an effect does. The test is `nothing_is_published_before_the_users_are_known`.

**The gap.** A new subscriber heard one message, missed the next, and heard the rest. Its mailbox was open before the hub had its subscription. So it could catch a message that was on its way to an earlier subscriber of the same gateway,
and miss one between that one's end and its own start. We read this cause from the code; the gap was seen only once. A subscription now counts from the hub's answer, in the link's order.
The test is `a_subscriber_hears_only_what_follows_its_first_confirmation`.
