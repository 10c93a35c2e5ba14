# Should a router with a backlog use witnesses or checks?

**The problem.** Routers share a full network by the delay that each sees. A read with a check crosses the queue three times, and one with a [witness](witnesses.md) once.
Behind a queue, only a router with about eight queries at once used witnesses. So one that fell below that saw three times the delay, cut its limit, and stayed there.
The trace of one simulated surge showed it ([bug 354](bugs/354-witnesses-starve-checks.md)).

**The options.** The figures are the share of capacity that was answered, of which the simulation requires 0.8. The options were built on `70c08449`.
The last two columns are of 32 surges, or of 36 for 0.6, from the first seeds of this command:

    cargo run -p huddle-fault-sim -- --freezes --bundles --surges --trace --first SEED --seeds 1

| a router whose queries have long been waiting | the failing seed | lowest of the others | their median |
|---|---|---|---|
| in 0.6, whose seeds draw other runs | | 0.97 | 1.08 |
| chooses as any other does | 0.80, just under | 0.95 | 1.01 |
| uses witnesses | 0.78 | 0.58 | 0.79 |
| counts as busy, and so uses witnesses and pings lazily | 0.99 | 0.90 | 1.00 |
| **asks for checks** | 1.03 | 0.95 | 1.01 |

Witnesses alone failed 16 of those surges, probably because a quiet router's pings take up the network. Checks need no pings, and a router behind a queue
[already turned to them](overload.md#one-gateway) whenever a write came between an answer and its witness.

**What the figures leave out.** The simulation charges nothing for messages between servers, so it flatters checks. Their cost in a real surge wasn't measured.

**A wrong guess.** We suspected that making every query a snapshot had made surges dearer. But only three queries of that whole run asked again for that reason.
