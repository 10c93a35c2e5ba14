# 26. `import` copies part of a Redis Cluster, and exits with 0

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** The named node knew no slots of one primary, or all primaries announced one name:
`import_misses_a_silent_primary`, `import_reads_one_primary_three_times`.

**Cause.** Nothing added up the slots, or asked which node a connection had reached.

**Fix.** Before and after the copy, each of the 16,384 slots must have one primary, and no primary may know of another owner. Each
connection, also the one that scans, must lead to the node with that primary's id and slots. A Redis that won't say whether
it is a cluster's node is taken for one.

**Test.** Three in `tools/backup/src/import/nodes.rs`, from `the_primaries_must_have_every_slot` on.

**Cost.** Such clusters, and those with slots that nobody has, are copied node by node, with `--one-node`.

**Review.** A review reran both cases, and read the checks against a replica as the named node, slots on their way, and a failover between two scans.
It found nothing.
