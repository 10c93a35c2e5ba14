# 484. A tool misses a recovery if no gateway answers at its end

**Fixed.** A model testing the operator's tools saw it in the code, and another showed it. It is a gap in [bug 402's fix](402-restore-misses-a-recovery.md).

**How it showed.** A cell was lost and given up during `verify`, and the gateway was down when that ended. It exited with 0, though a third of the keys were missing. `restore` and `import` share the check.

**Cause.** The check passed over each gateway that it couldn't reach, even if that left none.

**Fix.** It waits for one, as long as `--retry-for` allows, and otherwise fails.

**Test.** The case `tools/verify_misses_a_recovery --no-gateway` in `checks/finds`.

**Cost.** `verify` fails if all its gateways go for good just before it ends.
