# 445. `verify` goes on across a recovery, and calls lost keys equal

**Fixed.** A model testing the operator's tools saw it in the code.

**How it showed.** A cell was lost after its keys had been compared, and the operator recovered. `verify` said that all 300 keys were equal, and exited with 0. 113 were missing.

**Cause.** The fix of [bug 402](402-restore-misses-a-recovery.md) covered only the tools that write.

**Fix.** `verify` makes the same check at its end.

**Test.** `tools/verify_misses_a_recovery` in `checks/finds`.

**Cost.** One more connection to each gateway.
