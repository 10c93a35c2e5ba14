# 529. Twelve of 40,000 new seeds fail

**Open, and mostly untraced.** These ran on `a30f3a00`, in the `checked` profile. They are probably several bugs, and some may be faults of the simulation's judges. None was run on 0.7.

    huddle-fault-sim --workload transactions --hot-keys --bundles --freezes --first 6000000 --seeds 20000
    huddle-fault-sim --wide --recoveries --freezes --bundles --first 7200000 --seeds 20000

The first had one failure, and no wrong answer. The second had eleven.

| seed | what the simulation says | what we know |
|---|---|---|
| 7215218 | A key's history isn't linearizable. | One cell is salvaged twice. The key then has the value of a write that ended as unknown during the first salvage, in place of several confirmed ones. We didn't check whether the second plan's time allows that. **It may be a loss that the plan doesn't name.** |
| 7218661 | The same. | Not traced. It begins with the same plot, in which two servers are given up while they are cut off. |
| 7208560 | The same. | A confirmed transaction's share was prepared in a cell that stayed down, and its deciding cell was then lost. A plan warns that such a transaction may be left half applied, so the judge seems too strict here. |
| 7206009, 7215609, 7219049 | A new user was confirmed while it was on two or three disks, where two cells need four. | Not traced. A power cut might then undo it. |
| 7205416 | A mend hasn't ended. | Not traced. |
| 7200207, 7203416, 7203471, 7209524 | A turn that a server was spared would have sent a message or set a timer. | That came with [spared turns](../a-writes-wake-ups.md), and should cost only time. Two followed a greeting. |
| 6002132 | Permits are outstanding at rest. | Not traced. |

**Test.** Each fails alone with `--first SEED --seeds 1`, until a change alters what it draws. None has a scripted test yet.
