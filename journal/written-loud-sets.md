# Why did a loud set that is also written collapse its cell?

**The problem.** We met it while rehearsing the release's five-minute run. One of `tallow`'s sets, already gathered, suddenly takes a third of the queries.
If it takes none of the writes, [copies](loud-copies.md) carry it, and the p99 doesn't move. But a set that is read that often is usually written as often, and then
**two fifths of all reads failed for as long as it lasted,** while the median server was a quarter busy. With 8 gateways it hadn't shown.

These runs have 120 one-core servers and 48 gateways on two-core machines. The set gets 8,000 reads and 800 writes a second. Each row is one run, and `4108d76` has the switches.

    scripts/peak.py ... --servers 120 --clients 48 'builtin:tallow,scale=1,hours=2 --whole --value-bytes 256 --rate 24000 \
        --warmup 12 --seconds 15 --step 3 --bench="--loud 18+12 --clients 4" --env K_T=1000'

| what was tried | answered a second, of 24,000, in each 3 s | p99 |
|---|---|---|
| the set isn't written (`K_RO`) | all | 82 to 131 ms, as before it |
| it is | 18,900; 8,900; 15,000 | failures |
| mirrors (`HUDDLE_MIRRORS=on`) | 15,800; 11,300; 13,200 | failures |
| 1: revocations in batches (`K_T=1000`) | 13,400; 9,500; 9,800 | failures |
| 1, and 2: a batch costs less; 3: wait for several refills (`K_SH=1 K_MANY=3`) | 14,600; 10,900; 10,300. Again: 22,900; 14,000; 15,600 | failures |
| 1 to 3, and 4: followers cap their redirects (`K_R=5000 K_WAIT=100`) | 18,300; 14,300; 17,700 | failures |
| 4 alone, with no copies (`HUDDLE_COPIES=0`) | 19,800; 13,300; 15,700 | failures |
| **all seven** (`K_F=1 K_WAIT=200` too) | **all** | 279; 499; 185 ms |

Rows before the last had 100 ms for a refill and the old rule for late holders, which that commit has already changed.

## The cause

Only the leader grants copies, and the readers kept it too full to. The busiest servers' counters showed how. Each follower got up to 10,000 reads a second.
Nearly every one met a pending write, and **three quarters were sent on to the leader,** which was too busy to give its metrics. That made its writes slow, so more reads
met them. Its refills came after the gateways had stopped waiting. A gateway then asked for the copy in a read, which only the leader can answer.
And a full leader takes its holders for late ones, and gives them no lease. We read those last three from the code.

## What was chosen

All seven. The runs show that the first four are not enough. **We did not show that each of them is needed:** a run on these machines is dear.

1. **A busy leader revokes in batches** (`cell/src/copies/batch.rs`). Beyond 1,000 messages a second, a write to a copied item waits for the next batch, 50 ms at most.
   Its copies stay valid meanwhile. The leader's messages then depend on its holders, and no longer on holders times writes.
2. **Items that are revoked together share the cost,** when a gateway judges whether a loud item's copy pays.
3. **A query that lacks three or more copies waits for their refills,** for up to 200 ms, and sends nothing.
4. **A follower sends at most 200 readers a second to its leader.** The others go on waiting for the write, for up to 300 ms.
5. **A gateway that awaits a lease or a copy from a leader reads at its followers.**
6. **A refill counts for 400 ms,** and a copy is asked for in a read only if the leader has refused to send it.
7. **No holder is barred while most are late.**

At four times this rate [they weren't enough](loud-onset.md), and the third has changed since.

No answer depends on any of them. An entry is still applied only once every copy of its items has been given up.

**What it costs.** At a leader that revokes much, a write to a copied item takes up to 1 ms longer for each holder. One client that writes such a key again and again,
beside 50 gateways, gets 20 writes a second. Concurrent writes share a batch.

## What we didn't build

**Merging a gateway's queries.** Queries for one set could share a visit, with one in flight at a time. That bounds a cell's reads by its gateways, whatever the writes,
and needs no lease. We think that it is the better design. But a visit would then belong to several queries, which changes what promise 5 counts, and it was too late in the release for that.

## Wrong guesses

- We took the revocations for the whole cause, and built 1 to 3 before we looked at the counters. They changed nothing by themselves.
- We expected mirrors to carry it, since they were made for this. They did no better. They fill through the same leader.
- We expected a small cluster to show it. With 8 gateways and 24 three-core servers, 10,000 reads and 1,000 writes a second of the set all succeeded.
