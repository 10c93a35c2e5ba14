# Clients of Redis Cluster, and what operators see of clients

**The problem.** Those who have our problem run Redis Cluster, and none of its clients could connect. Their keys with one `{tag}` changed
atomically, and here 11% of racing reads saw half a `MULTI`. Libraries also swallowed "unknown command", so a limit of 5 let 50 calls through.

## One node with every slot

The options were weighed on paper, and only the first was built.

| option | why |
|---|---|
| **Each gateway is a cluster of one node** | A client's per-slot commands all come over one connection, where a pipeline is already a query. |
| Gateways share the slots | Clients would cut every query into one part for each gateway, which is the fan-out that Huddle removes. |
| Gateways list each other as replicas | It gives clients failover, and [came later](#when-a-gateway-dies). |

We expected to change how pipelines are joined, since a multi-key read that arrives during an earlier one is a query of its own. It wasn't needed:
redis-py, ioredis and node-redis all end with 100 keys on one cell and one server asked (`.ci/stock/run target/debug/huddle ClusterClients`).

The node's address is the one that the client reached, so `--listen 0.0.0.0` needs no further option.

## When a gateway dies

redis-py was given two gateways, and failed for good once the one in use died. It replaces its seeds with the nodes that `CLUSTER SLOTS` names. ioredis and node-redis go back to their seeds, and survived.

| option | why |
|---|---|
| Tell users to set `dynamic_startup_nodes=False`, or to list the other gateways in an option | They would learn of it from the outage. |
| Keep gateways in the map | Every start of a gateway would send a map to every server, and need the coordinator's leader. |
| All gateways agree on one primary | It would get all the load. |
| Name the others as replicas to every client | Each gateway calls itself the primary. A client that refreshes from any node would change connections in good times, with commands in flight, and those could overtake each other. |
| **Name them only to redis-py** | It has no command in flight when it changes. Gateways announce themselves to the coordinator's three hosts, which keep that in memory. |

A dead gateway stays named for 30 s. Otherwise a client would forget it just as it turned to the other, and a rolling restart would strand it. redis-py before 5 gives no name, and so still needs its option.
Bugs [303](bugs/303-cluster-client-stays-with-dead-gateway.md) and [321](bugs/321-glide-cannot-connect-to-three-gateways.md) cover other clients. The test is `.ci/stock/run target/debug/huddle LostGateways`.

## Tags

Placing a tag's keys on one cell, and changing them in one log entry, would keep Redis's promise. But a tag would have to move as one item, of any
size. So an `MSET` or `MULTI` that writes two keys with one tag is refused. `DEL` is allowed: cluster clients batch deletes by slot on their own,
so its keys often share a tag only by that. Reads are allowed, since no two such keys are ever written together.

## Operators' commands

- **A monitor is closed, and never skips lines.** `simulate` reads its output, and would take a query with holes for a smaller one.
  Monitors collect their lines every 10 ms, so no command wakes one. Values are cut to the length of the longest key.
- **A pipeline's commands share its time equally** in `INFO commandstats`, since they are carried out together. That takes two
  readings of the clock for a pipeline, not for each command.
- **`CLIENT KILL` drops the connection's task.** Shutting its socket down would be gentler, but needs a second descriptor for every connection.
- **Names that clients choose are bounded,** at 128, and only clients that have logged in can add one.

In a profile of a one-thread gateway under `huddle bench builtin:steady,scale=0.01`, the functions of all this had 0.2% of the samples
(`perf record -p PID`, then `Activity`, `Record`, `Notified` and `find_row` in `perf report`). We didn't time it against a build without them.
