# 450. An export to another Huddle succeeds though that was flushed meanwhile

**Fixed.** A model testing the operator's tools found it.

**How it showed.** The target was flushed in the middle of an export, which exited with 0 with keys missing.

**Cause.** The tool sees a flush of Redis in its `INFO`. A gateway's counts only its own commands, so the tool watched nothing.

**Fix.** It remembers the longest-lived key of each of the first 4,096 pages of a database, and fails unless all exist at the end. It also fails if the target's generation has changed, provided that its user may ask for that.
A count of flushes in the cells would be exact, but 0.6 has none, and an export is the way back to it.

A model testing that fix saw `--only-missing` fail for a key that the target already had, and that expired there. We then remembered only the keys that it wrote, and the same model lost half of a repeated export to a flush (`tools/repeated_export_misses_a_flush`). A key that is kept now counts by the target's expiry.

**Tests.** `tools/export_misses_a_flush_of_huddle` and `tools/export_fails_for_a_key_that_it_left_alone` in `checks/finds`.

**Cost.** The export also fails if a client deletes one of those keys meanwhile. A flush went unseen if every key that it took was due to expire within a minute, until [bug 595's fix](595-emptied-redis-goes-unnoticed.md) replaced the sample.
