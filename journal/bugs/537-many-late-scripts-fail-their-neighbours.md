# 537. Scripts fail beside dozens that can't meet their own expiries

**Open.** A model testing [bug 510's fix](510-late-script-fails-its-neighbours.md) found it. Nothing is lost.

**How it showed.** Clients on three gateways called that bug's late script, and six others a plain one on the same keys. Each row is one run of 7 s, of a development build on a crowded machine.

| late clients | plain calls | of which failed | the slowest, in seconds |
|---|---|---|---|
| 3 | 171 | 0 | 0.5 |
| 12 | 53 | 0 | 1.4 |
| 30 | 27 | 3 | 2.7 |
| 60 | 24 | 6 | 2.7 |

With 100 late clients on one gateway, all 12 plain calls failed.

**Cause, as read in the code.** A late call goes to the back of its queue, but runs alone, and misses twice in each turn. A plain call waits for one such turn of every late one.

**What might help.** Calls that have never been late could pass those that have. But each new late call still takes its first turn, so that alone would only raise the limit. This was only argued.

**Test.** `finds/record/late_script_fails_its_neighbours.py --many`.
