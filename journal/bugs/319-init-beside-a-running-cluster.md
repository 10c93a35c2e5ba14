# 319. `init` founds a second cluster beside a running one, and emptied members join it

**Fixed.** A model testing the operator's tools found it.

**How it showed.** The first three servers were drained and retired, and later started on empty folders. `init` founded a new cluster on them. The real cluster's disks were then changed one at a time. Each server joined the new cluster and said that it was ready, so the cell was lost.

**Cause.** `init` refuses only if a member calls the hosts. The coordinator calls the servers of its map, which retired ones have left. An empty server prefers the cluster that its `--coordinators` names.

**Fix.** A leader whose `--coordinators` have all been retired greets the first of them each second. They then join as spares, and `init` founds nothing.

**Test.** `founding::retired_founders_found_no_second_cluster_beside_the_running_one`.

**Cost.** Each such leader makes one failing call a second, and warns of it once.

**A second fix.** If the first three were drained but not retired, only the coordinator's leader called them. With two of its hosts down, `init` founded a second cluster beside seven running members. Now every server that hears no coordinator greets the first of them too.
The tests are `founding::drained_founders_found_no_second_cluster_while_one_member_runs` and `backups/init_founds_beside_running_members`.
