# 285. An import by a user with key patterns shifts expiries

**Fixed.** A model trying earlier testers' leads found it.

**How it showed.** 19,000 of 20,000 expiries were off by up to 14 ms, and a second run failed.

**Cause.** The probe for `PEXPIRETIME` used the empty key, and took the refusal of that key for an old Redis.

**Fix.** Only an unknown or forbidden command counts as missing.

**Test.** `test_a_user_with_a_key_pattern_gets_exact_expiries`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** None.
