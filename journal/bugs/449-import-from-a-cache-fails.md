# 449. `import` and `verify` fail if their source is a Huddle that may evict

**Fixed.** A model testing the operator's tools found it. The fix of [bug 408](408-import-makes-a-full-redis-evict.md) caused it.

**How it showed.** With any policy for eviction, both said `INFO lacks evicted_keys`.

**Cause.** The tools took the other Huddle for a Redis that hides its evictions.

**Fix.** They know a Huddle by its `INFO`. Reading makes it evict nothing, so what it evicts counts as deleted. An export to one that may evict still fails, and now says what to do.

**Test.** `tools/import_from_a_cache_fails` in `checks/finds`.

**Cost.** None.
