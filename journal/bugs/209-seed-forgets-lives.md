# 209. A disk from an unfinished founding stops a seat's successor for good

**Fixed.** It lost nothing. The simulation found it at `12574592`, in seed 61005365 of `--workload expiries --bundles --reading-threads --siblings --freezes`.

**How it showed.** The coordinator's first start was cut short by crashes, and `init` seeded it again. Later, just as one of its seats moved, another host came back with a copy of its folder from between the two.
The group then waited for a sound disk for ever, though the third host and the seat's former holder both had one.

**Cause.** That folder had saved a peer's claim of a life before it was seeded itself. The seed made it forget the claim, so the peer claimed a first life again, and by chance a lower one.
Beside the restored folder, the former holder therefore looked like a machine that a stand-in had superseded, and the successor wouldn't use its disk.

**Options.** Our first guess was that the successor took its own claim for a stand-in's. It doesn't. Comparing lives without their random bits would hide a real stand-in that had claimed at the same moment.
So a seed now keeps the lives that its disk knows: on a disk that isn't lost, they only rise. The test is `a_disk_from_before_its_seed_does_not_stop_a_successor`, which hangs without the fix.
