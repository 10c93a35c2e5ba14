# How can a request ignore recoveries?

**The problem.** [The guard](the-guard.md) made every operation wait for four cells, since any one might have been given up while it ran. A `SET` sent 3.9 pings for that, and 2.6 more for its rule of half of the cells, and waited for
eight servers. Reads had hidden the cost in their pings to panels. Without panels, a gathered read would have asked three more cells. And the limit of four left [bug 98](bugs/98-frozen-written-off-cell-serves.md).

A second need came with fences in the peers' memory. If a holder and its peer are both silent, an owner can write only once no *router* will use their copies. So it must know all routers.

## The rules

They rely on no clock. Timers only decide when a step begins.

1. A router **enrols** in the log of each cell whose leader it finds. An enrolment has an *epoch*, and the number of cells in the router's map. One entry takes all that wait.
2. It **stands** once half of the cells have enrolled it for all the cells of its map. It may then believe any one cell. Until then it uses the guard, which now asks half of the cells, with no limit of four.
3. Every reply has its cell's **floor**: the highest in its server's log, applied or not. A router doesn't stand below a floor that it has seen.
4. Routers call half of the cells every 3 s, and leaders report the callers. If a roster's quietest router has called no cell for 4 s, the coordinator begins an epoch. The others enrol again, and then each cell logs that epoch as its floor.
5. A cell **forgets** an enrolment once every cell that it names has a higher floor, or has been drained. A drained cell's replies say so, and its copies aren't used.
6. A router that stops cleanly **withdraws,** for good, and is forgotten at once.
7. A server that a recovery locks tells routers to withdraw. If some cell could go on by itself, **no charter is written until every router on a whole cell's roster has,** or the operator has given `--others-are-off`. The plan lists those that no server has heard for 4 s.
8. The plan also asks if the cells that aren't whole could be half of *any* map of the generation (`Map::could_fool_a_router`). A salvaged cell now counts among those, since its disk may lack an enrolment.
9. A **ban** is a log entry. It is confirmed once every router on the roster has it, and each later enrolment brings it. A cell keeps one for each server. `huddle admin confirm-off` has all cells forget the routers that have held one up for 5 s, [once their leases have run out](bugs/552-confirm-off-leaves-old-values.md).

*Why it is safe.* Take a router that believes a given-up cell. If it used the guard, half of the cells answered, so a whole one did, before its lock. If it stood, a whole cell had enrolled it. Either that cell still had it, and then it has withdrawn. Or it was forgotten, and then
the given-up cell's replies show a higher floor.

The guard's second rule stays, in case the operator's word is false: a router stops once half of the cells haven't answered for 8 s. Its calls count as those answers, so it costs no ping. And the client's counts of keys, and its flushes, still pass the guard,
since their answers come by the peer port and show no floor.

## The options

| option | result |
|---|---|
| Dismiss each router by name, and have cells refuse it | The first design. Every request would carry an id, and cells would keep dismissals for ever, or a late enrolment could undo one. A new cell would need them all. |
| **Epochs and floors** | Chosen. A reply grows by two bytes, the coordinator stores nothing, and no list outlives its routers. In return, one death makes every router enrol again: 53,000 requests with 400 routers and 133 cells, in a few entries for each cell. |
| An epoch every few seconds, whoever has died | It needs no reports of callers, but costs those requests all the time. |
| The roster in the map | Each start of a router would send the map to 800 processes, and none could enrol without the coordinator. |
| A new cell inherits the rosters of half of the cells | It was meant to cure a counterexample: a router enrols in two of four cells, a fifth is added, and those two are given up. But that needs a plan which counts by the newest map, and ours never did. The model confirms that rule 8 is enough. Inheriting would only make plans ask less often. |
| The new generation waits for the routers | The first design. Whole cells would hold writes, the mend would need a new step and the map a stored flag, and a router that died in between would need an order to the half-recovered cluster. |
| **The locks wait for them** | Chosen. The new generation starts with empty rosters, and knows nothing of this. The survey must read the unapplied end of each log. |
| No guard: a router waits until it is enrolled | It deletes about 150 more lines. But a gateway that reaches only data ports would stop for good at the next floor, and so would a starved one for as long as it searches for leaders. |
| Call four cells in 8 s, not half | 1 call a second for each router, and not 23 with 133 cells. But a gateway that is cut off with four cells would serve for ever after a false word. Today it stops before their keys are absent. |

## The model

