# Which of a write's messages and turns can go, and how does one counter serve 133 leaders?

**The problem.** Through 70 quiet gateways a lone `SET` took 21.4 messages, where 16 were wanted. It cost the servers about 2,500 µs, against an aim of 1,000. The counter had to bear 30,000 writes a second where a message costs 60 µs.
And an idle server was to cost a quarter of what it did in 0.7. [Local cuts](a-writes-wake-ups.md) had gained little.

**The count is met by our sum, which the script with 70 gateways has yet to confirm. The CPU of a write is not met, nor is the idle server's.** [The figures](#what-each-step-gains) come last.

## Every message of a lone write

We counted each server's output by its kind, at 100 `SET`s a second on 48 servers. Messages that leave in one write are one packet, and wake their receiver once.

| | before | now |
|---|---|---|
| the commit and its reply | 2 | 2 |
| an append and its acknowledgement, for each follower | 4 | 4 |
| the request for a stamp, and its answer | 2 | 2 |
| the word to apply, for each follower | 2 | 2 |
| the check of the lead, and its answer | 2 | 1: the question rides with that word |
| keepers, before the reply | 1.3 | 0: the word rides with the request for a stamp |
| keepers, with heartbeats | 0.5 | 0.3 |
| **in all** | **13.8** | **11.3** |

A gateway that hasn't written to the cell for a minute first asks for a *mark*, which takes two more. We left that. An older mark is safe, but a write that a fault made the gateway repeat would then more often end as `UNKNOWN`.
The rest of the 21.4 came from the debug build on a crowded machine, we believe: followers that are late are pinged, and checks that are late are asked twice.

### Followers get the stamps before the leader has confirmed them

A leader must show that it still led when its stamps were issued. A follower that gets them in the leader's term knows just that, since the two of them had voted in no later term by then.
So the word to apply leaves as soon as the stamps have come, with the check. Followers now apply two hops sooner, and before their leader, whose readers have waited since it asked. That also shortens the wait of reads that meet a write.

Stamps in a message count only if the replica has admitted it. Before, they were taken on their term alone, which was harmless while all were confirmed. The simulation now compares stamps with real time when a replica *takes* them, and no longer when they are sent.
It catches `ReleaseBeforeIssue`. It didn't catch a follower that takes a deposed leader's stamps, in 270 seeds, even once it froze leaders while their requests were held up. A replica ignores stamps that are behind its last, and a busy cell soon has later ones. So only a scripted test, in which no later entry gets a stamp, catches `TakeDeposedStamps`.

Our first version let the follower apply before it answered the check, so the two applied in turn. A test of heavy moves showed that. The answer now leaves before the turn.

### The counter is a keeper

The word of how far a log has got goes to the counter, in the packet that asks for stamps. It counts once that request is answered, so it is known to have arrived, which a keeper's never was.
At first the request was urgent and the word was not, so on a backed-up link the answer could come before the word had left. Both are urgent now.
Entries without a stamp, a counter in the same cell and a collector leave it to the keepers, as before. A roll call now asks the three candidates too, and a scripted test catches `RollCallOmitsCounter`. A heartbeat tells three keepers and not six, so all still know within two.

## Collectors

A request costs the counter two messages, so 8,300 a second fill a slow core. Leaders then batch by themselves, but each waits 16 ms behind the other 132, and the counter's server can't serve its own cell.

