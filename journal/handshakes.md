# Handshakes in a large cluster

**The problem.** With mutual TLS, 399 servers started cold under 32 closed-loop clients answered 22 to
157 queries a second, against 44,000 without it. At 12 servers TLS cost only 40%.

A cold start opens about 50,000 connections: each of 32 routers to every server and every leader, and
each of 133 leaders to every other, as soon as items move.

**Our guess** was a livelock, in which handshakes time out and are repeated for ever. It was half right.
Half of the calls were repeats, but the cluster did get through, after 25 s. The benchmark had stopped
waiting at 14 s. A profile then put 40% of the machine in P-384 arithmetic. We had taken both libraries'
defaults, and both are P-384: `rcgen`'s for keys, and the first key exchange of `rustls` with `ring`.
`ring` has no fast code for that curve.

    VERBOSE=1 scripts/compare.py --servers 399 --rows steady --systems tls --closed-only --rounds 1 \
        --seconds 3 --warmup 60 --settle 2 --hours 1

One run each, on 32 cores of which other work took about a third. Calls are the rise in `PassiveOpens`
of `/proc/net/snmp`.

| option | loading took | failed queries | gathered after | calls |
|---|---|---|---|---|
| P-384; a handshake gets 1 or 2 s (`1f52598`) | 3.0 s | some, in the first seconds | 28 s | 119,000 |
| its time doubles each time that it runs out | 2.6 s | some | 22 s | 62,000 |
| and X25519 with P-256 keys (`--settle 25`) | 0.5 s | none | 21 s | not counted |

**We kept both changes.** The curves are the usual ones of the web, at 128 bits of security rather than
192. An operator's own P-384 or RSA certificates still work, and then the doubling is what matters.

Calling again never helps once TCP has connected: the other machine is up, and its process is paused or
busy. So only TCP's own connection keeps a short, fixed limit, which is what ends a partition quickly.

**Not built:** a cap on a process's handshakes at one time. A few paused servers would hold all its
places, and keep it from reaching healthy ones.
