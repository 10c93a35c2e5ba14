# 664. An idle gateway stops all writes of a sound cell for 4 to 7 s

**Open.** A model testing copies, fences and bans found it. It is new in 0.8.

**How it shows.** A cell's leader goes silent together with two servers of another cell, one of which has a bundle. Beside three idle gateways, the first cell took no write for 4.6 to 6.5 s in 8 of 8 trials, even to keys without copies.
With only a busy gateway that took about 1 s.

**Cause, as read in the code.** The new leader counts the silent holder as holding everything, and needs a ban. `follow_bans` in `cell/src/routers.rs` reaches only routers that are connected to it.
An idle router stays with the silent leader until its turn to call that cell comes, `CALL_PATIENCE` passes and a search ends. With more cells, that should take longer.

**The fix left to try.** No fix has been tried, for lack of time. Have other cells' leaders tell their routers to call that cell now, or let a router confirm a ban through any cell.

**Test.** `finds/bundles/idle_gateway_stops_a_sound_cells_writes.py` is expected to fail. It judges seconds, so it runs only before a release.
