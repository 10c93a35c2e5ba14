# 623. A login that meets its user's deletion keeps its rights

**Fixed.** A model testing the clients found it in `09068f24`.

**How it showed.** Beside many logins, about one deletion in fifty left a connection that still read and wrote as the deleted user.

**Cause.** `AUTH` read the users, and then their version. A change in between left the old login marked with the new version, so it was never renewed.

**Fix.** It reads the version first, as the two other readers do. `HELLO`, and `AUTH` in a transaction, take the same path. It costs nothing.

**Test.** `a_login_that_meets_its_users_deletion_keeps_no_right`, in `crates/redis/src/users/tests.rs`, makes the change in just that gap.
