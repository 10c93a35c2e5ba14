# 254. Eight good logins make a right password fail

**Fixed.** A model testing eviction, users and publishing found it.

**How it showed.** After eight logins as a `nopass` user, the right password of another got `WRONGPASS`.

**Cause.** Any login without a matching password was counted as a wrong one, even if the user needs none.

**Fix.** A named user's successful login isn't counted. That of `default` still is, since it may have been a guess at the operator's password.

**Tests.** `caches/right_password_refused`, which fails on 0.6, and `logins_that_need_no_password_are_not_counted_as_wrong`. The Rust test was seen to fail with the fix taken out.

**Cost.** None.
