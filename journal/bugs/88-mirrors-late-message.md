# 88. A mirror's late message for a server's former cell relabels what its present cell says

**Fixed.** Found by reading the code.

**How it showed.** By reading, in the search that followed [bug 8](08-late-grant-after-a-reboot.md). The test then showed a lease of one cell sent under another's name.

**Cause.** A server labelled its cell's notices with the cell that the mirror had named last, even in a message that it ignored. If the two cells' stamps
were equal, the mirror could extend the wrong lease or confirm the wrong revocation, and answer with an old value.

**Fix.** A message for another cell is dropped before anything is noted (`node/src/node/mirroring.rs`).

**Test.** `mirrors::a_late_message_for_a_servers_former_cell_does_not_relabel_what_its_present_cell_says`, in `crates/node/tests/cluster`.

**Cost.** None.

**Review.** A review read the path again, also for a server that returns to a former cell. It found nothing.
