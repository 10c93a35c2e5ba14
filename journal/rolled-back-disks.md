# When most of a cell's disks are rolled back

## The problem

Two servers are restored from backups that say that the third is excluded, and the third is away. They served old values (bug 9).
0.5 let such a pair go on after 9 s, because it promised that both survivors of a death may restart together. To narrow the harm, leaders told *milestones* to eight witnesses, which a pair asked meanwhile.
That left the wrong answer wherever no witness was up, as in every cluster of three, and for the last second before the backups.

## The decision

Two replicas that have both restarted never go on without the third. One condition in `safe_plan` (`crates/replica/src/replica/rejoining.rs`) does that: an excluded peer's answer may be missing only if the partner has *joined*.
A process that has joined has had its memory since it last proved its disk, so it can't have been restored.

| option | two restored disks | two sound disks that restart beside a dead third |
|---|---|---|
| go on at once (0.4) | old values, and lost writes | serve |
| wait 9 s, and ask witnesses (0.5) | old values unless a witness is up | serve after 9 s |
| **wait for the third** | wait | wait, until it returns or `huddle recover` gives it up |

The two columns send the same messages, so no rule serves in one and waits in the other. 0.5 chose to serve, since the only way out of the wait was an override that could itself lose writes.
A recovery now ends the wait with a printed plan, so the wait is the better side.

**The price.** A power cut that finds a cell with a dead server stops that cell until the operator acts. So does restarting the second survivor before the first has joined. A spare takes a dead server's seat after five minutes by default, which bounds the exposure.

**What went.** Milestones, their file and their message, the timer, and the allowance for peers that had moved to another address. The rules that *notice* a revived group stay: eras, departures and releases.

## What no system can do

In each case two histories give every server that is up the same disk and the same messages, and the first must serve. So `docs/promises.md` assumes that most of a cell's disks aren't rolled back at once.

1. **All three are old, or two beside an empty one.** A power cut that takes one disk leaves just that. Waiting would make every power cut an outage.
   The empty one may be a former member's that was emptied (bug 3), or that of a successor which has yet to catch up. A cell's empty disk first asks the coordinator, and the coordinator's asks any other server, so those must be old or down too.
2. **A machine is restored with its memory,** or wakes after a second one has had its id, beside a partner whose disk is old. That is what one restart beside a dead server looks like, which a rolling restart needs.
3. **Two backups are from the moment between a recovery's seed and its first join.** That is what a power cut in that moment leaves.

Everything short of that is noticed in time. `forks::two_old_disks_serve_no_old_value_while_the_third_is_away` and `revivals::` test it, and the simulation catches the old rule as the planted bug `RestartedPairGoesOn`.

## Noticing it afterwards

A group that went on so stops when it meets a disk that knows better, and that disk keeps its log: see [eras](rejoining.md#eras) and [releases](rejoining.md#releases). A recovery then shows both histories.
A group remembers 32 eras, which is about ten starts of all three. No bounded record tells an older fork from a mere backup, which must catch up. At first such a disk passed for a backup, so after 16 power cuts a fork went unseen.

But the two needn't be told apart. A disk that has missed a change of seats, and every era that its peer remembers, now stops as a fork does. Its server then sets it aside, and catches up on an empty one, with no operator.
A backup has thus caught up, and a fork has stopped and kept its writes. A backup of that age would have had to copy the table anyway.
The test is of the latest era that the disk has *heard of*, not the one in which it last wrote: sound disks can restart many times without an entry.
Our first rule also stopped a sound disk that had only been away, which a random test of the replica showed. So a disk is spared if it has the life that its peer knows of its seat: it can't have started anywhere else.
That leaves out a process that never restarted, and went on with an emptied server and an old one, out of reach for all that time.

A filter of forgotten eras would only move the limit. Comparing the time at which the disk last held a lease with that of the change of seats would let a wrong clock stop a sound disk. Neither was built.
