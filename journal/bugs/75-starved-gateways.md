# 75. 240 gateways that once ran short of CPU never answer again

**Open.**

**How it showed.** With 300 servers on eight cores, cut to three for 25 s before the sets had gathered, no query was answered for a minute afterwards.

**Cause.** Known only in part. Nothing gathers while no query ends, and a router never admits fewer than two queries.

**Fix.** None yet. An idea: let a router whose queries all time out back off below one at a time.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `starved_gateways_never_recover`.

**Cost.** None so far.
