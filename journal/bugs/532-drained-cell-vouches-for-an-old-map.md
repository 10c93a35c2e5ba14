# 532. A plan doesn't warn of old users if its only whole cell was drained

**Fixed.** We found it while we traced [bug 533](533-judge-counts-cells-that-hold-nothing.md). Release 0.7 has it too.

**How it showed.** A drained cell's servers never heard of its removal. A user was then deleted, which rightly waited only for the other cell. That one lost two disks, and its third was old.
The plan called the drained cell whole and listed the deleted user, but lacked its warning that the map may be old. The guide asked for a look at the users only "if no cell is whole".

**Cause.** A whole cell has every confirmed change of the map only until it is removed, and it may not know that it has been.

**Fix.** A cell that is being drained and has no items doesn't count for that warning. The plan always listed the users that it would put in force.

**What lost.** Changes could wait until a removed cell had heard of its removal. But its machines may be switched off by then, and no user could ever be changed again.

**Test.** `a_plan_warns_of_old_users_if_its_only_whole_cell_has_missed_its_removal`, in the node's `settings.rs`.
