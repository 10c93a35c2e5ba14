# 499. A transaction takes effect after its subscribers have come back, and they never hear of it

**Fixed.** A model testing [bug 410's fix](410-late-commit-drops-its-message.md) found it. That fix's author had foreseen one form.

**How it showed.** A transaction had its turn, but its gateway's packets to the key's cell were lost for a moment. The gateway was killed, and the hub closed the subscriber. That subscribed again, and read the old value.
Then the dead gateway's kernel sent the commit again. The key changed, and the subscriber stayed open and heard nothing, so a cache that it keeps stays stale.
The same happens if the hub is killed too, or if the gateway loses its turn by being cut off from the hub, and dies after the commit. While the gateway lives, it has the subscriber closed a second time.

**Cause.** The hub closes subscribers when it takes a turn away. But cells know nothing of turns, so the commit of a lost turn may still take effect at any later time.

There was a fourth form. A gateway that gives a commit up as `UNKNOWN` has the subscribers closed, and ends its turn. If it then dies, nobody is left to close them again.

**Fix.** The hub grants each turn with an *era*: its term, and a count of the commits that it has lost track of. That count rises when it takes a turn away, and when a gateway says that messages were dropped.
The commit carries the era. The deciding cell's entry stores it with its own index (`Landings`, format 10). Readers of the other shares wait for that entry's verdict, so it is the only one that matters.

`Landings` answers one question: what is the earliest era of the commits after a given entry? It has 16 rows at most, and joining two can only make an answer earlier. Every report of the cell has all of it.
If a report shows a commit of a past era that the hub hadn't heard of, the hub closes the audiences of all turns lost since that era. If the era is an earlier hub's, it closes everybody.

So either the hub hears of the commit before it loses the turn, and the first closing follows the commit, or it hears of it afterwards, and closes them again. No clock counts, and any report may be lost, late or repeated.

**Other ways.**

- The hub could have the keys' cells refuse the lost turn's commit, and only then close the subscribers. A new hub doesn't know the old turns, so it would have to do that for a whole term, at every cell, and a cell that is down would hold subscribers up.
- The cell could announce each commit's turn as it does a key's events. This was the first plan. But it costs a message for each commit, and a cell's election loses announcements. A hub never knows that no turn of an earlier hub is left, so each such gap would close everybody. A new hub also judges gaps by their age, which trusts clocks.
- Closing them again after some seconds would only narrow the gap, since a kernel resends for minutes.

**Cost.** Each share's request and entry, and each report, grow by one byte. A commit in a turn also stores one small record. A cluster in which no transaction publishes stores nothing, and closes nobody.

- The second closing waits for the cell's next report, which is due every second. Until then the subscriber may hear later messages. A living gateway still has it closed at once, so we kept that, and it may be closed for both reasons.
- An era doesn't tell a lost turn from those held beside it. So a lost turn's audience may be closed again by the next report of each cell that had such commits.
- A new hub closes everybody at the first report of each cell that has ever decided a commit in a turn. Such cells report as soon as they hear of the new hub, so that usually precedes the subscribers' return.

**Tests.** `lost_turns::` in the node's tests has the stories in virtual time, with five planted bugs, and the hub's own tests have a sixth. The case `record/commit_lands_after_its_subscribers_are_back` in `checks/finds` has three forms and a control.
At first it dropped packets by the gateway's Unix group, and showed the bug only by luck: a dead process's packets have no group.

**Checked by another model.** It found no missed message. Folders of 0.7 that were killed amid publishing transactions opened whole. A script's late commit closed the subscriber again, also with plain calls in its queue.
A recovery can't take indices back under a hub, since it starts each node again, and no cell's id is used twice. Those two were only read, not run.
With 8 cells and 4 gateways, neither load nor a gateway's clean restart closed anybody. An election closed a subscriber that was back at once up to three times in 1.7 s, where 0.7 closed it once.

It found one fault. To close everybody, the hub made a message for each subscription, and now every cell's report could ask for that. With 20 cells and 25,000 subscriptions, that is twice what the hub may hold.
It then starts afresh, which ends an era, so the next reports close everybody again. After one gateway's death, subscribers were closed three times in five runs of five, the last time after 1.7 to 1.9 s.
By our reading, that ended only because they then took over a second to come back. The hub now sends each gateway one message, `AllWithheld`. Seven runs on a busier machine then had at most two closings, and three had none.
