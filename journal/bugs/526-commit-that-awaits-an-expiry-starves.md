# 526. A commit across cells that must wait for an expiry starves on busy keys

**Fixed.** A model found it while it tested [bug 517's fix](517-prepared-share-passes-for-a-silent-counter.md), and another traced it. Nothing is lost. It is older than [stamps](../stamps.md), which make it likelier.

**How it showed.** In the node's simulated cluster, 48 writes were kept under way for 10 s on three keys of three cells. Two keys kept getting a short life, and every fourth write raised both.
The table has those commits across cells that took effect, and then those that were refused at their deadline. No write to one cell failed.

| life, in ms | `2cd56dcd`, before stamps | with stamps | `2cd56dcd`, beside queries | with stamps, beside queries | the same, if nobody yields |
|---|---|---|---|---|---|
| 1 | 520, 0 | 340, 0 | 444, 0 | 230, **107** | 218, 0 |
| 3 | 499, 0 | 347, 0 | 331, **82** | 209, **101** | 218, 0 |
| 10 | 364, 0 | 268, 0 | 317, 0 | 312, 0 | 294, 0 |
| 30 | 191, **70** | 146, **102** | 163, **77** | 116, **114** | 184, 0 |
| 70 | 998, 0 | 525, 0 | 451, **59** | 254, **75** | 440, 0 |
| 200 | 998, 0 | 525, 0 | 818, 0 | 423, **48** | 467, 0 |

**Cause.** Another cell's clock may be 50 ms ahead unheard. So a commit across cells that finds a key with less left to live must keep its keys until that expiry. If that takes over 20 ms, it starts again with a rank
behind all others, so that a doubt of the time locks no plain key ([bug 356](356-doubt-locks-plain-keys.md)). While the gate's queue is never empty, such a rank never gets its turn, and any other waiter cancels it if it does.
Once it is cancelled, or refused after 1.5 s, it comes back with its own rank. It mostly meets another near expiry then, and yields again.

Queries probably only add the delay by which a longer life comes near its end. Stamps do too: a commit across cells keeps its keys for 19 ms in place of 10, at 1 ms for each hop, which also halves such commits on one hot key.

**Tried.** If nobody yields, no commit fails, which confirms the cause. But all writers then queue behind each wait of up to 50 ms. With lives of 1 ms, writes to one cell fell from 1,154 to 421,
and beside them 5 queries were answered in place of 51. The slowest write took 1.9 s, so a longer queue would fail every kind. We didn't keep that.

**Fix.** We kept that after all. A commit keeps its rank for any wait that agreeing clocks can cause, and a plain write that has waited for a second passes the line. [The line for a busy key](../the-line-for-a-busy-key.md) has the options and figures.

**Test.** `a_commit_across_cells_that_meets_a_near_expiry_gets_its_turn`, in the node's `commits/stamps.rs`, failed before. We haven't tried real processes, nor 0.7 itself.
