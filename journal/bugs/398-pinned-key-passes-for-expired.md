# 398. A key that a handover left behind passes for expired, and reads fail if clocks differ

**Fixed.** The simulation found it, in seed 188 with `--freezes --bundles`. Bug 260's fix caused it, and no release had it.

**How it showed.** With every server up, and cells' clocks minutes apart, queries failed for one cell's absent keys. No key had an expiry.

**Cause.** A handover leaves a placeholder for an absent key that a commit has locked. It was of the kind that an expiry leaves, so queries waited for the slowest cell's clock to pass its time.

**Fix.** It is now of the kind that a watch leaves. Entries of format 8 leave what they did.

**Test.** `a_locked_key_that_a_handover_leaves_behind_doesnt_pass_for_expired`, in `crates/node/tests/cluster/commits/expiry.rs`.

**Cost.** None.
