# 75. 240 gateways that once ran short of CPU never answer again

**Open.**

**How it showed.** With 300 servers on eight cores, cut to three for 25 s before the sets had gathered, no query was answered for a minute afterwards.

**Cause.** Known only in part. In one run on a busy machine, which left the cluster about three cores throughout, these fed on each other:

- The cells that we looked at held an election every 6 s or so, for good. Their passes then ran out, so they served nothing.
- The processes opened 12,000 connections a second, where the idle cluster opened about 130. Each router searches for all 100 leaders, each search at its own pace, and closes connections that are silent.
- By reading: no router sheds. A query that times out never cuts the limit, one that can send nothing stops counting, and two are always admitted.

**Fix.** None yet.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `starved_gateways_never_recover`.

**Cost.** None so far.

**What failed.** We let a router's searches share a rate of ten steps a second, and refused queries of 16 cells or more during a pause that doubled with each starved one.
It was never judged, and so wasn't kept: on a machine that was full of other work, the cluster wasn't ready after seven minutes, and one cell had reached term 77 without any query.
So servers alone may fail to keep leaders when they are short enough of CPU. Try it on eight idle cores.
