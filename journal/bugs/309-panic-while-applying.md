# 309. A panic in a command would stop its cell at every start

**Open.** A model reviewing the design found it. No command is known to panic.

**Cause.** Commands run after their entry is committed, on all three servers. A release build aborts on a panic, and a restart replays the entry.

**What to try.** Catch a panic around the command's own code, and record that it failed and changed nothing. A damaged page must stay fatal, since it panics on one server only. No fix has been tried.

**Test.** `a_command_that_panics_does_not_stop_its_cell` plants such a panic, and is expected to fail.
