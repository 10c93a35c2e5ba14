# 324. A script fails for a dead cell's key that it never uses

**Fixed.** A model testing the clients found it.

**How it showed.** `GET a or GET b`, on undeclared keys, always failed while `b`'s cell was down, though `a` existed.

**Cause.** A run takes a key that it lacks for absent, and goes on to find more keys. All of those then had to be read.

**Fix.** Only the first is sure to be needed. The others get a third of the time that is left, and the script runs again without those that didn't come (`read_guesses` in `crates/script/src/driving.rs`).
After a conflict the keys are locked and not only read, which was [bug 371](371-lock-needs-a-guessed-key.md).

**Test.** `a_script_does_not_fail_for_a_key_that_it_only_guessed_at`, in `huddle/tests/cluster/scripts.rs`.

**Cost.** A read of undeclared keys that takes over a second is partly made again.
