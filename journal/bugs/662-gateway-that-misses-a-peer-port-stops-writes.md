# 662. A running gateway that can't reach one leader's peer port stops that cell's writes

**Open.** A model testing other models' leads found it. It is new in 0.8.

**How it shows.** One gateway's packets to the peer port of cell 1's leader are lost. It goes on serving. Two servers of cell 2 die 15 s later, one with a bundle of cell 1's keys.
A `SET` of such a key, through a gateway that reaches everything, still fails after 42 s. It goes through once the link is back. That is the outage of [bug 666](666-silent-gateway-and-two-servers-stop-writes.md), though no gateway has failed.

**Cause, as read in the code.** The gateway's calls to other cells keep the coordinator from beginning an epoch (`coordinator/src/epochs.rs`), so it stays on cell 1's roster. `follow_bans` in `cell/src/routers.rs` reaches it only by that port.

**The fix left to try.** No fix has been tried, for lack of time. Let a router confirm a ban by the data port, or through a follower. Or begin an epoch for a router that one cell doesn't hear.

**Test.** `finds/bundles/gateway_that_misses_a_peer_port_stops_writes.py` is expected to fail. It takes over a minute, so it runs only before a release.
