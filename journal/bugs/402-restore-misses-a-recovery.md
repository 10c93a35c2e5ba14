# 402. A restore or an import goes on across a recovery, and succeeds with keys missing

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A cell was lost in the middle of a restore, and the operator recovered. The restore said that it had written all 40,000 items, and exited with 0. 5,674 were missing.

**Cause.** Only `backup` compared the cluster's generation before and after its work.

**Fix.** `HUDDLE.CLUSTER` names the generation. At their end, `restore` and `import` ask each of their gateways, and fail if it has changed. `HUDDLE.STATUS` would have needed another right.

**Tests.** `tools/restore_misses_a_recovery` in `checks/finds`, in two forms. Both fail without the fix.

**Cost.** One more connection to each gateway. A gateway that is paused delays the end by 30 s.
