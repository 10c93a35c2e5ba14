# 08. After a reboot, a late grant gives a lease as long as the former uptime

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** In virtual time, a follower that was cut off went on reading for an hour.

**Cause.** A grant echoes the follower's clock, which a reboot resets. A leader can learn a new process's token before it has fenced
the old one, and so answer the old one's request under the new token.

**Fix.** Each incarnation adds a random 63-bit offset to the time in its requests, and takes a grant only if the time, less that offset,
lies between its clock's zero and now (`replica/src/leases/follower.rs`). Leaders of 0.3 and 0.4 only echo it, so this holds beside them too.

**Test.** `reboots::a_grant_that_was_asked_for_before_a_reboot_gives_no_lease_after_it`, in `crates/replica/tests/group`.

**Cost.** About three more bytes in each pong and ping. No type changes.

## The search for a fourth

Read checks and transfers had the same bug before. So we read each request and reply in `wire`, and asked what one from an earlier life of either end could do.
That found [bug 88](88-mirrors-late-message.md). The rest is by argument only:

| message | why a late one does no harm |
|---|---|
| `Welcome`, `RollCallAnswer`, `HeartbeatReply`, `Found` | each names the asker's random incarnation |
| `Hello`, `StaleToken` | they only cause another greeting |
| `LogEnd`, `Pulled::Page` | their numbers start at random in each process |
| `Pulled::Entries`, `Refused` | not tied to a life, but entries are taken only from a log that reaches the target, and any such log has all that was committed |
| `Pong`, `Accepted`, `Rejected`, `Vote`, `Resigned` | bound to a term. A restarted replica takes its peers' term, as if it had voted, and can lead only a later one |
| `Ping`, `Applied`, `Append` | they say what is committed, which stays true; a promise not to vote counts from their arrival |
| `Exclusions`, `Unseated` | records and generations only rise, and what a peer reported is forgotten at its next hello |
| `Heartbeat` | not tied to a life. A late one says that the server had caught up under these very seats, and the server could as well fail just after a timely one |
| `Report`, `Directive` | running totals of committed state |
| `Invitation`, `Greeting`, `Map`, `CoordinatorLeads` | they say nothing about the receiver, and maps only rise; but see the review |
| `Ask`, `Invite`, `Offer`, `Declined` | they promise nothing, and ids hold the term |
| `Staged`, `Settle`, `Settled`, `Repoint`, `Repointed`, `HomesMoved`, `Noted` | committed state, named by a move's number, an epoch or a recovery's serial |
| `CopyLease`, `Revoke`, `Revoked`, `Refilled` | a router's or a mirror's id is random in each process, a mirror drops what names another, and stamps hold the term |
| `Reply`, and the notices with an `id` | they come on the asker's own connection. A router never repeats an id, and an operator's connection is dropped at a timeout |
| `Feed`, `Relayed`, `Hints`, `Evidence`, `LeaderUnreachable` | hints, on which no answer depends |

The override and a rebuilt coordinator take committed state back, and so break "only rise". Those are bugs 30, 31 and 36 to 38.

**Review.** A review read the messages that 0.5 adds. `SharedPass` and `WelcomeWithLineage` name the asker's incarnation, and a `Claim` carries a token. One doesn't: an empty host takes any
`Greeting` for a witness's answer (`node/src/witnesses.rs`). A harmful one would have to be under way from before the host lost its seat until after it was emptied and invited.
A link drops its messages when it breaks or can't connect, so the review found no way to show that on real processes.
