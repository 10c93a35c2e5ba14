# 330. An order gets no reply for 15 s if the coordinator's leader loses its seat

**Open.** A model testing the operator's tools found it.

**How it shows.** `ACL SETUSER` and `HUDDLE.ADMIN` ended as `UNKNOWN` after 15 s, while a drain moved that seat.

**Cause,** as the finder read it in the code. `Coordinator::into_replica` drops the waiting orders and the unsent answers.

**What to try.** Abandon the orders and send all outputs first. No fix has been tried.

**Test.** `backups/order_hangs_as_the_coordinator_moves` in `checks/finds`, which is expected to fail.
