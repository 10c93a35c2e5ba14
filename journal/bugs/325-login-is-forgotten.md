# 325. A starting gateway confirms a login, and then forgets it

**Fixed.** A model testing the clients found it.

**How it showed.** `default` had a password by `ACL SETUSER`, and the gateway started before the servers. `AUTH default secret` got `OK`, and later commands got `NOAUTH`.

**Cause.** Until the users were known, `default` was judged as if it had no password.

**Fix.** Such a login gets `LOADING`, as those of other users do, unless it shows one of the gateway's own passwords (`authenticate` in `crates/redis/src/session/login.rs`). It still counts as a guess at those.

**Test.** `a_client_that_came_early_still_needs_the_password`, in `crates/gateway/src/connection/starting.rs`.

**Cost.** Until a gateway has reached its cluster, a wrong password gets `LOADING` and not `WRONGPASS`.
