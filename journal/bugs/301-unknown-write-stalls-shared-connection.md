# 301. After one `UNKNOWN`, a shared connection falls behind without bound

**Fixed.** A model testing the library and stock clients found it.

**How it showed.** One `INCR` to a dead cell ended as `UNKNOWN`. Each later script on that connection then waited 3 s and failed, though its keys were in a sound cell. After 24 s, `GET`s behind them took 75 s.

**Cause.** A command that a doubt held back waited its whole deadline unless the pipeline was late, and a vain wait never made it so.

**Fix.** Once one command has waited in vain, the others fail at once, until there is a new doubt.

That connection's scripts are still refused while the doubt lasts, as the gateway's page says, since a script may touch any key. To let them run, each of their reads and commits would have to be checked against the doubt, also where several connections' calls share a commit. That wasn't built.

**Tests.** `only_one_command_waits_in_vain_for_an_unknown_write`, in `crates/redis/src/connection/tests.rs`, and `library/unknown_write_stalls_shared_connection` in `checks/finds`.
