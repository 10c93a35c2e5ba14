# 620. A script's confirmed renewal of a lock is dropped, if its gateway's clock is wrong

**Fixed.** A model testing the clients found it in `09068f24`.

**How it showed.** A script's `PEXPIRE` answered 1, and the lock still expired at its old time, so two clients held it. The script had lately only read, and the gateway's clock plus the time to live equalled the stored expiry.

**Cause.** Such a script runs as a query, on its gateway's time, and counts unless it writes or uses the time. An expiry that equals the stored one is no write. The command noted that it *held* only for that millisecond, but not that it had *used* the time. Those were two marks for one fact.

**Fix.** Whatever holds only until some time has used the time (`Context::hold_only_for`). So the script begins again at the leaders. That covers `EXPIRE`, `GETEX` and clocks that are ahead.
Counting every relative expiry as a write would also do, but would change what an old log entry does.

**Cost.** One more run of the script, in that millisecond.

**Test.** `so_does_a_renewal_that_seems_to_change_nothing`, in `crates/script/src/attempt/tests.rs`.
