# 345. `export` calls an empty Redis full

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** A list whose peak in Redis is 36 MB didn't fit in 100 MB.

**Cause.** Every element was charged as a sorted set's. The fix of [bug 277](277-export-into-evicting-redis.md)
brought this in.

**Fix.** The estimate goes by the type.

**Test.** The case `tools/export_refuses_an_empty_redis`, in `checks/finds`.

**Cost.** None.
