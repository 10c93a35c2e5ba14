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

## Clocks outside the cell

Three clocks can't tell two wrong ones from one. So each server also asks the six servers of the next two cells, or spares (`node/src/agreed_time/outsiders.rs`).

| option | verdict |
|---|---|
| Go by the coordinator's time | Two wrong clocks there would delete keys in every cell. |
| Go by the median of all nine | Strangers could then delete the keys of a cell whose own clocks are right. |
| Doubt whenever that median differs | Clocks that are each wrong in their own way would stop every cell. |
| Ask only when the cell's clocks disagree | It would miss a cell whose three are wrong together. |
| **Doubt if as many clocks agree on another time** | Chosen. Outsiders never set the time. |

Their last readings first counted for ever. Three stopped spares then kept a cell in doubt once its clocks were set right, as a model testing the change showed. A silent one is now forgotten if it agreed until the step.

## All clocks of a large cluster

Nine clocks are too few if neighbouring cells are wrong together, as machines that were added together may be. In a cluster of fifteen, six fast clocks deleted a key two hours early. These were weighed by argument.

| option | verdict |
|---|---|
| Spread the six outsiders over the cluster | It costs nothing, but some minority still outvotes the rest. |
| Ask every server, at a start or after a leap | A thousand servers would open a million connections, and a drift would go unnoticed. |
| Doubt whenever the median of all differs | As above, clocks that are each wrong in their own way would stop every cell. |
| **The coordinator's servers count all clocks, and report the time of a majority** | Chosen (`node/src/agreed_time/census.rs`). One can't outvote another, since its count is behind after a freeze. Votes hand the last majority back, so it outlasts their restarts. |

An idle cell of a cluster of 144 servers now sends 170 messages to others in 4 s. At most 54 are for this.

## The foremost time

A cell that is ahead shows an expiry while a slower one still takes the twin to be alive (bugs [260](bugs/260-snapshot-misses-a-commit-before-expiry.md) and [426](bugs/426-reads-in-turn-miss-a-commit.md)).

| option | verdict |
|---|---|
| Heed notes of an expiry for as long as clocks differ | Keys without an expiry would wait, and two reads in turn would still be misled. |
| Delete by the slowest cell's time | One slow cell would keep all keys late. |
| Put cells in doubt that are over 2 s apart | No time to live could be set there, and smaller differences would be left. |
| **A commit on several keys relies on no item that the fastest cell would have deleted** | Chosen. Only commands that depend on the difference wait. |

Each answer about the time of day carries the time by which its server deletes, and the coordinator's servers pass on the latest. That is an agreed time, so one wrong clock doesn't move it. A first draft learned of a step only at the next question, up to 4 s later. A server now tells of a leap at once.

## Notices

An entry that found a key alive can reach both followers after the expiry, and they answer meanwhile ([bug 426](bugs/426-reads-in-turn-miss-a-commit.md)).

| option | verdict |
|---|---|
| Locks near each expiry | We had built that. A rate limiter was 47 times slower. |
| Followers answer only after a fresh word from the leader | All reads would stop for each election. |
| A router remembers the last expiry that it has shown | It misses a client with two gateways, and in a cache every query would need leaders. |
| Followers refuse an entry that comes too late | It changes Raft, and the same leader could be elected again and again. |
| **The first such entry only names its keys, and followers leave those to the leader for 2 s** | Chosen (`cell/src/state/commits/notices.rs`). A busy key pays once, and holds no lock. |

It also mended [bug 390](bugs/390-expired-key-waits-for-an-election.md), since followers now know which keys a silent leader can't have written.

## A time to live in doubt, three times

1. The commit waited with its keys locked, so such commits went one at a time ([bug 356](bugs/356-doubt-locks-plain-keys.md)).
2. It was decided at once, from the late end, and only confirmed later. That passed the case. But others could see a life that hadn't begun, and the simulation's new plots failed in 22 of 60 seeds.
3. **It waits first, holding nothing, and brings that time along.**

## After a long step back

Setting the cell's time back let `TIME` go back, and showed a twin beside one that had gone early (bugs [261](bugs/261-script-time-goes-back.md) and [211](bugs/211-entry-dated-before-an-expiry.md)). These were weighed by argument.

| option | verdict |
|---|---|
| Let the time stand still until the clocks catch up | `TIME` would be wrong for an hour, and nothing would expire. |
| Stay in doubt until an operator sets the time back | It needs the least code. But no time to live could be set, though no answer had relied on the wrong hour. |
| Delete the surviving twins | It would mend a wrong answer with a loss. |
| **Set the time back, keep the two times that answers relied on, and refuse what could contradict them** | Chosen. |

The two are the latest that a script saw, and the latest expiry for which a key was deleted. They are stored, and go along with keys that move. `huddle admin accept-clocks` raises a count in the map, and times with an older count are dropped.

A model testing this found that an order was lost if it came while the step was still in doubt, and that `EXEC` called the refusal `FULL`. The order now waits for the doubt to end, and `EXEC` gives the refusal as it is.

The count was first a new field of the map, so no folder of 0.6 opened, as the same model found. We had taken the map's shape for format 9's, and hadn't run the fixtures. It now shares the byte of `uses_panels`.

The refusal is wider than it need be. A query knows the last 32,768 expired keys, until a restart, but a commit suspects every absent key. And a key that was set after the step back is no twin, which nothing records.

## Checks

The simulation's `--workload clocks` makes one server's clock a day off, step or drift, under all other faults. It judges every life by the true time, within 100 ms.
At first it found none of 0.6's three losses. A transaction takes the latest time of its cells, so a sound cell hid a slow one, and chance seldom lined the faults up.
Every other hundred seeds now run on one cell, with one of three plots (`transactions/clock_plots.rs`). A test plants each of 0.6's three rules, and requires that it is caught.

The workloads of commands leave every clock wrong to the end. Only if their last reads then fail, with clocks that may be over a second apart, must each key be read alone that no clock has shown as expired. All but one clock are then set right, and every key is read alone. A key in mid-move shows no expiry, so that choice waits until it is adopted: one seed had taken such a key for a lasting one. Then all are read together. Only if that fails, and a cell reports a step back, are the clocks accepted first.

The audit's `frozen_leases` and `frozen_holders` stopped only the monotonic clock. A server takes that for a step of its time of day and serves nobody, so no planted bug showed. They now also stop both clocks.
`frozen_leases` then caught `ReadWithoutCheck`, and `frozen_holders` caught `DismissWithoutFence`. It still passes with `UseUnconfirmedBundle`, probably since its gateways hear of the fence with other replies.

## What is left

- The rest of [bug 258](bugs/258-two-fast-clocks.md), which takes most clocks to be wrong.
- The rest of bugs [260](bugs/260-snapshot-misses-a-commit-before-expiry.md) and [426](bugs/426-reads-in-turn-miss-a-commit.md), which takes cells whose clocks differ.
- A wait: [bug 457](bugs/457-notice-waits-for-an-election.md).
- A command that fails for a doubt says only `UNAVAILABLE`, and the status shows each clock's error but not the doubt.
- A read's time and a copy's last second are still separate rules. A script's wait for the slowest clock is outside the simulation.
