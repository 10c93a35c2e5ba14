# 499. A transaction takes effect after its subscribers have come back, and they never hear of it

**Open.** A model testing [bug 410's fix](410-late-commit-drops-its-message.md) found it. That fix's author had foreseen one form.

**How it showed.** A transaction had its turn, but its gateway's packets to the key's cell were lost for a moment. The gateway was killed, and the hub closed the subscriber. That subscribed again, and read the old value.
Then the dead gateway's kernel sent the commit again. The key changed, and the subscriber stayed open and heard nothing, so a cache that it keeps stays stale.
The same happens if the hub is killed too, or if the gateway loses its turn by being cut off from the hub, and dies after the commit. While the gateway lives, it has the subscriber closed a second time.

**Cause.** The hub closes subscribers when it takes a turn away. But cells know nothing of turns, so the commit of a lost turn may still take effect at any later time.

**Fix.** None was tried. These are the leads.

- The hub could have the keys' cells refuse the lost turn's commit, and only then close the subscribers. A new hub doesn't know the old turns, so it would have to do that for a whole term, at every cell, and a cell that is down would hold subscribers up.
- The commit could carry its channels, and its cell announce them as it does a key's events. The hub would close the subscribers unless that turn is held, or has published. That needs no bound on delays, but it adds to the log.
- Closing them again after some seconds would only narrow the gap, since a kernel resends for minutes.

**Test.** The case `record/commit_lands_after_its_subscribers_are_back` in `checks/finds` is expected to fail, also with `--cut` and `--election`.
At first it dropped packets by the gateway's Unix group, and showed the bug only by luck: a dead process's packets have no group.
