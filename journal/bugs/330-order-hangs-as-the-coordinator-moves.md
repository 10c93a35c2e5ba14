# 330. An order gets no reply for 15 s if the coordinator's leader loses its seat

**Fixed.** A model testing the operator's tools found it.

**How it shows.** `ACL SETUSER` and `HUDDLE.ADMIN` ended as `UNKNOWN` after 15 s, while a drain moved that seat.

**Cause.** `Coordinator::into_replica` dropped the waiting orders and the unsent answers.

**Fix.** A coordinator that loses its seat, or that a recovery stops, answers its orders as a deposed leader does.

**Test.** The node's `every_order_is_answered_while_the_coordinators_seats_move`, and `backups/order_hangs_as_the_coordinator_moves` in `checks/finds`.

**Cost.** None.
