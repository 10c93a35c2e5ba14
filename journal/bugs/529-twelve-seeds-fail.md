# 529. Twelve of 40,000 new seeds fail

**Fixed.** These ran on `a30f3a00`, in the `checked` profile. None of the eleven with recoveries lost anything beyond its plan, or gave a wrong answer.

    huddle-fault-sim --workload transactions --hot-keys --bundles --freezes --first 6000000 --seeds 20000
    huddle-fault-sim --wide --recoveries --freezes --bundles --first 7200000 --seeds 20000

The first had one failure, and no wrong answer. The second had eleven.

| seed | what the simulation says | what we know |
|---|---|---|
| 7215218, 7218661 | A key's history isn't linearizable. | The judge was wrong: [bug 530](530-judge-dates-a-salvaged-write.md). |
| 7208560 | The same. | The judge was wrong: [bug 531](531-judge-forgets-where-a-key-was.md). |
| 7206009, 7215609, 7219049 | A new user was confirmed while it was on two or three disks, where two cells need four. | The judge was wrong: [bug 533](533-judge-counts-cells-that-hold-nothing.md). Tracing it found [bug 532](532-drained-cell-vouches-for-an-old-map.md). |
| 7205416 | A mend hasn't ended. | The operator had lowered the capacity to 202 bytes, and the new home held 192, so its pointers didn't fit. The guide says to raise the capacity then, as 0.7's did. The simulated operator now does, once, and only to the founding figure. The mend then ends. |
| 7200207, 7203416, 7203471, 7209524 | A turn that a server was spared would have sent a message or set a timer. | Three causes, which cost only time: [bug 534](534-spared-turns-had-work.md). |
| 6002132 | Permits are outstanding at rest. | A guest was offered for ever: [bug 535](535-placeholders-cannot-be-given-back.md). |

**Test.** Each fails alone on `09068f24`, with `--first SEED --seeds 1`. The bugs that are named above list their scripted tests.
