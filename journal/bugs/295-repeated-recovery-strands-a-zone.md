# 295. A repeated recovery leaves a zone out for good

**Fixed.** A model testing salvages found it.

**How it showed.** `salvages/repeated_recovery_strands_a_zone`. A commit reached one zone, and the tool was run again outside it. The zone never rejoined, and new gateways refused to serve. Seed 65001767 of the simulation had pointed to this, and we had wrongly blamed its judge.

**Cause.** A generation descended only from those that its survey met. The second run met only the first one's locks.

**Fix.** A lock's id is that of the generation which it would begin, so each surveyed lock adds an ancestor. The first map's version is above theirs. A server that is locked again remembers its earlier locks.

**Test.** `old_generations::a_zone_that_alone_took_an_interrupted_plan_follows_a_later_one`.

**Cost.** Format 9 adds a state to the file `recovery`.

**What failed.** We first gave each interrupted run a count of its own. But two runs may see different locks, and would then disagree on those counts. They now share one, and versions order them.
