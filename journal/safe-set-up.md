# A set-up in which users' rules hold

**The problem.** The manual said to copy the certificates to every machine, and to start a gateway beside each application. Only gateways enforce users' rules.
So each application's machine had a key with which to start a gateway of its own, with an operator's password of its own. A model that used 0.7 as a platform team would read a forbidden key that way.

| option | why it won or lost |
|---|---|
| A weaker certificate for gateways | A gateway must read and write every key for some user, so that certificate would still bypass the rules. It would only keep its holder from voting. |
| Servers enforce the rules | It is the only way to keep gateways beside applications. But every request would name its user, and a gateway joins several users' writes in one commit. It is a new protocol, and wasn't built. |
| A gateway beside the application, under another system user | It holds only while no application can become root, or read that machine's disk. |
| **Gateways on machines of their own, with TLS to clients** | It needs no new code. An application has only `ca.pem` and its user's password. |

It costs a hop over the network, and TLS raised a gateway's CPU for a large `MGET` [from 290 to 333 µs](gateway-protocol.md). We didn't measure the hop. An application that is trusted with everything may still have its own gateway.
A cluster with a password and no certificates has the same hole: the gateways' `--password-file` is also what servers ask for. The manual now says so.

`checks/check_guide.sh` follows the manual with the shipped files. Its application has a network namespace, and those two files. It gets `NOPERM` for another's key and for `ACL SETUSER`, and the gateway that it starts never reaches the cluster.

## The chart

A Secret can be mounted by any pod of its namespace, so the manual installs the chart in one of its own. Clients speak TLS by default. A pod can't read its node's zone, so gateways have a Deployment for each zone, as servers have.
`gateway.replicas` keeps its meaning, and is divided among them. Servers already had their 135 s, and the code bounds a stop at 125.

Kubernetes removes a deleted pod from its service while it sends `SIGTERM`, and not before. [A script](runs/chart-as-processes.py) runs the rendered pods as processes, and replaces three gateways while four clients connect anew for each `INCR`.
Its stand-in for the service forgets a pod a second late. Each row is one run, on two busy cores.

| delay before `SIGTERM` | confirmed | failed | the counter |
|---|---|---|---|
| none, as in 0.7 | 232 | 32 | 232 |
| 10 s | 1,067 | 0 | 1,067 |

The delay doesn't help a connection that stays open: it is closed after its last reply, and the client must connect again.

The chart passes `helm lint --strict`, and the schemas of Kubernetes 1.31. A real API server, 1.34 emulating 1.31, took an install, and an upgrade from 0.7's chart, with no warning under the `restricted` profile.
With `--reuse-values` that upgrade would silently lack TLS and the delay, so the values' schema refuses it. **No kubelet or container has run it.**

## What operators see

**Flushes** are logged by the gateway, which alone knows the user. It logs before the flush begins, since a flush outlives a gateway that dies, and again with the outcome. A flush through the Rust library has no user, and isn't logged.

**A cell's room.** The alert first compared servers' bytes with their capacity: 80% for the cluster, or 90% for one cell. But a healthy cache stays at 90%, so that fired for ever, and it differed from the status.
A second try named the cell by a join with `server_info`, at 92%, which is late for a cell that can't evict. Gateways now export how many cells the status marks as nearly full, so the rule is written once.
The manual's capacity of 1.25 times the data was exactly at that mark. Gathering may add a third of the free room, so 1.5 times gives at most 78%.

**`INFO stats`** took 0.4 s beside a dead cell. Since it counts evictions it needs the coordinator, and it shared one question with `keyspace`, which needs every cell. They are now two questions, and the median of nine calls fell from 404 ms to 5.
A plain `INFO` includes `keyspace`, and still waits that long.

**`visit_bytes`** counted only whole values, so ten reads of a 10 KB field added 0, where they now add 100,110. The estimate of the move price uses the same count.

**No metric gives a certificate's end.** Those of `huddle certs` last until the year 4096. For others it would take a parser of X.509 in every process.
