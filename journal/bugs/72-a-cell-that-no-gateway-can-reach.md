# 72. `add-cell` gives keys to servers that no gateway can reach

**Fixed in part.**

**How it showed.** Three new servers had a copied `--advertise`. After `add-cell`, half of the keys were unavailable, and both cells were
called healthy: `a_cell_that_no_gateway_can_reach`.

**Cause.** Health and the choice of spares go by peer ports alone.

**Fix.** A server whose data address is that of another running server is no spare (`crates/coordinator/src/seat_assignment.rs`). That covers a
copied file, and several machines that were left at the default. Still open: a wrong address that no other server gives, and founders.
Those need somebody to call the data port.

**Test.** `membership::a_server_with_the_data_address_of_another_gets_no_seat`. For what is open,
`membership::a_server_with_a_data_address_that_nobody_can_reach_gets_no_seat` is expected to fail.

**Cost.** The order says only that there are too few spares, and not why.

**Review.** The case passes. By reading, a copied address is noticed only while its rightful holder runs, which is part of what is open.
