# 660. A spare that restarts while it copies a cell never replaces the slow server

**Open.** A model testing the operator's tools found it.

**How it shows.** A follower's syncs hang or take 3 s, and a spare begins to copy the cell. The spare is killed and started once. After 90 s the seat hasn't moved, a second spare is unused, and the status says that the first is copying.
In one run `admin replace` and `admin roll` each waited until they were ended after 13 s, and `replace --now` cured it.

**Cause, as read in the code.** `node/src/replicas/copying.rs` begins a copy only without any cell's disk, so the half copy must go first. `unneeded_disks` in `coordinator/src/liveness.rs` allows that only once all three holders are ready, which the slow one never is.
`review_succession` picks another spare only if this one is silent. That succession also blocks every other slow server's replacement, and a roll restarts copying spares in its first wave.

**The fix left to try.** No fix has been tried, for lack of time. Mark a copy's folder as one that never had a seat, so that its spare may delete it after a restart. Or choose another spare once this one reports no copy.

**Test.** `finds/daily/restarted_spare_never_replaces_a_slow_server.py` is expected to fail. It takes about three minutes, so it runs only before a release.
