# 192. A commit across cells sees keys expire in its middle

**Open.** Found by a tester of transactions.

**How it showed.** `a` and `b` were in two cells, and `b` expired with `a`, or 100 ms later. `b`'s cell was paused for 0.4 s across that time. `MULTI; GET a; GET b; SET b 2; EXEC` gave `1` and nil, a state that never existed.
`MULTI; EXPIRE a 100; EXPIRE b 100; EXEC` renewed only `a`, `DEL a b` gave 1, and a transaction that watched `a` ran and found `b` gone.
No fault is needed, but the window is then only the milliseconds between two shares. Transactions that only read, and scripts, gave right answers.

**Cause.** Each share judges expiry by the time of its own entry, so a commit has no single time.

**Fix.** None yet. Two were thought through, and neither was tried.

- Each Prepare yields the earliest expiry that it relied on, and the Decide fails if that has passed. That is sound. But a large commit on keys that keep expiring might never get through, nor any commit on short-lived keys while the deciding cell's clock is ahead.
- The commit takes one time, and every share goes by it. A share must then fail if its cell has already let one of its keys expire after that time, which a cell doesn't remember for each key.

**Test.** `commits::expiry::a_commit_sees_both_or_neither` is expected to fail. A plain `MGET` had the same fault, and that is fixed and tested beside it.
