# 542. Given-up servers pass their roll call if a seat changed hands just before

**Fixed.** We found it while we scripted [bug 541](541-roll-call-spares-beside-a-drain.md). By reading, release 0.7 has it too.

**How it showed.** In a scripted test, a running server was replaced. It and one peer stopped before they had heard of that, and a recovery later went on from those two. It counted their cell as silenced.
The other servers then booted. By their map the successor and the third server answered for that cell, so all other cells served a new gateway. The mirror image failed too: a recovery reached the successor and one peer, while the leaver and the third server had the older map.

**Cause.** While a seat changes hands, the cell has four servers, and two pairs of them needn't overlap. Raft never relies on such a pair, because a successor must hear two earlier holders before it takes part. The roll call and the plan asked only for a disk with entries, which a successor copies beforehand.

**Fix.** A successor counts for neither until it has caught up in its seat.

**Tests.** `crates/node/tests/cluster/other_maps.rs`, with the planted bugs `AnswerRollCallAsNewHolder` and `CountOnNewcomers`.
