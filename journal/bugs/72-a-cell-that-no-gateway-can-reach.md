# 72. `add-cell` gives keys to servers that no gateway can reach

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** Three new servers had a copied `--advertise`. After `add-cell`, half of the keys were unavailable, and both cells were
called healthy: `a_cell_that_no_gateway_can_reach`.

**Cause.** Health and the choice of spares went by peer ports alone.

**Fix.** The coordinator's leader calls the data port of each server without a seat, as a router would (`crates/coordinator/src/data_ports.rs`). One that hasn't answered as itself is no spare,
nor is one whose data address another running server gives. `add-cell` and `replace` then name it, and say why. `init` waits for such a founder, and the leader's log names it.
Only the timer that replaces a dead server takes such a spare, if there is no other: a third disk is worth having.
The coordinator's other hosts are called too. If no server answers at all, and no two give one address, a firewall is taken to be the cause, and the calls count for nothing.
The call shows what the leader can reach. It can't show a firewall that stops only gateways, an address that a server changes once it has its seat, or that the leader's own is wrong.
The last is one server of a cell, which then serves from the other two.

**Test.** Six in `crates/coordinator/tests/scenarios/membership.rs`, from `a_server_with_the_data_address_of_another_gets_no_seat` on, and
`add_cell_names_a_spare_that_does_not_answer_at_its_data_address` in `huddle/tests/cluster/addresses.rs`.
Four of the six fail if the calls count for nothing, and the one on a firewall fails without its rule.

**Cost.** A firewall must let servers reach all of each other's data ports, or none. With none, a wrong address isn't noticed. A spare or a host of the coordinator gets one call from each leader, or one a second while that fails.

**What failed.** At first the leader called itself too. Where its machine can't reach its own address, no cluster was founded.

**Review.** The guide of 0.4 opened data ports to gateways only. A review found that behind such a firewall no cluster was founded, and `add-cell` and `replace` were refused after an upgrade. That led to the rule on firewalls.