[`rosters.rs`](runs/routers-enrol/rosters.rs) has one router, two epochs, a ban, an added cell, a drain, and every recovery that asks for nothing. It has no clocks, and assumes Raft. It was written before the code, and replaces the first design's model.
[No state is wrong,](runs/routers-enrol/rosters.txt) among 4.3 million in four clusters of three to five cells, and leaving out any one of 16 conditions gives a wrong answer within 12 steps. That takes a minute.

It doesn't have unapplied entries, several recoveries, siblings, or a cluster that both grows and drains from four cells.

## What it costs

- **A recovery asks for the operator's word more often:** whenever a gateway has died or frozen since a cell or the coordinator went down, or in the 10 s before. So it always does after a power cut that took gateways and a whole cell.
  The same goes for a program that uses the library, and is killed. If that word is false, one frozen cell can fool a router that was frozen with it. In 0.7 that took four cells, or half.
- It asks less often in a large cluster: at half of the cells, and not at four.
- A router that falls silent between the plan and the locks leaves the cluster paused, until the command is run again with the option.
- A router that has met one locked server stays withdrawn until a recovery ends, even if that server is emptied instead. It then needs a restart to be fast again.
- A router that isn't enrolled pings half of the cells for each batch of operations. So it is for some milliseconds after its start, and after a cell is added.
- An idle router sends a sixth as many calls a second as there are cells, and gets as many answers.

## What was measured

- In virtual time, 40 `SET`s on 8 cells cause no ping, and no check outside their own cell, with 1, 30 or 400 routers on the rosters. The other routers there only enrol and call. Each `SET` had one check in its own cell, for its stamp.
- 399 enrolments that come at once take at most two entries in a cell.
- In [the large run](large-run.md), with 399 servers and 400 gateways, no query of 16,000 failed or was wrong. It was 8 s at 2,000 queries a second, with panels still in place. Routers got 22,400 notices a second in all, of which about 9,000 are answers to calls, by arithmetic.
- Speed wasn't measured.

## Wrong guesses

- That the floor could say "drained" by being the highest number. A seal may fail when it is applied, and would have hidden the true floor meanwhile.
- That all routers have a ban once the least that any has confirmed is beyond it. A new leader may not yet have applied an enrolment that lies before that ban.
- That a cell may enrol routers as soon as it has a leader. Until it is founded, three empty disks could start it again.
- That bans could outlast a generation. A salvaged cell uses its numbers again.
- That floors may rise at once if nobody calls. After a short loss of reports, that would have sent every router back to the guard.

## Tests

`enrolments.rs` and `frozen_clocks.rs` in `crates/node/tests/cluster`, and `guard.rs` among the router's. Four plots of the simulation's `--wide --recoveries` freeze a router beside a cell that is given up.

Each condition has a planted bug. With `--freezes`, the simulation catches `StandBelowFloor`, `RecoverPastRouters` and `TrustOneCell` in about one seed of 160. It caught `StandAfterWithdrawing` once in about 600 seeds, and
`ForgetByOwnFloor` in none of 600. Scripted tests catch those two and the rest. We guess that few seeds draw all that they need, and didn't find out.

Later, none of 2,000 seeds caught `StandBelowFloor`. Of 700, only four played its plot on a cell that was frozen after it had logged a new floor. `--wakings` always draws that plot, three cells or more, and the last of them. It catches the bug in one seed of the first 100.
`CountUnloggedCommit` has gone with its rule: the guard no longer counts any answer to a commit.

## What another model tried

It read the change, and found no way to make a router believe a given-up cell unless the plan asks for the operator's word. It did find that [short programs hid a dead gateway](bugs/520-short-programs-hide-a-dead-gateway.md).

On real processes, it gave up one cell of three that was cut off together with a gateway, and then sent that gateway 16 kinds of request, among them scans, `DBSIZE`, `FLUSHALL`, a script and a change of users.

| the gateway and the cell | the plan asked | answered |
|---|---|---|
| ran on | yes | none |
| were paused, the gateway 11 s earlier | no | none |
| the same, with a second recovery during the mend | no | none |
| the same, in 0.7's folders and with an added fourth cell | no | none |
| the same, frozen with their clocks | no | none, nor a backup |
| were frozen with their clocks at one instant | yes, and the word was false | old values and an `OK` |

In all but the last two rows the rule of 8 s is enough, so those check only the plan.

By reading only, one case is left. A plan waits for no router if two holders of every cell answer with disks. If those are copies on second machines while the first ones still run, a router that is frozen with the first ones
believes them for up to 8 s. That breaks the first assumption of the promises, but 0.7's guard would have stopped it.
