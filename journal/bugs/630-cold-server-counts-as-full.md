# 630. A server whose reads need its disk counts as full

**Fixed.** A model testing the operator's tools found it. No release has it.

**How it showed.** In a nearly idle cell whose files had left the kernel's cache, a follower with slow syncs was never replaced, and a leader that had restarted never got its lead back.

**Cause.** A server's load also carries a bit that says that its table is cold. Its health compared the whole number with the load at which it is full.

**Fix.** It leaves that bit out, as the only other reader does. That costs nothing.

**Test.** `an_idle_server_whose_reads_need_its_disk_is_sound`, in the node's `stalls.rs`. `finds/daily/cold_cell_keeps_its_slow_server.py` shows it on real processes, before a release.
