# 655. The library's `del` of an absent key aborts a transaction that watches it

**Open.** A model testing the Rust library and scripts found it. Nothing is lost.

**How it shows.** A gateway's client watches an absent key, and a program deletes that key with the library. The `EXEC` gives nil, though a command that changed nothing is promised not to count. `DEL` through a gateway doesn't do that.

**Cause, as read in the code.** `commit_of` in `commands/src/changes.rs` deletes by a `SET` with a past expiry, so the key comes and goes.

**The fix left to try.** No fix has been tried, for lack of time. Use `del` unless the condition needs a `SET`.

**Test.** `finds/library/deleting_an_absent_key_aborts_a_watch.py` is expected to fail. It builds a program on the library, so it runs only before a release. It was last run on the preview of 0.8, and the code of its cause hasn't changed since.
