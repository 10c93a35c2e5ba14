# 371. After a conflict, a script fails for a dead cell's key that it never uses

**Fixed.** A model testing the clients found it. It is what was left of bug 324.

**How it showed.** Four clients counted on one key, and then read `a or b`. While `b`'s cell was down, 34 of 60 calls failed.

**Cause.** A script that has met a conflict locks its keys, and that lock needed every key that a run had only guessed at.

**Fix.** Such a lock waits for no cell that is down, and for a third of the time that is left. If it fails, only the first key is locked, which is sure to be needed (`crates/script/src/driving.rs`).

**Test.** `a_script_does_not_fail_for_a_key_that_it_only_guessed_at`, and the case `connectors/busy_script_fails_for_a_key_it_never_uses`.
