# How do all leaders come to ask one sound counter, and what does a query do without one?

[Stamps](stamps.md) were meant to cost only time when they are missing. Testers of `09068f24` showed seven cases in which they cost answers, or most of the writes, on a cluster whose cells were all healthy: bugs [626](bugs/626-queries-give-up-early.md) and [627](bugs/627-leaders-choose-a-bad-counter.md).

## Who chooses

The coordinator names the counter in the map (`crates/coordinator/src/counting.rs`). It keeps the present one unless another is better by these, in order: it isn't silent, it wasn't blamed in the last ten minutes, it wasn't dismissed, and it is an idle spare.

Each leader's report says whether the counter was prompt, slow or silent. One leader that finds it silent for 0.75 s gets it blamed, since that leader is using another. Slowness takes half of the leaders that asked, since it may be a leader's own.
After a blame the coordinator takes no other for 1 s, and that pause doubles up to 64 s. A leader leaves a counter by itself only while that is silent, as before, so a death costs one wait of 0.2 s even without a coordinator.

The others were only argued.

| option | why it lost |
|---|---|
| The coordinator's leader is the counter. | That thread also runs the hub, and hot queries would fail with it. |
| Each directive names the counter. | Every new leader would use the wrong one until it had reported, and a rolling restart makes many. A roll call must also ask the counter, and has only the map. |
| Each leader keeps away from a late counter for ever longer. | In an overload all counters are late for somebody, so leaders would part just when locks cost most. |
| The map lists the servers to pass over. | Every death would make a new map, and every return would move the counter. |

The name lies in the high bits of a number that the map already stores, so earlier maps and the coordinator's earlier entries decode as they did.

## What a query does

It goes on until its deadline, with locks. The danger is that of 0.7: if the counter dies in an overload, every hot query locks. So one that a cutoff has held back gets no further attempt, and one that lacks stamps still pauses for 0.5 s before it ever locks.

## What it costs

- Nothing is added to a read or a write but a subtraction and an addition for each request for stamps. A report has up to eight more bytes.
- A change of counter is a new map for every server.
- A slow counter keeps writes waiting until the next reports, which is a second or two, where a dead one costs 0.2 s. While the coordinator is down, it stays.
- A query that can never be answered now takes its whole deadline to fail, and may lock its keys several times.
- A counter in a busy cell still answers from that cell's thread. It is replaced only if most answers take 0.1 s.
