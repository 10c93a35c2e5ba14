# 534. A turn that a server was spared had work to do

**Fixed.** Four seeds of [bug 529](529-twelve-seeds-fail.md) showed it, and they had three causes. Each cost only time or cached copies. We traced them on `09068f24`, by taking the same turns without the message.

| seeds | cause | fix |
|---|---|---|
| 7203471, 7209524 | A greeting came from the second empty host. That starts the search for leave to invite them, which then waited for the next timer. | Whatever an empty server says gets a turn. |
| 7203416 | A follower that was 30 entries behind had synced one more. The leader's next turn then proposed an entry, which it didn't without that message. We didn't find out which entry. | A leader with a late follower isn't at rest. |
| 7200207 | The message was innocent. A server without a lease limits its shelf to the bytes that it holds, but the shelf also counts the places of revoked copies. So every turn evicted one more copy: 784 bytes became 639, and then 494. | It gave up those places first, which [left holes in bundles](../invisible-restarts.md#what-was-left). Now its limit includes them. |

The third is older than [spared turns](../a-writes-wake-ups.md). A lapse of the lease could empty a shelf, if one of its copies was being written.

**Tests.** `an_empty_servers_greeting_gets_a_turn_and_a_members_does_not` has the first. The other two have no scripted test, and their seeds no longer draw the same runs. The simulation's check of spared turns is unchanged.
