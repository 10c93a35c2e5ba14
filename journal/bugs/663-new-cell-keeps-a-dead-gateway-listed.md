# 663. While an added cell hasn't started, a long dead gateway can stop a sound cell's writes

**Open.** A model testing other models' leads found it. It is new in 0.8.

**How it shows.** A spare dies just as a cell is added, so that cell stays `new`. A gateway dies, and 30 s later two servers of another cell do. A `SET` in a sound cell still fails after 21 s, where it otherwise waits 0.3 s.
That is the outage of [bug 666](666-silent-gateway-and-two-servers-stop-writes.md), though the failures were far apart, and the status said "sound" in between.

**Cause, as read in the code.** `Epochs::advance` in `coordinator/src/epochs.rs` takes the least floor of all live cells, and one that hasn't started counts as zero. So no router is forgotten.

**The fix left to try.** No fix has been tried, for lack of time. Leave out cells that can't have started, and give them the current floor when they are founded. Until then, don't call the cluster sound.

**Test.** `finds/bundles/new_cell_keeps_a_dead_gateway_listed.py` is expected to fail. It takes over a minute, so it runs only before a release.
