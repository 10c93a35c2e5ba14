# 254. Eight good logins make a right password fail

**Fixed.** A model testing eviction, users and publishing found it.

**How it showed.** After eight logins as a `nopass` user, the right password of another got `WRONGPASS`.

**Cause.** Any login without a matching password was counted as a wrong one, even if the user needs none.

**Fix.** A named user's successful login isn't counted. That of `default` still is, since it may have been a guess at the operator's password.
A model testing the clients then showed the same with eight logins as `default` on a gateway without passwords. Those aren't counted either, since there is nothing to guess.

**Tests.** `caches/right_password_refused`, which fails on 0.6, `logins_that_need_no_password_are_not_counted_as_wrong` and `nor_are_those_of_default_if_there_is_no_password_to_guess`. The Rust tests were seen to fail with the fix taken out.

**Cost.** None.
