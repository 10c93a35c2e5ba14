# 34. Reused machines join their old cluster, while `init` exits with 0

**Fixed in 0.6** (see the end). **Fixed in part in 0.5.** Found by the reviews and tests of 0.4.

**How it showed.** Three drained machines were emptied and started for a new cluster of the same name. The old one took them in, and `init`
succeeded. Separately, two folders of an earlier cluster gave a new gateway that cluster's values. Each was seen once.

**Cause.** `init` couldn't tell hosts that had just been invited from those of a cluster that it had founded earlier.

**Fix.** A server says who invited it since it started. If the hosts all started empty, `init` prints the cluster's id, says what happened
and what to do, and exits with 1.

**Test.** `founding::init_reports_no_success_when_reused_machines_have_joined_their_old_cluster`.

**Cost.** `init` also exits with 1 if all three hosts got new disks on purpose, until one of them restarts. A status's `called_by` has a second meaning,
which an older `init` doesn't read.

**What failed.** Two folders of an earlier cluster, or reused machines that have restarted since they joined, are byte for byte a
cluster that is running again after a stop. Servers and `init` must accept that. Only a gateway's `--cluster-id` tells the two apart.

**Review.** A review agrees that two folders of an earlier cluster can't be told from a restart while nobody else calls them. Where the real cluster's
servers do call, and outnumber them, [the rule for bug 92](92-init-founds-a-second-cluster.md) now refuses new gateways. The shipped `gateway.toml`
now names the id.
A second review agrees. Servers must serve after a plain restart, so they serve here.

**Closed.** A gateway and the library now [require the cluster's id](../cluster-id.md), so they refuse any other cluster. The test is `founding::a_new_gateway_refuses_a_second_cluster_whether_or_not_the_first_is_back`.
An expected failure had asked two such folders to give no map, which would stop every restarted cluster too. `two_folders_of_an_earlier_cluster_never_pass_for_the_present_one` replaces it.
