# One time of day for a commit

[A cell's time](a-cells-time.md) has since replaced the limits of one second, and moved the instant at which the time is taken.

## The problem

Each share judged expiry by its own entry's time ([bug 192](bugs/192-expiry-in-mid-commit.md)). So a transaction could see one of two keys that expire together, or run although a watched key had expired.
Working it out showed a second half, which nobody had reported. `MULTI; SET a 1 PX 100; SET b 1 PX 100; EXEC` gave the keys expiries that differed by the time between the shares, so even a correct `MGET` later saw half of that write.

The time must lie where all keys are locked. With an earlier one, somebody who knows that a lease has expired can write a key, and the lease's watcher then commits on top of that.

## Options

These were weighed by argument. Only the last was built.

| option | verdict |
|---|---|
| The router picks the time beforehand | It has no clock that anything may rely on, and the time is from before the locks. A cell would also have to remember when each absent key expired. |
| The router picks a time in the future, and the Decide waits for it | It needs a guess of how long the Prepares take, and every commit pays for the guess. |
| Each share reports for how long its run holds, and a late Decide fails | Sound, and free in the usual case. But a retry is no likelier to succeed: of 1,000 counters that live for a second, one expires in every millisecond. |
| Lock all keys, then take the time, then run | It always gets through, but takes three entries in a row for every commit, where two do. |
| **The third, and the fourth after it has failed once** | Chosen. |

The fourth needed no new request. All shares are prepared, those that don't hold until the latest one's time are prepared again as of that time, and the Decide has no keys.
So the usual commit still takes two entries in a row. One that meets an expiry takes at most five, and so does one that writes and asks for a `PTTL`. Blind writes rely on no expiry, and never take that way.
A time to live is shifted when its share is settled, by the time in the verdict.

## Clocks that differ

The commit's time is the latest of its cells', since a faster cell may already have deleted a key. That leaves a key in a slower cell whose expiry lies between the two clocks.

| option | verdict |
|---|---|
| Delete it early | Always live. But a cell whose clocks are a day ahead would erase a day's keys in healthy cells. And the next commit, on slow cells alone, would see its twin without it. |
| The slower cell adopts the time, as a hybrid logical clock does | Consistent, but one wrong cell then sets the whole cluster ahead, for good. |
| **Keep the locks, and wait until its own cell has reached the expiry** | Chosen. The wait is at most the difference between the clocks. Beyond the attempt's patience the commit is refused, with nothing done. That takes two wrong clocks in one cell. |

A clock that is set back by a second or more across an expiry can still show one of two twins, even within one cell. A cell remembers the latest expiry that it has deleted ([bug 211](bugs/211-entry-dated-before-an-expiry.md)), but doing so without that bound would be the second option again.

## Queries

We believed that queries were right already, since an expiry counts as a change and makes them ask again. An independent check found otherwise within minutes: 3% of reads near the expiry saw some twins only.
The cell that was asked again said "unchanged" for an item that was due and not yet swept. Our test had delayed a cell for 300 ms, by which time the sweep had come, and the simulation's twins were read only by commits.

Judging expiry before "unchanged" would mend that, but only among equal clocks, and a query on keys that keep expiring would then never end. So a read reports its times as a share does, and later rounds go by the query's time.
Its own deletes don't move that time, and from the fourth round its holds keep the sweep away. It waits at most a second for a slower clock, and then answers as it is. Refusing would let one cell's wrong clocks stop reads of a whole cache.

## What went wrong

The first draft ran a share again at the later of the commit's time and its own. That moved the commit's time, so two shares with dense expiries would have chased each other for ever.
A share whose keys are locked may run as of a time in its past, and now does.

## Checks

`commits::expiry` in the node's tests has one key expire in each millisecond, with either cell 200 ms ahead. The simulation's `--workload expiries` keeps four *twins* under all faults, and catches three planted bugs.
Its cells' clocks differ by 30, 150 or 800 ms, each for a hundred seeds in turn. Later finds were bugs [197](bugs/197-follower-dates-an-expiry-early.md), [198](bugs/198-times-to-live-of-different-times.md) and [199](bugs/199-move-takes-an-expiry-back.md).
