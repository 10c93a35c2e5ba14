# 92. `init` on three emptied hosts founds a second cluster, in which saved keys are absent

**Partly fixed** (see the end). Found by the check of the promises.

**How it showed.** A cluster grows from three servers to six. The first three come back empty while the others are down, and `init` is run again.
The others return with a saved key on their sound disks, and a new gateway reads it as absent. With `--founders 6`, `init` failed, and no answer was wrong.

**Cause.** Nothing on the three machines can tell this from a first founding.

**Fix.** The first cluster's servers call the three hosts as soon as they are back, and were refused without a trace. A server now remembers
such callers for 10 s (`crates/server/src/rivals.rs`). If two of them aren't in its map, or they are most of those that are, it refuses every new
router that names no cluster id, and says why. A router that had already joined without an id keeps an idle connection to each host. The host hangs up and refuses its next call,
and the router then fails every read and write (`crates/client/src/contests.rs`). The shipped `gateway.toml` now has `cluster-id`, which rules the bug out altogether.

**Test.** `founding::a_new_gateway_refuses_a_second_cluster_once_the_first_has_called_it`, and `a_gateway_that_had_joined_the_second_stops_…`. The case is `init_founds_a_second_cluster`. For what
is open: `founding::a_new_gateway_refuses_a_second_cluster_while_the_first_is_down`, which is expected to fail.

**Cost.** While two leftover servers of an abandoned cluster of the same name call a host, `init` and gateways without `--cluster-id` are refused there, and running ones stop, even if theirs is the right cluster.
Stopping those servers ends that within about 10 s. Each router without an id has three more connections, which it renews every 30 s. The shipped `gateway.toml` needs the id that `init` printed.

**What is left.** A gateway without `--cluster-id` that starts before the hosts have had those calls serves the second cluster until they have, and a moment longer: a round trip, or up to 30 s if a host had vanished without closing its connection.
No rule can prevent that. Take two runs: a first founding, and this one. Until a server of the first cluster is heard, `init`, the three hosts and
the gateway have the same options, the same empty disks and the same messages in both. They must serve in the first, so they serve in the second.
Only an input that differs can help, and that is the id. Requiring it would stop every command line that starts a gateway today.

**Review.** A review found that a router which was refused so went on to its next seed. If that was a leftover server, the rule steered it to the
wrong cluster. It now gives up at such a refusal, and a gateway begins again with its first seed (`new_routers_are_refused_if_another_cluster_has_most_of_the_servers_but_not_for_a_few`).
So a seed of the right cluster no longer helps if a contested one answers first. A seed of the wrong one that answers first is still believed.
A second review agrees with the proof, which reaches up to the first call. It found that a gateway which had already joined went on after that, which led to the idle connections.
A third review found that a host which died while contested kept the gateway stopped for good. The other hosts' word now ends that (`it_goes_on_also_if_a_host_has_died_meanwhile`).

**Closed.** A gateway and the library now [require the cluster's id](../cluster-id.md), so they refuse any other cluster. The test is `founding::a_new_gateway_refuses_a_second_cluster_whether_or_not_the_first_is_back`.
`init` itself still founds that cluster, so `founding::init_founds_no_second_cluster_while_the_first_is_down` is expected to fail.

**After 0.6.** The proof assumed that `init` has the same options in both runs. But it ignored a seed that didn't answer, and that seed may be a server of the first cluster. It now founds nothing until every seed has answered (`founding::init_founds_nothing_while_one_of_its_seeds_is_silent`). So a list of seeds may no longer name a server that is yet to start.
One more input can differ: a gateway of the first cluster that is still running calls the hosts with its id. We left that out. It calls just the same after an operator has emptied every folder on purpose, when `init` must found, and it refuses the new cluster in either case.

**The gateway's calls.** We then weighed that the other way. A refusal costs the operator who emptied everything one option, and a founding may cost the other one all three hosts' place in the first cluster. So `init` refuses if a router that names a cluster's id has called an empty server in the last 5 s.
It does so too for any caller of an earlier release, whose greeting it can't read. A model testing the operator's tools had founded a second cluster beside running members of 0.6, which had missed the upgrade. `--listen-for 0` ignores both.
The tests are `founding::init_founds_nothing_while_a_gateway_of_the_first_cluster_runs`, and `fixtures::earlier_programs::init_founds_nothing_while_an_old_server_is_calling`. The cost is that founding anew now takes that option, or stopping the old gateways first.
What is left is the proof's own case: no server and no gateway of the first cluster reaches the three hosts. That cluster's other disks stay untouched, and its gateways refuse the second.

**Outside the promises.** What is left breaks [assumption 4](../../docs/promises.md#what-the-promises-assume). That is [no fix](../assumptions.md), so the known issues list it, and its tests stay.
