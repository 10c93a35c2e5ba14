# 625. The clients' password outlives `resetpass`

**Fixed.** A model following the manual as a user found it in `09068f24`.

**How it showed.** `ACL SETUSER default resetpass >new` got `OK`, and the leaked password in the gateway's file still read, wrote and opened the metrics.

**Cause.** That password was admitted whenever `default` was on.

**Fix.** The rules of `default` remember a `resetpass` or `reset`, as the word `resetpass`, until a `nopass`. The file's password then counts only if the rules list it too, also over HTTP and for a client that logged in while its gateway was starting.
They also remember each password that `<old` has removed. We first refused that rule if it named the gateway's own file, but a model testing the fix sent it to a gateway with another file.
Refusing `resetpass` would have been simpler, but the gateway that takes the change may have no file while others do, and a leak would take a restart of every gateway.

**Cost.** A program that reset those passwords and still relied on the file's must add it, as the changelog says. Rules that an earlier release stored don't show whether they were reset, and mean what they did.
Each password that `<old` removes from `default` takes 132 bytes of the rules' 64 KiB, until the next `resetpass`, which is the manual's way to change one.

**Test.** `resetting_the_default_users_passwords_ends_the_gateways_own`, in `crates/redis/src/users/tests.rs`, and `a_replaced_password_opens_neither_port`, in `huddle/tests/cluster/security.rs`.
