# 163. In one wide seed, a new cell begins twice

**Open.** Found by the simulation: seed 7101054 with `--wide`, at `08aba5d`.

**How it showed.** The judge reports that two replicas differ at the second entry of their log. The cell held no item, and no client got a wrong answer before the run stopped.

**Cause.** Traced only this far. Two of a new cell's servers start it, out of the coordinator's reach. To the coordinator it is still `new`, so all three seats are replaced without the usual checks, and the successors start it again.
That is the rule behind [bug 159](159-rebuild-takes-a-started-cell-for-new.md). We haven't shown whether the first start could have held a key, or whether the judge is wrong to compare the two.

**Test.** That seed, in `checks/faults/bugs.txt`. No fix has been tried.
