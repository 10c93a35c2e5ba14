# 69. Names of retired servers and a silent name server stop a cell's writes

**Open.**

**How it showed.** Writes stopped for 10 to 26 s, with no server at fault.

**Cause.** The coordinator dials each silent server every second, and names are resolved on the threads that also fetch from the table.

**Fix.** None yet. An idea: resolve on threads of their own, once at a time for each name.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `names_of_retired_servers_stop_writes`. It passed in one run after bug 58's fix, perhaps because the leader now hands over. The cause is still there.

**Cost.** None so far.
