# Failing fast beside a dead cell

**The problem.** Each command that needed a dead cell held its connection for 3 s. With one cell of four dead, a pool of 768 connections
that was offered 3,500 commands a second got 99 to 129 answers a second, though about 1,350 needed only the other cells.

An election must still cost no error, and the first command after the cell's return should succeed.

| option | verdict |
|---|---|
| The coordinator marks the cell as down in the map, as Redis Cluster's bus does | It can't know what one gateway reaches, and may have died with the cell. Not built. |
| Fail once two servers refuse connections | A dead machine refuses nothing. And two quick restarts, which cost no error today, would. Not built. |
| A circuit breaker that lets one patient command through | A lone client would wait 3 s every time. Not built. |
| A breaker with probes in the background | Commands fail between the cell's return and the next probe, and it needs a timer of its own. Not built. |
| A breaker under which each command still asks, but doesn't wait | Chosen (`crates/router/src/outages.rs`). |

The breaker opens only when a command has run out of time, after at least half a deadline without any answer from the cell. So it adds no error where there was none.
Under it, a command asks whichever server isn't known to be out of reach, and gives up once all three have refused or are, or after 0.3 s.

| 3,500 a second, from 5 s after the fault; one run on a busy machine | before | after |
|---|---|---|
| two servers are killed: answered a second; an error's median | 99; 5.9 s | 1,354; 8 ms |
| three machines fall silent: the same | 129; 5.9 s | 1,313; 4 ms |

Every command that didn't name a dead key was answered.

**What it doesn't cure.** The pool is still full for the first 3 s. Each thread of a gateway learns by itself.

**Wrong guesses.**
- At first a command failed in its first turn. A scripted test then failed for a cell whose answers lay unread. It now fails at the next sweep, which also slows a client that retries in a loop.
- The breaker first stayed open for a whole deadline after the last failure. A client that asked every 1.5 s then never waited for a slow handshake. It now closes after a second without a failure.
- A hint may name the dead cell for an item that has left it. Failing at once would have made that item unreadable for as long as the cell was down. So such keys go to their homes first, within the usual budget.
- We took "each command still asks" to mean that none fails once the cell is back. In three of CI's simulated runs, the last read did. In the one that we traced, the router had been paused, blamed the cells for that,
  and then found all three connections closed. A router's own pause no longer counts. And a command that finds its router idle for 20 ms has its whole time, which holds at most one connection of each thread.