| option | verdict |
|---|---|
| Stamp only the keys that queries have doubted. | [Tried before](stamps.md#ideas-to-make-it-smaller): queries failed, since their other keys need stamps too. |
| Tell leaders to ask less often. | 133 leaders would each wait 33 ms. |
| Always ask by way of a relay. | Every write pays two more hops and two more wake-ups, for a load that few clusters have. |
| **Do so while the counter is crowded.** | Built (`node/src/stamps`). |

A counter says that it is crowded above 4,000 leaders' requests a second, until they have halved. With 25 cells or more, leaders then ask a *collector*. The cells form as many groups as each has cells, and each collector keeps to its share of those 4,000.
So on 399 servers, 13 collectors each send one request in 3.25 ms, whatever the rate of writes. At 30,000 writes a second, that is 48% of a slow core for the counter, and at most 33% for a collector. **Those two figures are computed: 133 real leaders haven't run.**

A collector asks only after a leader's request has come, so the stamp is still issued while that leader's readers wait. The simulation catches `CollectForSentRequest` in 19 seeds of 150.
If a collector is 60 ms late, the leader asks the counter too, and turns to its group's second collector. So a collector's death delays a dozen cells' writes by 60 ms once, and loses no stamp.

## Brief turns

On `tallow`, the servers' CPU had grown by a third since 0.7. Two profiles, taken on an overloaded machine, agree on why: reads now wait for a *check* where they had a witness. A query woke nodes 7.7 times instead of 5.3, and each check took three whole turns.
Turns, without the reads that they answer, had grown most. A write took eleven.

Last time we kept a turn whole or left it out, for fear of a forgotten part. A *brief* turn (`cell/src/brief_turns.rs`) now runs only the log, the stamps, the waiting reads and, after a revocation, the bundles. It hands over to a whole one as soon as an entry can be applied, or anything else has changed that other parts follow.
Every ping still brings a whole turn, so a forgotten case costs one ping's interval at most. A lone write now takes three whole turns, one for each replica that applies it, and a checked read none. A peer answers a check without any.

The simulation follows one brief turn in 20 with a whole one, which must do nothing. That at once found two forgotten cases, the names of missing keys and bundles' signs. Wider seeds later found a third, a follower's report of reads under LRU. It catches `EndTurnTooSoon`.

## Idle servers

An idle server woke 28 times a second. Six of its messages were the greetings that bundles had added since [the last count](calm-servers.md), and its own chores had five timers.

- **Chores ride on pings.** Greetings, heartbeats, reports and rounds of clocks are done at the last ping before they are due. They then share its wake-up, and its packet.
- **A leader that has been asked nothing for 3 s pings every 200 ms.** Leases stay at 600 ms, so a death is noticed no later. A follower's lease now also counts the time for which its request has waited, or it would lapse between two pings.
  The price is that an *unused* cell's leader is deposed by a stall of 400 ms, where it took 500. The first request ends that.

A quarter would need longer leases, and so slower elections. We still think that the wrong trade.

The new phases of the chores upset two tests, and each showed a flaw that was there before, we believe. A coordinator's seat could go to a server that had just been replaced and switched off, since a spare that copies a cell counted as replaced too.
And a leader whose entries each took 250 ms stepped down in half of the phases that we tried, because it blamed its followers for pings and answers that had waited for its own turn. With both excused, all twenty phases pass.

## What each step gains

    PYTHONPATH=scripts journal/runs/writes/cost.py PROGRAM... --rest 3 --seconds 3 --cases idle set:2000
    PYTHONPATH=scripts journal/runs/writes/cost.py PROGRAM... --seconds 3 --settle 10 --cases tallow --up='--copies 0 --gateway-arg=--threads=8'

Each row adds one step to the one above, on 48 servers and 32 cores. These are all three runs, in which the builds took turns, and the host was busy during the first. CPU is the servers', in µs. The machine's speed drifted by as much as a step gains, so the counts say more.

| | a write, at 2,000 a second | over the gateway's CPU | its packets; nodes' sleeps | an idle server, each second | its sleeps |
|---|---|---|---|---|---|
| before | 2,514; 2,529; 1,952 | 9.9; 9.5; 10.0 | 15.5; 12.2 | 4,027; 4,496; 3,407 | 28 |
| shared packets | 2,098; 2,331; 1,937 | 9.5; 9.2; 9.7 | 13.6; 10.7 | 3,661; 4,541; 3,367 | 27.5 |
| brief turns | 1,946; 2,236; 1,690 | 9.1; not kept; 9.2 | 13.7; 10.9 | 3,939; 4,708; 3,528 | 27 |
| chores on pings, and quiet leaders | 2,277; 2,113; 1,764 | 8.9; 8.8; 9.1 | 13.4; 10.6 | **1,938; 2,332; 1,823** | **12.2** |

Those packets include the client's two. **So a write is 10 to 15% cheaper, and takes about 2,000 µs. An idle server takes half of what it did.** The last two steps weren't timed apart, nor were 399 servers.

| `tallow`, in a closed loop | queries a second | the servers' CPU | over the gateway's |
|---|---|---|---|
| before | 9,236; 15,624; 16,822 | 1,283; 991; 946 | 2.66; 2.68; 2.65 |
| shared packets | 8,811; 15,369; 11,216 | 1,312; 1,015; 1,392 | 2.58; 2.54; 2.62 |
| all steps | 7,995; 17,696; 15,194 | 1,312; 882; 1,008 | 2.58; 2.53; 2.46 |

**That shows no gain in the rate.** The clusters had gathered for only 10 s, and differ by more than the builds do. No answer was wrong, and no measured query failed. One warm-up of the third run had a failed query, and we didn't keep which build's.

## What is left of a write

This is a profile from before these steps, in percent of the servers' CPU. Apart from the syncs, it is cold code: no function of ours has 1%.

| part | % | what would lower it |
|---|---|---|
| two syncs on each of two disks, with their writes | 19 | [one sync](one-sync.md), which was taken back |
| the rest of the logs' threads, and waking them | 12 | a log of our own |
| sending and receiving | 16 | fewer messages |
| sleeping, waking and tokio | 17 | a loop of our own |
| encoding, decoding and taking in | 13 | a build with a profile |
| applying, three times | 7 | |
| the rest of the turns | 16 | brief turns |

These were worked out, and not built.

| option | gain | why not |
|---|---|---|
| The leader and one follower sync. The other gets each entry at once, and syncs with its pings. | 8% | It moves a sync to the busiest server. |
| That follower gets the entry only with the word to apply it. | 12 to 15% | Its checks fail to pass meanwhile, so all its reads wait for each write's stamp. |
| It gets entries only with pings, or when it is read. | 25%, if it isn't read | On 48 servers it is read five times as often as its cell is written. |
| The counter answers by way of a follower. | none, now | That follower would still need the word to apply. |
| The leader doesn't check its lead. | one wake-up | Decisions and refills need the check, and most written keys have copies. |
