# 599. A backup or a restore fails on a pipe that doesn't block

**Fixed.** A model testing the tools beside other programs found it.

**How it showed.** Both failed with "Resource temporarily unavailable" if the other end was a moment late. A wrapper in Node.js sets that flag on a pipe that it shares.

**Cause.** Both passed `WouldBlock` on.

**Fix.** They poll, and try again. Clearing the flag lost, since that would change it for the other process, which may also set it again.

**Test.** `streams_that_do_not_block_are_waited_for`, in `huddle/tests/cluster/backups/streams.rs`.

**Cost.** None.
