# 474. A backup fails while its gateway can't reach a leader's peer port

**Open.** A model testing the fix of bug 463 saw it.

**How it shows.** A firewall drops one gateway's packets to one leader's peer port, but not to its data port. Reads and writes go on. A backup through that gateway gives up: "cell 1 has no leader that answers in time". It writes no file, and loses nothing. Flushes and moves ask on that port too.

**Cause.** A leader hands over only when a router misses it. The router uses the data port, which works.

**Why it stays.** Nothing was built. A follower could pass the calls on, as the coordinator's hosts do, which needs a new message that carries whole pages. Or the gateway could ask for a hand-over, though a leader that is only busy with pages looks the same to it, and a new leader may cost the backup its instant. Neither is a small change, and the failure is clear.

**Meanwhile.** Open the port, use another gateway, or restart that leader.

**Test.** The case `record/cut_peer_port_stops_backups` in `checks/finds` is expected to fail.
