# 403. A repeated restore fails for keys that have only expired

**Fixed.** A model testing the operator's tools found it.

**How it showed.** With no writer and no fault, a second restore or import said that 129 keys "exist with other values", and advised `--replace`.

**Cause.** It first finds that a key exists, and then reads its digest. A key that expired in between differed from the backup's.

**Fix.** An absent key doesn't differ if its item's expiry has come, within the second that clocks may differ by.

**Tests.** `tools/repeated_restore_fails_for_expired_keys` in `checks/finds`, in two forms. Both fail without the fix.

**Cost.** None.
