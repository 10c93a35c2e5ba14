# A replaced server that hasn't heard so

## The problem

B's seat goes to D, while A and C stay. B is cut off, and goes on answering hellos as a member of the old group. If A then comes back with a disk from before the change, or an
empty one and B's map, it may rejoin through B. The two are a quorum, and lack all that was saved since. 0.3 called that two bad disks, though B's is sound.

A random test of the replica found it, but there seats change at any time. The coordinator gives a seat away only while the other two have caught up, so we first guessed that
it could never get there. It can, because it judges by heartbeats, and its decision may take any time to arrive. A needs B's answer, and either C's or an exclusion of C:

| path | can a real cluster take it? |
|---|---|
| C is excluded, and then B is replaced: by an order, for its silence, or in a drain | no: C isn't ready, so the seat stays. A cell that the map still calls new is exempt from that rule |
| an exclusion of C had ended before the change | no: B had saved the readmission, so A's old record is overruled |
| the seat is given away, the cell doesn't hear so, C dies, and A and B exclude it | **yes**, also if C returns and is readmitted by A and D |
| C has answered D before A forgets | no: C tells A |
| A answers D, forgets, and rejoins through B and C; only then does C answer D | **yes**: A and B serve, and so do C and D |
| two seats of a new cell are given away, and neither former holder hears | **yes**, by argument: they are the old group's majority |

## What we do

Rejoining is as it was. But when A learns of the change, it saves that D's seat is *contested*, and tells D nothing until B has saved the change, or C has and isn't excluded.
C does the same. D can neither join nor consent to a readmission without them, so it saves no write while B is a danger. `crates/replica/src/replica/succession.rs` has the rule.

Usually it costs one round trip, or one repeat of D's hello (0.1 s). If B is dead, C's answer is enough, and if C is dead, B's is. Only with both away does the group wait, or with B
away and C excluded. That is the wait that [an exclusion already had](exclusion.md#what-cant-be-made-safe): both survivors must consent to what follows it, and D can't do that for B.

| option, by argument only | why not |
|---|---|
| A restarted replica waits for the coordinator's word on its seats | No cell could restart while the coordinator is down. |
| The coordinator checks more, or fresher heartbeats | Its entry may be committed and delivered any time after the check. |
| Two steps: the map first tells A and C to begin no exclusion | A death between the steps, with the coordinator down, would never be excluded. |
| D waits for the coordinator to release it | After losing its disk, D can't tell that it was released. |
| D judges for itself | It can't tell an exclusion that B made from one that it made itself before it was wiped. |
| **A and C withhold their answers** | Chosen. No message changes, and the coordinator isn't needed. |

## What is left

- In 0.4, a change of seats before an upgrade from 0.3 had ended. [Since 0.5](rejoining.md#during-an-upgrade) the rule holds then too.
- A former holder whose own disk is old, beside another bad disk. That is two bad disks.

## How it is checked

    cargo test -p huddle-node --test cluster former_holders::
    cargo test -p huddle-replica --test group exclusion::
    HUDDLE_SEEDS=0..20000 cargo test -p huddle-replica --test group random::

The first command's four scripts failed before the change. The random tests still replace any seat at any time. At their end they now start a former
holder that had crashed, if a group with an exclusion is waiting for it.
