# 192. A commit across cells sees keys expire in its middle

**Fixed.** Found by a tester of transactions.

**How it showed.** `a` and `b` were in two cells, and `b` expired with `a`, or 100 ms later. `b`'s cell was paused for 0.4 s across that time. `MULTI; GET a; GET b; SET b 2; EXEC` gave `1` and nil, a state that never existed.
`MULTI; EXPIRE a 100; EXPIRE b 100; EXEC` renewed only `a`, `DEL a b` gave 1, and a transaction that watched `a` ran and found `b` gone.
No fault is needed, but the window is then only the milliseconds between two shares. Queries seemed right, but had the same fault in a narrower window.

**Cause.** Each share judges expiry by the time of its own entry, so a commit has no single time.

**Fix.** [A commit has one time of day](../one-time-for-a-commit.md).

**Test.** `commits::expiry` in the node's tests, and the simulation's `--workload expiries` with three planted bugs.
