# 417. The status calls a cluster sound while a mend keeps keys from being read

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A cell was lost, and the others were too full to take its directory. Reads of its keys failed, but `huddle status` exited with 0, and no alert fired.

**Cause.** The verdict went only by the live cells' servers.

**Fix.** Until the mend after a lost cell has ended, the verdict is `down`, and `cluster_cells_down` is at least one. The status says that a mend needs room.

**Tests.** `salvages/stuck_recovery_is_called_sound`.

**Cost.** The status exits with 4 during every such mend, which takes 10 s or more.
