# 531. The simulation's judge forgets that a transaction had a key in the lost cell

**Fixed, in the judge.** Seed 7208560 of [bug 529](529-twelve-seeds-fail.md) showed it. Nothing was lost beyond the plan.

**How it showed.** A transaction prepared a share in cell 0, which then went down. Cell 2 decided it, and the client was told. The router died, and cell 2 was lost before cell 0 came back, so nobody had the verdict and the share was dropped.

**Cause.** The plan says that "a transaction that had a key in a salvaged or lost cell may have taken effect only in part", as 0.7's does. The judge allowed that only if the key was still there at the recovery. Here it had moved to a whole cell meanwhile.

**Fix.** A key counts if a lost cell has held it since the transaction began. As before, a share may be missing only where no later commit on its key was confirmed.

**What lost.** A moving item could carry the verdicts of the commits that wrote it. That would save only the transactions whose key happened to move, and change no promise.

**Test.** Only that seed, which passes on `09068f24` with this change.
The four seeds of 800 that caught the planted `TrustOneCell` there still do, with the judges of bugs 530, 531 and 533.
