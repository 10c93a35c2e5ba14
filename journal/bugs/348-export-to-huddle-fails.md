# 348. `export` to another Huddle fails

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** It said that `INFO` lacks `evicted_keys`.

**Cause.** It wanted that count even of a target that doesn't evict. The fix of [bug
277](277-export-into-evicting-redis.md) brought this in.

**Fix.** Only a target that evicts must give it.

**Test.** The case `tools/export_to_huddle_fails`, in `checks/finds`.

**Cost.** None.
