# Reviews of the source

Tests find only what their authors thought of. So an independent review read the source for ways to lose saved
data, give a wrong answer or stop a cell, and took this journal's arguments as claims to be attacked. Each finding was
first reproduced by a test that failed. [The list of bugs](bugs.md) names the tests.

## Founding, folders, rejoining and the operator's procedures

**What it read.** Founding and identity (`node`); the data folder, the log, salvage, and the table's writer, packs and
index (`server`, `store`); rejoining, exclusion and fencing (`replica`); seats, drains, write-off, rebuilding and
upgrades (`coordinator`); and `docs/operating.md` and `docs/promises.md`, followed with an operator's likely slips.

**What it found.** Nothing in the store, or in exclusion under the stated assumptions. Every way to a wrong answer
began with an operator, whom the simulation models only as giving orders: it never uses the override, and never gives
two machines one id. `crates/node/tests/cluster/slips.rs` now has such scripts.

| finding | effect | fix |
|---|---|---|
| two machines with one id | old values were read | one address for each id; [a case remains](../docs/promises.md#what-the-promises-assume) |
| the override left on | another server's empty disk lost writes | it lapses once the group serves |
| a server that missed the override returns with its folder | writes saved *after* the override were undone | the override skips 2^20 terms |
| the override on an old coordinator | the map forgot a cell | such a leader decides nothing, and is rebuilt |
| `init` with the override on one cell | other cells started empty | no group starts beside a kept disk |
| a foreign spare's folder | `/ready` passed | it must hear from a member |
| an idle gateway, and a leader that was cut off | `UNKNOWN`, up to 10 s later | a quiet leader is asked first |
| all addresses change | a gateway failed until restarted | it asks its seeds again |
| all addresses change, and saved maps are lost | the hosts never met | an old map doesn't displace `--coordinators` |

**Choices.**

- *Two machines with one id.* Letting the later one win would stop a sound server because of a slip elsewhere, and
  under a supervisor the two would take turns. Banning a displaced process for good would close the remaining case, but a
  host that seldom hears the real server could then ban it for a stray. So the one that is heard stays.
- *The idle gateway.* Probing every leader each second would find the failure sooner, but costs each of a thousand
  gateways a message to every cell. Asking only before a write costs an idle one a round trip. The first version just
  waited for the answer, and a leader that was cut off from gateways alone then blocked writes for 3.2 s: the wait must
  count as a silence, and be reported. The second took the leader's feed for a sign of life. It passed the scripted test and
  failed `checks/check_guide.sh PROGRAM 3`, which drops only what a host *receives*. Only an answer counts now.

**Seen, and left.** Neither was reproduced.

- After a start, an outdated address in `--coordinators` outranks the map's, until the next map or a call from that server.
- The map is saved without a sync. `rebuild-coordinator` just after a power cut to every server may start from an older one.

**What it didn't get to.** The table's check at start (`inspect`, `tree`), giving a snapshot, the arithmetic of leases and
permits, a real upgrade between two releases, TLS, and backups. It read the recovery from a lost cell, but wrote no new test
of it. The override and duplicated ids still aren't among the simulation's random faults.
