# A cell has one stored time, and its clocks give a span

## The problem

Nine bugs had come from patching expiry, and the last fix caused [another](bugs/215-time-stands-still-after-a-step-back.md). Testers then lost keys to one wrong clock in three ways (bugs [255](bugs/255-slow-clock-after-a-restart.md) to 257).
There were two causes. The agreed time was always a point, so it had to guess. And two floors in memory moved entries' dates ahead of the clocks, and were dropped in silence beyond a second.

## The design

- **A server knows a span** (`node/src/agreed_time`). In a sound cell it is a point.
- **An entry is dated by the span's early end,** and runs and deletes by that date alone.
- **A cell's time is the latest date in its log** (`cell/src/state/time.rs`). It is stored. If the clocks are behind it, it widens their span, so a step back needs no rule of its own.
- **What doesn't hold for the whole span takes the late end as its time, and runs once the early end has reached that.** The true time passes that instant while the command is open, so nothing is guessed.

The last needed little new code. Shares and reads already said for which times they hold, and were asked again as of a later one.

## Options

These were weighed by argument. Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| A time to live, in doubt | Count it from the late end, and confirm at once | Always available. But with a day of doubt, a lock of 10 s is held for a day, even after the clocks are mended. |
| | Refuse it | Two lone clocks that are 30 ms apart would stop a cache. |
| | **Count it from the late end, and wait for that** | Chosen. |
| Three clocks that all differ | Call it doubt | Badly synchronized clusters would get slow, for no gain: with one wrong clock, the median lies between two right ones. |
| | **The median** | Chosen. |
| A leader behind both followers | Always doubt | It would close [bug 258](bugs/258-two-fast-clocks.md), but one slow clock would then stop all expiry. |
| | **Doubt if the two were seen to leap** | Chosen. |
| A step back | All writes wait | Keys without an expiry would suffer. |
| | **Doubt for up to 5 s, and beyond that an entry sets the time back** | Chosen. Without the bound, an hour's error would cost an hour's outage. |
| Cells far apart | Answer after a second | That tore queries. |
| | **Wait, and fail at the deadline** | Chosen. A cell with two clocks an hour ahead now fails queries that join it with keys which have under an hour to live. |
| The format | New variants of each dated entry | Three more kinds of entry to keep for ever. |
| | **One entry that begins the cell's time, and carries the doubt** | Chosen. Entries before it do what they did. |

## What went wrong

- The first draft took a prepared share's time from its leader's clock alone, and forgot the cell's time. Bug 211's test caught that.
- A query first paused for exactly as long as the slower clock needed. With a key expiring in each millisecond, its time then kept moving, since it reached its holding round too late. It asks often again, unless the wait is over a second.
- A leader first remembered the dates that it had proposed, and set the time back by those. It missed a time that a script had brought, so a cell stayed in doubt for hours. Two of 500 seeds of scripts showed that.
- Bug 260's first fix took locks near every expiry, which made a busy rate limiter 47 times slower. We had counted its entries, and not its contention.
- A silent peer's reading was dropped after 7 s, so two clocks that had leapt won once the right server paused. A model testing the change showed that.

## Checks

The simulation's `--workload clocks` makes one server's clock a day off, step or drift, under all other faults. It judges every life by the true time, within 100 ms.
Its first 100 seeds also pass on the code before this change, so it guards against new mistakes, but hasn't been shown to find the old ones.
The workloads of commands set many clocks wrong at once. Where those may be over a second apart, only one is now left wrong when the other faults end, since their last reads would rightly fail otherwise.

## What is left

- The rest of bugs [211](bugs/211-entry-dated-before-an-expiry.md), [212](bugs/212-reading-thread-keeps-an-old-time.md), [258](bugs/258-two-fast-clocks.md) and [260](bugs/260-snapshot-misses-a-commit-before-expiry.md). Each has a test that is expected to fail.
- In doubt, a commit keeps its keys locked while it waits, so a busy key that is written beside an expiring one can fail too. So can the other writes of a pipeline, which share its commit. Deciding at once and only confirming later would spare the locks.
- A move waits at most a second for its target's clock, so scripts see `TIME` go back if a key leaves a cell that is further ahead.
- The workload of clocks needs plots of its own: a whole cell's restart, a pause just as the time is asked for, and a death that outlasts a drift.
- A command that fails for a doubt says only `UNAVAILABLE`, and the status shows each clock's error but not the doubt.
- A read's time and a copy's last second are still separate rules. A script's wait for the slowest clock is outside the simulation.
