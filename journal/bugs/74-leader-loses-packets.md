# 74. A leader that loses large packets stops writes for up to 3.5 s

**Fixed in part.**

**How it showed.** `leader_that_gets_no_large_packets`: writes of 2 KB stopped for 2.5 s through every gateway, against a promise of 2 s.

**Cause.** Any request at all counts as a sign that routers reach it, so it waited 2 s before it handed over (`crates/cell/src/reachability.rs`). A shorter wait would change leaders on busy machines.

**Fix.** A router asks the kernel why a leader is silent. If TCP has timed out twice in a row on one packet, and the silence has lasted 0.8 s, it reports lost packets.
The leader then hands over at once, even if its entries are slow. A process that is only busy loses no packets, so load alone still needs the 2 s.

What is left: with 35% of a leader's packets lost both ways, writes still stopped for over 2 s in 2 of 12 trials on a busy machine (3.1 and 3.4 s). Those weren't traced.
One gap is known: if only a reply is lost, the router's kernel shows nothing, and the wait is as before. The leader could ask its own kernel about its data connections. That isn't built.

**Test.** `a_leader_that_loses_one_routers_packets_hands_over_in_time_though_others_reach_it`, in `crates/node/tests/cluster/stalls.rs`. The one after it shows that gap, and is expected to fail.

**Cost.** Version 7 has two more messages. A gateway whose own link fails for 0.8 s can change a leader, where it took 2 s; a server still hands over for that at most every 30 s.
Only a router on Linux can tell, and only once an upgrade is complete. Otherwise the wait is as before.

**Review.** A review read the fix, and reran the case. A report needs two timeouts of TCP and a silence of 0.8 s, so a full window or a slow entry makes none. One gateway on a lossy or
overfilled link can change a healthy cell's leader, as it could before: each server hands over once in 30 s, or once in 3 s if no other router reaches it.
