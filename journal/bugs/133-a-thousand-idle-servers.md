# 133. A thousand idle servers use over ten times the CPU that they did in 0.4

**Fixed.** It came with 0.5's fixes. Found by the audit.

**How it showed.** The audit's `thousand`, at `fdbb06d` with seed 40927, never had all servers ready after its first restart. Other work left it about 8 cores of 32.
On a quiet machine, 10 to 15 s after `huddle up --servers 1000 --threads 1`, `118b5c0` used 18, 21 and 27 cores with no client. 0.4 used 1.7 to 1.9. Later moments weren't measured.

**Cause.** The roll call of [bug 29](29-written-off-while-cut-off.md): each leader asked over half of the others for its pass, and at first all three servers of each.
We counted in virtual time, with 999 servers. A link is one server that sends to another, and so a connection.

| | before | after |
|---|---|---|
| roll calls and answers between cells, a second, at rest | 62,300 | 1,000 |
| all messages a second, at rest | 85,900 | 22,900 |
| links at rest | 113,900 | 4,700 |
| links in the first 8 s of a new cluster | 241,700 | 9,300 |
| links in a cold start | 252,200 | 7,300 |

**Fix.** From 24 cells on, the calls go through a [collector](../recovery.md#collectors). What counts as a pass is unchanged.

**What is left.** The calls still grow with the square in formats 5 and 6, and while fewer than two of the six collectors answer and none has enough. The bytes always do: a caller is sent a list of its vouchers.
With the fix, a thousand idle servers use 3.3 cores, where 0.4 uses 1.9.

**Test.** `crates/node/tests/cluster/idling.rs` counts messages. `collectors.rs` loses collectors and half of the cells, writes off cells that call through one, and repeats old answers.

**Cost.** Format 7 adds `Collect`, `JointRollCall`, `JointAnswer` and `Collected`. A pass takes up to 0.5 s longer to come. While all six collectors are out of reach, a follower can't keep the pass
for a leader that is cut off, and a cell without a pass waits 6 s and up to 0.25 s for each cell. A cell that reaches half of the others loses its pass if two collectors answer it, and none of the six reaches that many.

**Review.** A tester ran 72 real servers, once each with the fix and before it.

| | before | after |
|---|---|---|
| a cell restarts while three collectors are dead | 1.0 s | 3.3 s |
| the same while all six are | 0.9 s | 11.4 s |
| the collectors reach under half of the cells for 15 s | no stall | several cells stop for 9.7 s |
| cores that 150 idle servers use (0.30 in 0.4) | 0.56 | 0.42 |

Those waits were kept: to ask all cells sooner brings back the calls that grow with the square, just when the cluster is slow or half down.
The tester found [bug 147](147-override-outlives-its-need.md). About 300,000 checked operations had no other wrong answer.

**In 0.6.** Roll calls and collectors are gone: [routers guard](../the-guard.md) instead, and only when they have work. An idle cell's messages don't grow with the cluster (`crates/node/tests/cluster/idling.rs`). That hasn't been measured on a thousand real servers.
