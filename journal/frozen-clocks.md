# How does a read stay right when a clock stands still?

**The problem.** A virtual machine that is frozen, or moved, may wake with its clock where it was. Its leases and copies then seem to hold,
although its cell has long gone on without it ([bug 42](bugs/42-frozen-clock-gives-old-values.md)). Quorum reads are safe, but they double the fan-out, and keep no copies.

## What any cure must do

Two servers of a cell must be able to save a write while all else is paused. They tell nobody outside. Take a read that begins afterwards, and hears from neither of
them, directly or through others. If everybody that it does hear from was frozen meanwhile, it can't tell this run from one with no pause and no write.

So for every key, a copied one too, word from two of its cell's three servers must reach the query after it began. What we can choose is who asks, and how many reads share the question.

## The cure

**A server answers once a peer has vouched for it.** The [read checks](reads-without-a-leader.md) of elections now serve every read. One is under way at a time, and all reads that
arrive meanwhile share the next. The router still asks one server of each cell.

*Why it is safe.* A write that was acknowledged before the read arrived is on two servers, so on this one or on the peer that answered. The check passes only if this log
is as up to date as that peer's, so this one holds the write. A read of a key that an unapplied entry touches waits for that entry.

**A leader's check can say more.** If the peer is in no later term, no later leader had been elected, and the table alone is the latest. Scans, counts of keys and
renewals of copies' leases wait for that. So do the coordinator's replies to heartbeats, and to orders that change nothing.

**A copy answers once its cell has confirmed it.** A query notes which renewal its gateway sent last, and uses a copy only after a later one has been answered. A mirror does the same. Again one is under way for each cell, and all queries share it.
The query's other keys are asked for meanwhile. After three times what confirmations have lately taken, from 50 to 300 ms, it asks the owner instead, and no other query waits for that cell until it answers.

*Why it is safe.* The leader answered after the query began, and had made sure that it still led. It applies a write to a copied item only after a revocation, or after the lease has
run out by its own clock. The answer counts the revocations, and a lease that has run out is replaced and not renewed. In either case the holder drops the copy before it looks. A frozen leader only waits longer.

Neither argument reads a clock. Renewals, and pings beside 0.3, are told apart by the times in them, which their sender keeps rising even if its clock stands.

**During an upgrade** the same messages do. A read of 0.4 gets a check, and only `--trust-clocks` needs format 7: below it, servers and mirrors check all the same. 0.3 knows no read checks, so at format 5
followers send readers to the leader, which checks with a ping. An old *program* still trusts its own clock.

## A whole cell that was frozen

*This was 0.5's cure. [The router's guard](the-guard.md) has replaced it.*

Its servers vouch for each other, though the cell may have been [written off](bugs/98-frozen-written-off-cell-serves.md) meanwhile. By the argument above, word from outside must reach the request after it began.
So other cells *countersign*, two servers of each: they have passes, and their maps still have this cell. A write-off makes no key absent until two servers of every other cell have synced it, so one of any two would refuse.

The question goes out beside the read check, and all that wait share it. A write's reply waits likewise. The signers get no keys, and don't count in the fan-out. The coordinator has no part in it.

Cells that were frozen together would sign for each other. So it takes enough to make half of all, as for a pass, but at most three. Any cells will do.

### Beside 0.3

That program has no question about another cell, but two of its habits make one. A replica sends a stranger's token back as stale, which shows that it spoke after the request arrived.
The asker then claims a later map, and is greeted with the version of the other's. If that is its own, it counts as a signature.

No greeting says which question it answers. It is fresh only because it *follows* the token. 0.3 sends on one connection at a time, and a server closes the earlier one when it takes the next, so its messages can't swap places.

0.3 doesn't say whether it has a pass, or has rejoined, nor does 0.4 check the latter. And a coordinator of 0.3 doesn't wait until its write-off is spread. So two such servers of one cell that both lack the write-off would sign.

### Why not half of a large cluster

