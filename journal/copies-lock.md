# The lock on a gateway's copies

## The problem

A gateway's threads [share one set of copies](one-router.md), and every query took one lock to use them. So with four threads a gateway
answered [a fifth less than 0.3's](overload.md#the-peak-without-trouble), and with eight, the default on a large machine, two fifths less. Its cores were partly idle.

A profile of CPU time doesn't show a sleeping thread, so we timed each hold and each wait by its caller, on `tallow` with four threads:

| who took the lock | holds a query | share of the time held | share of all waiting |
|---|---|---|---|
| a new query: count its keys, and look up its copies | 1 | 25% | 39% |
| a request: are copies of its keys wanted? | 2 | 4% | 38% |
| revocations, refills and leases | 0.5 | 1% | 23% |

The lock was free for 70% of the time, and yet each thread waited for 16%. A sleep lasts several times as long as the hold that caused it.
The profile put about two thirds of the long hold in finding copies and taking their values, which changes nothing. The rest is counting, which steers what is copied.

## The options

1. **Spin before sleeping** (`e8c87c4`). It ends the sleeps, but all queries still pass through one place.
2. **Read side by side, and count later.** The copies and the ends of their leases get a readers-writer lock of their own (`copies/src/holder/held.rs`).
   A thread notes what it has read, and counts that when it finds the other lock free, as Caffeine's read buffers do. A request that finds it taken asks for no copies that time.
3. **Shards by key.** Not built. A query of 100 keys would take every shard's lock, and leases belong to cells, not keys.
4. **Copies for each thread,** as in 0.3. Each revocation would have to reach every thread before it is confirmed, and the servers would be 60% busy and not 25%.

## Figures

Thousands of queries a second of `tallow`, in three runs, on a quiet machine of 32 cores. The builds ran in turn, and the first round was slower for all.
No answer was wrong.

    TMPDIR=/dev/shm scripts/gateway_peak.py --program BUILD --warmup 7 --seconds 6 tallow:4 tallow:8:2     # and tallow:8

| | 4 threads | 8 threads | their cores busy | 8 threads on 2 cores |
|---|---|---|---|---|
| 0.3 (`a543db7`) | 13.4, 16.7, 17.2 | 25.6, 30.3, 29.3 | 100% | 6.6, 7.7, 7.9 |
| one lock | 11.3, 14.0, 14.4 | 15.6, 18.5, 18.4 | 62 to 67% | 6.8, 7.8, 8.5 |
| 1: spin | 13.6, 14.3, 14.8 | 21.7, 20.8, 24.1 | 89 to 91% | 6.8, 8.5, 7.7 |
| **2: side by side** | 14.2, 15.9, 15.4 | 30.4, 28.3, 32.3 | 94 to 95% | 6.7, 7.7, 8.8 |
| both | 12.9, 15.6, 16.3 | 29.5, 29.1, 32.2 | 93% | 6.9, 8.0, 8.3 |

We chose 2, and spinning adds nothing to it. In the same round it had 0.90 to 1.06 of 0.3's rate with four threads, and 0.93 to 1.19 with eight.

**Revocations are as exact as before.** One is confirmed only after the copy has left the table, under its write lock. Only the counts are late, and no answer depends on them.
A router without siblings always finds the lock free, so it counts at once.

## What is left

- **With eight threads, fan-out was 1.9 to 2.0, and not 1.5.** Skipped requests for copies may be the cause, or the cluster's moving less at nearly twice the rate. We didn't tell them apart. 0.3 had 4.0.
- **Two kinds of query still wait for the lock.** One of at most 34 keys does if it missed a copy, since it may have to wait for a refill; its own hold is short.
  And among more than 64 routers, every query takes it to choose what a mirror is asked for. Neither was measured.

## A wrong guess

We expected spinning to hurt when threads outnumber cores, and to be enough otherwise. It did no harm there, and at eight threads it won back less than half.
