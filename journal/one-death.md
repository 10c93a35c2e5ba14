# One server dies at a bad moment

## The problem

Tried from outside, 0.3 had five ways in which a cell stayed down for good, though its data was safe and the promises named no wait.
250,000 simulated seeds had passed. Every simulated fault ends within 5 s, and liveness was checked only after all servers were back,
so a group that needed its dead server back looked healthy.

| what happened | why | now |
|---|---|---|
| a server died while a restarted peer copied from it, or a planned successor did | the copier forgot both peers' answers when its source fell silent, and asked a dead server again | an answer holds for the whole incarnation, so it copies from the other peer |
| `replace` was accepted beside a peer that was catching up, or whose syncs hung | a heartbeat's "ready" meant only "has joined" | it means: held all that the leader had applied, within the last lease, and no write is a second late |
| on three machines, one survivor restarted and the other came back empty | a server that nobody has answered invites nobody, lest its folder be another cluster's | it invites the last peer of a group whose third is excluded, after the 6 s in which any other cluster would have |

Writing the tests showed a sixth. A server that died just as a cell's seat moved never answered the successor. The coordinator's seats
[had a rule for that](seats.md#a-seat-of-the-coordinator-moves): the former holder keeps its replica running, and answers in the dead
one's place. Cells now use the same rule. It needed no change in `replica`, only that the map names the former holder. One part doesn't carry over: a cell's
change of seats is in no entry of its own log, so an *old* disk beside the successor went unnoticed there [until 0.5](rejoining.md#floors), which also took the invitation of the last peer out again.

## What "ready" should mean

| option | verdict |
|---|---|
| It holds a read lease | Nearly right, but a follower gives its lease up whenever one sync takes 0.2 s. On slow disks no seat could then move. |
| The cell's leader reports who is in step, as the coordinator's own does | Needs a new report, and the leader can't see that its own disk hangs while followers commit. |
| **Each replica judges itself, from the leader's pings and its own disk** | Chosen. No message changes. |

A disk that hangs while nothing is written looks sound. The successor then gets no answer from it, and relies on the former holder.

## Copying before taking the seat

A successor could copy the table while the former holder still votes, and take the seat only when a few entries are left. We left it out at first, for the reasons below, and [built it later](copying-first.md).

- It would shorten the time for which a planned replacement leaves two sound servers, from a whole copy to under a second. Today a death in
  that time stops the cell for about 5 s, and then for a whole new copy.
- It would not let the former holder's path go. The copy lacks the last entries, so the successor still counts as an empty disk, and still needs
  two answers. The sixth case above lies in exactly that second.
- It does nothing for the usual replacement, of a server that is dead.
- It needs a fourth replica that is sent entries and has no seat, a pending replacement in the coordinator's log, and a way to cancel that.

## The check

With `--death`, the simulation kills one server for good: at any instant, or aimed at a copy, a seat's move or a drain. In half of the
seeds few or no other faults happen. Once they end, each group must serve within 30 s, or be in a wait that [the promises](../docs/promises.md#one-server-is-dead-and-another-restarts) name.
That is judged from the restarts and the answers that the simulation saw, not from what a replica says that it needs.

    cargo run --profile checked -p huddle-fault-sim -- --death --seeds 2000 --probes
    cargo run --profile checked -p huddle-fault-sim -- --death --seeds 500 --plant ForgetAnswers

With the forgotten answers put back, about 10 of 500 seeds fail. We expected the two waits that 0.3 named to be all. The check found three more, all of
which 0.3 had too, and the promises now name them: a cell that has never started; a dead server that took entries with it after it had answered; and
two disks that haven't caught up, beside a death.

It also found two bugs, each in 1 of about 25,000 seeds. We had left new cells out of the rule, since they hold nothing, but one may begin to serve
before its successor has an answer. A former holder that was given another seat of the same group heard so from a peer before the map came. It greeted its
peers, and was then opened afresh, so it no longer counted as the seat's first incarnation and needed the dead server's answer. Such a replica is now closed in silence.