Whichever cells a request hears from may have been frozen and written off with its own. So nothing less than half of all, for every request, reaches [the limit](recovery.md#what-no-rule-can-do).

- **Fixed signers, and a write-off that is refused if it includes them,** don't help. A cell and its signers may really be lost together, so the order needs a way out, and the operator can't tell dead from frozen.
- **Each server asks half of the cells.** That is 660 messages for each read check, with 1,000 servers.
- **One hub asks for all.** We built this. Two servers of a hub cell signed for each asker, and one of them only after half of the cells had signed for the hub. All who waited shared that round, so traffic grew only with the cells.
  A silent hub was replaced by the next in a fixed order. In tests, six frozen cells of 13 answered nothing, and a hub's death cost 0.3 s.

The hub needs far more CPU than any other server, and every read of the cluster waits for it. These are debug builds and `tallow,scale=0.01`, on an overloaded machine that gave the cluster about 1.5 cores.

| servers | load | one signing cell | a hub |
|---|---|---|---|
| 48 | 32 clients that wait | 950 and 580 queries a second | 450 and 400 |
| 150 | 32 clients that wait | 590 and 320 | 105 and 16 |
| 150 | 200 a second | p50 10 ms, no error | 631 errors in 6 s |
| 150 | 30 a second, with a hub that is asked less often and given up later | p50 10 ms, no error | 144 errors in 6 s |

So it was undone: a large cluster must work when it is short of CPU. It wasn't measured with a machine for each server.

## What else rests on clocks

| what | when a clock stands still |
|---|---|
| writes, moves, `WATCH`, a script's result | They are judged in the log, so no clock matters. A script's snapshot is a read. |
| the move budget | A permit cools by the coordinator's clock, which is then slow, so fewer items move. |
| the roll call | A pass runs by its holder's clock, so answers are also countersigned. A leader vouches for another cell only after a check, unless the asker runs 0.4. |
| rejoining | An empty disk relies on a peer that says it leads. So a leader says that only after a check, or beside an exclusion, which rules out a successor (`replica/src/replica/lead_proofs.rs`). |
| expiry | A leader whose time of day is behind expires keys late, as with any wrong clock. |
| `huddle status` and the dashboard | A thawed coordinator's leader may show its old figures for one lease. |
| gateways with `--trust-clocks` | They may give old values. No other gateway does for that. |

## What it costs

These are medians of three short runs of release builds, with 18 servers and one gateway on a quiet machine. The first three rows are of `cdafb98`, so they include what the other fixes of 0.5 cost.

| `tallow` | fan-out at 2,000 a second | p50 and p99 then (ms) | rate of 32 clients that wait | its range |
|---|---|---|---|---|
| 0.4 | 1.69 | 0.8, 1.7 | 20,400 | 18,200 to 23,400 |
| 0.5 | 1.78 | 1.7, 4.8 | 3,600 | 3,400 to 4,000 |
| 0.5 with `--trust-clocks` | 1.77 | 0.9, 2.0 | 18,200 | 17,400 to 20,000 |
| 0.4, measured again | 1.65 | 0.9, 1.9 | 16,200 | 13,300 to 20,100 |
| 0.5 at `118b5c0`, where two cells countersign | 1.63 | 2.8, 9.9 | 3,300 | 3,100 to 3,300 |

    huddle up --servers 18 --dir shop --port 6400 [--gateway-arg=--trust-clocks]
    huddle bench builtin:tallow,scale=0.03 --gateway 127.0.0.1:6400 --rate 2000 --warmup 15 --seconds 5
    huddle bench builtin:tallow,scale=0.03 --gateway 127.0.0.1:6400 --load none --warmup 2 --seconds 6

- A read waits for one or two round trips inside its cell. A copy waits for twice that, and so needs its cell's leader to be up. With `--domain`, these cross zones.
- Reads that share a check are answered together. A router with 6 MiB of replies unsent is refused the rest, and asks again.
- A server's node thread answers all such reads, whatever its `--threads`.
- Of 900 simulated surges (`--surges --first 150 --seeds 900`), 4 missed an aim, one of them with clocks trusted. Bug 77 is such a miss, and may have become likelier.
- A leader answers up to one renewal in each round trip for each holder. That is far less than the reads, unless there are many gateways that each ask seldom.
- The reported fan-out leaves out the vouching peer and the confirming leader, which get no keys and work for no one query. A query that copies answer still reports 0, although it has waited for servers.

## What lost

- **Replies that carry the server's clock.** Two machines that froze together agree, and so do any number. It narrows the fault and can't close it, by the argument above.
- **Copies that count after any server's reply.** The same: only the item's own cell knows.
- **Watching the time of day for a jump.** It may stand still too.
- **Writes that wait for a paused holder.** That is safe, but one paused gateway would stop them for good.
- **Quorum reads by default.** They double the fan-out.

## Tests

`crates/node/tests/cluster/frozen_clocks.rs` thaws a leader. The simulation freezes servers, routers and mirrors, alone and together, also at formats 5 and 6, and finds old values with each of four planted bugs.

    cargo run --profile checked -p huddle-fault-sim -- --freezes --mirrors --plant UseUnconfirmedCopy
