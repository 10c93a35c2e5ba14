# 476. An order that ended as `UNKNOWN` undoes a later, confirmed one

**Fixed.** A model testing the clients and their rights found it.

**How it showed.** A gateway's packets to the coordinator's leader were delayed by 9 s, and `CONFIG SET maxmemory-policy volatile-lru` got `UNKNOWN`. The same connection then set `noeviction`, got `OK`, and saved keys. The first order arrived, and those keys were evicted. In the same way a deleted user came into being, and a confirmed pause or a lower budget was undone.

**Cause.** The leader carried out any order whenever it arrived. It also let an order pass one that waited for the cells' reports. So a lower capacity could undo a later figure, and a drain its own cancellation.

**Fix.** A sender first gets a numbered ticket from the leader, in place of the probe that it sent before. The leader takes the orders on one subject, such as the budget or one user, only in the order of their tickets, and only with tickets of its own term (`crates/coordinator/src/tickets.rs`). An order that begins after another was sent has the later ticket, so the earlier one is taken first or never. An overtaken order does nothing and gets a new ticket, which its sender uses only if it still waits. An order also stays behind a waiting one that would undo it.

A check before proposing is enough. An order that an earlier leader has logged is committed before the next leader decides anything, or never.

| option | why it lost |
|---|---|
| Send the map's version with the order | Setting `noeviction` again changes no map, and yet must void the earlier order. |
| Number each gateway's orders, as its writes are | It needs a stored table of gateways, and the later order may come through another gateway. |
| Let any order void all earlier tickets | It was built first. A model testing it found that one client's loop of `ACL SETUSER` kept out 4 or 5 of 6 orders of a gateway 0.22 s away. |
| Give an order a deadline | It relies on clocks. |
| Decide all orders strictly in turn | An `add-cell` that waits for spares would hold a change of users up past its deadline. |

**Tests.** `crates/node/tests/cluster/late_orders.rs`, and the case `record/late_order_undoes_a_confirmed_one`.

**Cost.** Nothing that is stored changes. An order that is overtaken takes one more round trip. If a nearer sender keeps changing the very same setting, it fails with `UNAVAILABLE`. A new capacity may wait up to 3 s behind a lower one, and so may a cancellation behind its drain.
