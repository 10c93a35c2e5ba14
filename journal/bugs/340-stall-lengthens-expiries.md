# 340. From Redis 6, a stall of Huddle is added to keys' lives

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** After a pause of 4 s, about 1,000 keys lived 3.4 s too long.

**Cause.** Times to live were added to the latest time that the cluster's answer allowed, however long that had
taken. The fix of [bug 273](273-export-trusts-its-own-clock.md) brought this in.

**Fix.** A slow reading is repeated, and the quickest of three counts.

**Test.** The case `tools/stall_lengthens_expiries`, in `checks/finds`.

**Cost.** None.
