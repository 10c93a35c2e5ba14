# 160. An outdated coordinator keeps the rebuild refused that it asks for

**Fixed.**

**How it showed.** Found by a tester of the fix of bug 109, which caused it. One server had a stray rebuild's map, whose hosts were gone. The old coordinator had a later setting, so its hosts refused that map.
It answered orders with "run rebuild-coordinator", and that was refused for 5 s to over two minutes. Nothing was lost.

**Cause.** The leader counts as outdated for 3 s after that server's heartbeat. The server got no reply, and turned to the dead hosts. The leader then answered heartbeats again, so no host saw 10 s of silence.

**Fix.** An outdated leader calls that server back before the 3 s are over.

**Test.** `an_old_coordinator_that_keeps_a_later_setting_…` in `crates/node/tests/cluster/stray_rebuilds.rs`.

**Cost.** One small message about every 2 s while a leader is outdated.
