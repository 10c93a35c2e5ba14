# What an operator needs on the first day

Somebody who tried Huddle as a shop would found no metric for a cell that is down, no alerts, no way to name a key that is written too often, and nothing for containers. No option below was measured.

**Health.** A dead server exports nothing, and the coordinator may be what is down. So gateways export the status that `huddle status` shows. Asking at every scrape would have 400 gateways ask 400 servers,
so a status is reused for 0.1 s for each server. A scrape waits only 0.2 s for a new one, since it is slowest just when something is down. The alerts take the least over all gateways, so one that is cut off raises none.

**Hot keys.** The cells' ledgers know reads by hash, and no writes. The dashboard's sample has only reads, and only with `--http`. `MONITOR` has all, but sends every value, and is closed when it falls behind.
So `HUDDLE.HOTKEYS` counts at the same place as `MONITOR`, only while it is asked to. Otherwise a command pays one read of a flag.

**The chart.** One StatefulSet with a spread over zones would be shorter, but a pod can't read its node's zone on most versions of Kubernetes, and `--domain` needs that. So each zone has its own, with ordinals
from a multiple of 1,000, which are the servers' ids. Those would all roll at once and stop their cells, so updates are `OnDelete`. `init` is no hook and no job: a job that runs again over empty volumes founds a second cluster.
There is no liveness probe, since a restart of a large server takes minutes.

We had no container engine. We rendered both files, and ran their commands as processes, with each host's name replaced by an address of the loopback.

**`cargo install --git`** needs the package's name, since the workspace has other programs.
