# Requiring the cluster's id

**The problem.** A gateway took whichever cluster its seeds belonged to. So it could serve an earlier cluster of the same name whose folders were left (bug 34), or a second one that `init` had founded on emptied hosts (bug 92).
Saved keys then read as absent. Both had a test that was expected to fail.

## The options

| option | result |
|---|---|
| Servers notice a rival cluster's calls, and refuse routers that name no id | 0.5 did this, in 183 lines on both sides, after three rounds of special cases. It can't work while the first cluster is down, since nobody calls. |
| A gateway remembers the id in a file | It would have state, and a new gateway would still guess. |
| **Require the id** | Chosen. FoundationDB's cluster file does the same. It breaks existing command lines, so the error says where to find the id. |

`any` is there for trials, and has 0.5's risk without its heuristic.

The library keeps `cluster_id` as an option, and gains a separate switch. An enum would be neater, but would break the programs that already set the id, which are the careful ones.

`huddle up` starts its gateways before the cluster has an id. The first start therefore says `any`, which is safe because the cluster's name is random too. The id is then saved, and is in every later command.
That also covers a folder that an earlier `up` left.

## Generations

A client that starts takes the first seed's map, and then shakes hands with the other seeds for up to 250 ms. It fetches a map only from one of another generation, since hundreds of gateways that each fetched several large maps would be a stampede.
It takes the generation that descends from the rest, and refuses to start if none does.
