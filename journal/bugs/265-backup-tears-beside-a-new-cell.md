# 265. A backup that begins as a cell is added holds half of a transaction

**Fixed.** A model testing the backups found it.

**How it showed.** One cell cut half a second after another, while a third was added. An `MSET` on the late cell and
the new one was restored in part.

**Cause.** Each cell named the targets of its moves in its reply to `Cut`, and the backup began again if one was
unknown. But a cell that has cut still hands slots over. The new cell was then neither held nor read.

**Fix.** The targets come with the reply to `Resume`, so they cover the whole time in which the instant lies.
Cancelling such a handover would have changed what old log entries do.

**Test.** `a_cell_that_gets_slots_between_a_cut_and_its_confirmation_is_named`, in
`crates/node/tests/cluster/backups.rs`.

**Cost.** A message changed. A backup that meets a new cell's first slots begins again a second later.
