# 132. In five wide seeds, a server never becomes ready

**Open.**

**How it showed.** Seeds 4014805, 4039994, 4049481, 4070159 and 4073218 of the simulation with `--wide`, at `344f50e`. Seats change hands, beside a stand-in, a former holder that hears nothing, or an old or emptied folder.
A server is still not ready when the run ends.

**Cause.** Not traced. Each may be a hole in the rules for rejoining, or a wait that safety needs.

**Fix.** None yet.

**Test.** Those seeds, in [the list of cases](../../checks/faults/bugs.txt). Any change to the servers' messages shifts them.

**Cost.** None so far.
