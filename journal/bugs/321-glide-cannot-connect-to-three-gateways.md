# 321. GLIDE's cluster client often can't connect to three gateways

**Fixed.** A model testing clients and connectors found it.

**How it shows.** Two to four of twelve attempts timed out, and the others took over 2 s. With two gateways all connected at once.

**Cause,** as the finder read it in the code. Each gateway calls itself the only primary, and that client seems to want a majority among its seeds' views.

**Fix.** When GLIDE asks for the slots on a new connection, the gateway claims that client's machine at the coordinator's hosts. The first claim stands for half a second, and every gateway names that one as the primary (`crates/gateway/src/standbys.rs`).
Before, four of twelve attempts failed, and all took over 2.2 s. Now none failed, and the slowest took 15 ms.

Choosing the primary by a hash of the client's address needs no question. But it could name a gateway that is dead, or that the client can't reach. It wasn't built.

**Test.** `connectors/glide_cannot_connect_to_three_gateways` in `checks/finds`.

**Cost.** That command waits up to 100 ms for the hosts, after which a gateway names itself. Two programs on one machine that connect together share a gateway, even if they were given different ones.
