# 310. On a quiet gateway, a dead cell delays sound cells' keys by 1.5 s

**Fixed.** A model testing the library and stock clients found it.

**How it showed.** One connection sent two `GET`s a second for a dead cell, and about 23 for a sound one. The latter took 1.46 s at the median.

**Cause.** A router that has been idle for 20 ms gives an operation its whole time, on the ground that nobody waits. On a shared connection, all later commands do.

**Fix.** Once input has waited behind a batch for 250 ms, the gateway tells its router, whose operations then fail fast as others do. Dropping the exception altogether would have brought back [the failures after a cell's return](../failing-fast.md) that it was made for.

**Tests.** `but_not_once_other_commands_wait_behind_it`, in `crates/router/tests/scenarios/outages.rs`, and `library/quiet_gateway_never_fails_fast` in `checks/finds`.

**Cost.** A batch with any input behind it sets a timer.
