# 63. Small changes to large items keep a rebuild from ending

**Open.**

**How it showed.** With 200 `HINCRBY`s a second on hashes of 1 MB, an emptied server wasn't ready after 5.7 GB had been sent for a table of 200 MB.

**Cause.** A transfer sends each changed item whole, and the throttle counts the command's bytes.

**Fix.** None yet. An idea: once the stale bytes stop shrinking, keep the present view, and replay the log.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `rebuild_beside_small_changes_to_large_items`.

**Cost.** None so far.
