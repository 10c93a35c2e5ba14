# 115. A superseded machine stands in for a seat's successor, and a write is lost

**Open.**

**How it showed.** Seed 2062381 of the simulation with `--wide`, at `58d6a1b`, in format 7. A stand-in has the id of a server that is cut off, and it and the leader save an entry that the third server lacks.
The leader is then cut off, the seat goes to a successor, and the first machine is heard again. The successor and the third server go on without that entry.

**Cause.** By the trace, and not yet confirmed: the successor takes [its floor](../rejoining.md#floors) from the first machine, as the former holder, though the third server knows of a later life of that seat.

**Fix.** None yet. To try: count a former holder's answer only if it is of the seat's latest life.

**Test.** That seed, in [the list of cases](../../checks/faults/bugs.txt). Any change to the servers' messages shifts it.

**Cost.** None so far.
