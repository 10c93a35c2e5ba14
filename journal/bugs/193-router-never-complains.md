# 193. A gateway that has lost its link to a leader never writes to that cell again

**Fixed.** Found on real processes in three zones.

**How it showed.** The link from one gateway to a leader was cut. If the gateway's first write came more than about 10 s later, or the leader had lately handed over and had to wait,
every write failed until the link returned. Both followers were in reach, and `/ready` passed.

**Cause.** Complaints travel on the cell's subscription. That tried a follower only while the leader counted as stalled, which lasts 1 s. After 20 misses its pause grew to 1 s too,
so the stall had always lapsed when it chose a server, and it dialled only the leader.

**Fix.** A subscription remembers the server that it missed, and passes it over at its next attempt, however long the pause. A complaint ends the pause or the dialling at once,
and keeps the connection with a follower until the complaints stop.

**A second cause.** With that, a gateway still got no handover from a leader that had to wait. Its client's write had ended as unknown, so only the cancellation was still repeated, every 300 ms.
A silence ends after 250 ms without a miss, so the router never complained again. A call now notes a miss during its pauses too. Our first test had missed this, because it kept beginning new writes.

**Options that lost.** A longer stall would tie two constants together again, and keep reads from a server that has returned. A second connection for each cell costs every router,
for a rare fault. Followers could forward writes, as in etcd, but a write would then count for two servers in a packet capture.

**Tests.** The two `broken_links::a_router_…` tests of `node`.
