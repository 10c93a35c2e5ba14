# 309. A panic in a command would stop its cell at every start

**Fixed.** A model reviewing the design found it. No command is known to panic.

**Cause.** Commands run after their entry is committed, on all three servers. A release build aborted on any panic, and a restart replays the entry. A read that panicked would likewise have ended each server that its router tried.

**Fix.** A panic in a command's own code is caught (`crates/base/src/panics.rs`), in a cell's writes and reads and beside the gateway. The commit is refused like one that passes a limit, so it changes nothing in any cell, and every replica records the same outcome. The panic is still printed. Any other panic aborts the process from the panic hook, before anything unwinds. That includes one in reading a page for a command, since a page may be damaged on one server alone. A debug build now aborts in the same way.

**What lost.** The first version caught panics in tests too, which would have blinded the fuzzers and the simulation. Now only the program does. Checking for overflow in release builds would refuse an old log entry that had wrapped and succeeded. Catching a panic while an item is stored can't work, because that can't be dropped half-way. So a bug there, as anywhere else in applying an entry, still stops the cell.

**Tests.** `a_command_that_panics_does_not_stop_its_cell` plants a panic in virtual time, and `a_command_that_panics_changes_nothing_and_its_cell_starts_again` on real processes. Both restart every server. `a_panic_in_reading_a_page_is_not_contained` and `any_other_panic_aborts_the_whole_process` keep the others fatal.

**Cost.** Release builds carry the code for unwinding. A command that has panicked needs a new number when it is mended, or an old entry would succeed on a server that replays it.
