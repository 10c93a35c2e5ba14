# 657. No cell of a large cluster serves after a power cut, if the coordinator's hosts stay down

**Open.** A model testing the operator's tools found it.

**How it shows.** After a power cut of 96 servers, cell 0 stays down, and with it the coordinator's three hosts. After 60 s none of the other 93 is ready, and every key is `UNAVAILABLE`. All serve once one host is started.
If the last cell stays down instead, the others serve within seconds. The promises say that they serve unless over a tenth of the cells lack two servers.

**Cause, as read in the code.** In `advance` of `node/src/joining/roll_call.rs`, only hosts call everybody. Any other server asks four further servers each 500 ms, and an answer counts for 8 s.
So it never has over 64 strangers' answers at once, and nobody gets a first pass in a cluster of more than about 28 cells.

**The fix left to try.** No fix has been tried, for lack of time. Let a few other servers call everybody once no host has answered for some seconds.

**Test.** `finds/daily/power_cut_without_the_hosts_stops_every_cell.py` is expected to fail. It starts 96 servers, so it runs only before a release.
