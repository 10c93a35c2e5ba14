# An import is whole, or it fails

**The problem.** The import took "no sign of trouble" for "this source is whole". With exit code 0 it copied 491 of 1,000 keys from a
Valkey 9 cluster, because it recognised a cluster by the words of an error, and 0 of 1,000 from a replica before its first sync.
Reading the code for others of that kind found two more: without the right to `INFO` it never saw databases above 15, and any skipped key left the exit code at 0.

**The design.** The source must say what it is, and each claim is checked before and after its scan.

| question | how it is established | what lost |
|---|---|---|
| Is it one node of a cluster? | `HELLO`, which needs no right. Before Redis 6 there is no `HELLO`, but no ACL to deny `INFO` either. A server that answers neither is refused. | The words of `SELECT`'s error, which Valkey changed. `INFO` alone, which a reading user lacks. |
| Is a replica current? | The import asks the primary for its history and offset, and waits up to 10 s for the replica to reach them. | `master_link_status:up` alone: it stays up for a minute after a link has stalled, and says nothing of lag. Waiting for the offset to advance: it costs up to 10 s on an idle source, and shows only that the link lives. Refusing all replicas: importing from one is how people spare the primary. |
| Which databases are there? | It selects each number until one is refused. | `INFO keyspace`, with a probe of the first 16 as its fallback: two paths, of which the second missed keys. |
| Which host reaches a node? | The address in `CLUSTER NODES`. If a node announces a name too, `CLUSTER SLOTS` says which one clients use. | Always the name, which fails for pods' names. Always the address, which fails behind a translating network. |

The `redis` crate's cluster client was considered for the discovery. It doesn't give its view of the nodes out, and it reads `CLUSTER SLOTS`, which shows neither
epochs nor slots that are being moved. The import needs both to know that no key changed nodes between two scans.

**Certificates.** webpki refuses an authority's certificate as a server's own, and `openssl req -x509` makes just that. A certificate that is itself in the trusted file is now
accepted as it stands. Version 1 certificates stay refused, with a message that says what is needed: taking them would mean OpenSSL, and a build that needs more than a C compiler.

**Idle sources.** While the import waited for the cluster, Redis closed its idle connection. Reconnecting was rejected, since a cursor means nothing to a Redis that has restarted in between.
A thread now sends `DBSIZE` four times a second; a user who may only read is refused `PING`.

`.ci/stock/test_import_sources.py` runs each case against Redis 7.0, Redis 8.8 and Valkey 9.1.
