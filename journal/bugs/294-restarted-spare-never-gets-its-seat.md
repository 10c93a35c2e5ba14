# 294. After any recovery, a spare that restarts during its copy stays stuck

**Fixed.** A model testing salvages found it.

**How it showed.** `salvages/restarted_spare_never_gets_its_seat`, and before that seed 68019123 of the simulation. The status said for good that the spare was copying, and dead servers weren't replaced.

**Cause.** A rebuilt coordinator has a disk deleted only if it knows where that came from. The mark by which it knew a spare's partial copy was cleared when the spare got a seat in the coordinator.

**Fix.** Only a seat in a cell clears the mark. The copy that the map calls for is known in any case, which also frees a spare that is stuck already.

**Test.** `understudies::after_a_recovery_a_spare_that_has_become_a_host_may_restart_during_its_copy`.

**Cost.** None.
