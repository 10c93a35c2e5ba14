# The server's shell

*[Since removed](README.md#what-was-removed), and last in `df4642b`: `idle.py`.*

A server's logic is one state machine. The shell has to feed it from hundreds of sockets cheaply,
stay small enough to run a thousand times on one machine, and never hold unbounded memory.

Timings below come from a 32-core machine that was also busy with builds (load average 60 to 170).
Counts and sizes are solid; treat times as rough.

## One thread, no channels

This is `--threads 1`. Since 0.3, [other threads](reading-threads.md) can answer reads.

Each connection's task calls the node directly, and one more task advances it once for each batch.
We didn't build the usual alternative, a task for each socket with channels to the logic, so we
have no figure for it. What we checked is that there is little left to save. Under
`strace -c -f -p PID`, a leader answering 998 reads of about 100 keys made 998 `writev`, 1,101
`recvfrom` and 1,062 `epoll_wait` calls: three a read, and the rest are its peers' messages.

Reads and their replies have a layout of their own, and everything else is postcard. Postcard would
allocate and copy each key and value. Instead a reply's lengths come first and its values last, so
the sender hands the values to `writev` where they lie, and the receiver slices its one buffer.

## Idle cost

    scripts/idle.py --servers 30 1000 --seconds 6

| servers | ready in | CPU, mean and most | own memory | messages a second | connections | busiest coordinator host |
|---|---|---|---|---|---|---|
| 30 | 0.7 s | 0.13%, 0.23% | 1.0 MB | 16 | 9 | 0.6%, 1.4 MB |
| 1,000 | 9.8 s | 0.18%, 0.33% | 1.4 MB | 16 | 10 | 8.2%, 8.8 MB |

The first run at 1,000 put a coordinator host at 33.8 MB, over the 25 MB that a server may take.
Each new map was encoded separately for every link. Links now share one encoding.

## A healed partition stayed silent

TCP doubles its wait after each lost segment, so a link can stay silent long after the network is
back. We close a connection whose bytes have gone unacknowledged for 4 s (`TCP_USER_TIMEOUT`), and
give a new one 2 s to open. Time from the end of a partition until the server that was cut off is
ready, one run each:

    checks/check_guide.sh target/debug/huddle SECONDS

| partition | TCP's own timers | with the timeout |
|---|---|---|
| 15 s | 12.3 s | 1.0 s |
| 30 s | 24.9 s | 0.9 s |
| 60 s | 48.0 s | 0.5 s |

For the first column, set `UNACKNOWLEDGED_MILLIS_MAX` to 0. The price is that a process which is
paused for 4 s with a full socket loses that connection. The option exists only on Linux.

## What TLS costs

    git checkout 2435b44 && scripts/tls_cost.py --clients 8

That script has since been deleted: `scripts/compare.py --rows steady --systems huddle,tls` measures the same.

Twelve servers, gathered sets, about 100 values of 2 KB a query, closed loop, alternating runs:

| | queries a second | p99, ms | client CPU a query, µs |
|---|---|---|---|
| plain | 12,600, 11,200, 8,900 | 1.9, 2.3, 3.0 | 124, 136, 148 |
| mutual TLS | 8,000, 6,600, 5,400 | 3.5, 4.4, 5.1 | 212, 261, 254 |

So TLS cost 37% to 41% of the throughput here, and about 100 µs of client CPU for each 210 KB.

`strace` showed a TLS reply taking 4 writes and 18 reads, against one of each, and we guessed that
this was much of the cost. It wasn't. A 128 KB buffer under the client's TLS and a 256 KB limit on
the server's took client CPU from 226-240 µs to 194-221 µs, while plain runs beside them also fell,
from 142-149 µs to 110-142 µs. That isn't worth 128 KB on each of a router's 400 connections, so it
was dropped.

## Ports for a local cluster

`huddle up` must pick thousands of ports, get the same ones on resume, and not collide with another
cluster that starts at the same instant. Binding a port and closing it again proves nothing a moment
later. On Linux, `up` keeps each port bound without listening, and sets `SO_REUSEADDR` only *after*
binding. Its own server can then listen there, while another cluster's probe fails, even when that
server is dead. Elsewhere it falls back on a random starting point.

## Left as it is

- Without TLS, anybody who can reach a server can use up the connections that it allows routers.
  Servers keep a share of their own, and memory stays bounded.
- A restarted server checks its whole disk before it answers on any port, `/health` included.
