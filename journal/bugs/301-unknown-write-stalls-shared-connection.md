# 301. After one `UNKNOWN`, a shared connection falls behind without bound

**Open.** A model testing the library and stock clients found it.

**How it shows.** One `INCR` to a dead cell ended as `UNKNOWN`. Each later script on that connection then waited 3 s and failed, though its keys were in a sound cell. After 24 s, `GET`s behind them took 75 s.

**Cause,** as the finder read it in the code. A command that a doubt holds back waits its whole deadline unless the pipeline is late, and a vain wait never makes it so.

**What to try.** Note on the doubt that it has been awaited in vain, and fail at once from then on. Let a script run if the keys that it really touches aren't in doubt. No fix has been tried.

**Test.** `library/unknown_write_stalls_shared_connection` in `checks/finds`, which is expected to fail.
