# One router for a whole gateway

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `router_cost.py`, `cpu_cost.py`.*

## The problem

In 0.3 each of a gateway's threads was a router of its own. It had its own hints, which at Tallow's size are 250 MB, and its own
copies, leases and feeds. So a leader's background work grew with all gateways' threads, and each thread learned alone what was
worth copying. But threads are what makes a gateway fast: one answers about 6,000 queries a second, and eight about 34,000.

## The options

1. **One router task.** The threads only parse commands and write replies, and pass each query to one more thread. It is a
   change of one line: in `Thread::start`, clone the first client instead of calling `sibling`.
2. **Shared tables, and one router for the background** (`ed2d1ed`). Each thread keeps its own queries and data connections. Hints,
   proofs, copies, leaders and what is known of each server's liveness are shared, under locks (`router/src/common.rs`). One more
   thread holds every peer connection. The others leave it errands, such as checking a leader, and wake it.
3. **One whole router under one lock,** with sockets read outside it. It would have shared everything, and changed no logic. We didn't build
   it: we put the router's logic at a tenth of a gateway's CPU, so eight threads would hold that lock most of the time.

## The gateway's rate

One gateway, 48 servers and 64 clients in a closed loop, on a quiet machine of 32 cores. Thousands of queries a second, in three runs of 2 s:

    scripts/router_cost.py --servers 48 --clients 64 --settle 12 --seconds 2 \
        --trace builtin:steady,scale=0.05,hours=1 NEW:8 OLD:8 ONE:8 NEW:1 OLD:1     # and builtin:tallow,scale=0.12,hours=2

| | `steady` | `tallow` |
|---|---|---|
| a router for each of 8 threads (`dc547c7`) | 34.6, 34.4, 34.6 | 21.4, 20.5, 19.1 |
| 1: one router task, and 8 threads | 10.5, 10.0, 9.3 | 7.3, 6.5, 7.3 |
| **2: shared tables, 8 threads** | 31.6, 33.7, 32.9 | 18.5, 16.8, 19.5 |
| shared tables, 1 thread | 6.5, 6.0, 6.5 | 4.4, 4.6, 5.1 |

The first option loses two thirds of the rate. Reading values from servers' sockets is half of a gateway's work, and it all falls on one thread.

**Sharing isn't free:** a gateway that runs flat out is about 5% slower on `steady`. On `tallow` it was 10% slower, but each run there
had another stretch of the trace, at fan-outs from 1.8 to 3.9. In a profile of such a gateway, waiting for the lock on copies took about 1% of its CPU, and the
other locks too little to see. We didn't find the rest; cache lines that pass between cores are our guess.
[Later runs](overload.md#the-peak-without-trouble) found that threads also sleep on the lock on copies, which such a profile doesn't show. [That is mended](copies-lock.md).

## The servers' cost

Four clusters side by side, each with 24 servers and four gateways, at 3,000 queries a second of `tallow`. Three stretches of 10 s:

    scripts/cpu_cost.py --servers 24 --rate 3000 --seconds 10 OLD:1 OLD:8 NEW:1 NEW:8

| | servers' CPU for a query, µs | fan-out |
|---|---|---|
| before, 1 thread | 537, 567, 568 | 1.48, 1.54, 1.50 |
| before, 8 threads | 570, 598, 607 | 1.57, 1.63, 1.60 |
| shared, 1 thread | 539, 559, 566 | 1.49, 1.54, 1.50 |
| **shared, 8 threads** | 534, 558, 565 | 1.48, 1.54, 1.48 |

So eight threads now cost the servers what one does.

**A wrong guess.** We expected a cost to remain, since each thread still has its own connection to each server, and requests from different
threads never share a packet. None shows at this load, where one thread seldom has two requests for a server at once either. A single thread that is
nearly full would share more; we didn't measure that. Shared connections would pass each reply from one thread to another, so we left them apart.

## What had to be shared beside the tables

- **Proofs.** A hint that one thread learns from a redirect is good only with its proof until the move is settled. Without it, the other threads
  would be sent home, and would overrule the right hint.
- **When each server was last heard from.** A write to a leader that has been quiet for a second first asks whether it is alive. With eight
  separate records that would be asked up to eight times as often.
- **One lock for checking a grant and keeping it.** Otherwise a revocation on the other thread could come between the two, and be confirmed
  while the stale copy was still to be stored.

The fault simulation has no siblings. The router's scenario tests (`siblings.rs`) and the audits of real gateways cover them.
