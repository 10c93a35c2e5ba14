# 230. Some refused `WATCH`es abort nothing

**Fixed.** A model following the testers' leads found it.

**How it showed.** After a `WATCH` without keys, or one before `AUTH`, the next transaction overwrote another client's write.

**Cause.** Only the check of a user's rules marked a refused `WATCH` or `SELECT` as failed. The checks before it didn't.

**Fix.** `Session::refuse` marks it, whatever kept the command from being admitted.

**Test.** `nor_does_one_that_was_not_admitted`, in `crates/redis/src/connection/tests.rs`.

**Cost.** A client that sends `SELECT` before `AUTH` must send it again, where it used to carry on in database 0.
