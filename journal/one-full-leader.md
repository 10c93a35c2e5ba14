# What stops 399 servers now?

**In virtual time, a cold cluster answers all of 53,000 queries a second, and doesn't hold 100,000.** Beyond 60,000, gateways on half-speed machines shed queries, since their own networks are full.
With one seed and a climb of 24 s, it answered 82,000 to 92,000 of 100,000 for 5 s. **With another and a steeper climb, it collapsed at 92,500,** where it used to near 60,000. The lower rates are single seconds of a climb, and none was held.

    cargo run --release -p huddle-large-run -- --rates 8:35000,16:55000,24:100000,29:100000 --step 1 --seed 5 --busiest

`--busiest` shows the mean leader, the mean follower and the four busiest servers of each second, with each kind of message's share of a full-speed network. A message between servers counts at both ends, here too.
A row of the usual table comes 5 s after its second, so `--busiest` also shows a collapse sooner. That command takes about 7,000 s of CPU and 15 GB.

## The first collapses

Each began at one or a few leaders on half-speed machines. These runs had `--rates 8:35000,21:100000`.
All runs had seed 5, and each ran once. Other changes landed between them, so **no row shows one change by itself.** Most were stopped at their collapse. [Their rows](runs/one-full-leader.txt) are kept.

| the code | first failures, at | what filled the first machine |
|---|---|---|
| without routers' own copies | 33,000 a second; 7% at 46,000 | A best-seller's leader sent 9,300 revocations a second. Routers then asked it about signs 2,400 times a second, and about its lead 550 times. |
| with [looks](hot-keys.md), and fewer such questions | none lasting up to 52,500; it collapsed near 75,000 | Messages about copies rose sevenfold in one second, and about 120 holders were fenced. |
| with the rule on silence below | none up to 47,500; it collapsed near 60,000 | 610,000 wishes for twins in one second, after 40,000 in the one before |
| with wishes paced | none up to 47,500; leaders were full near 60,000 | 140,000 wishes and 226,000 pushes. Slow leaders then fenced holders, and had them banned. |

### What was changed

- **Questions.** All routers together ask a server about its signs at most 400 times a second. A check of the lead is one request, where it was three. The questions of the first row weren't seen again before a collapse.
- **Silence.** A leader behind a queue took its holders' cells for dead ([bug 525](bugs/525-dead-cells-delay-a-write.md)). In a scripted test, 8 of 40 holders are now fenced when the leader hears nothing for 0.4 s.
- **Wishes.** A bundle's wishes went to its 70 owners at once, with one or two items in each message. They now wait to share messages, at 125 a second for each holder.

**Our wrong guess** was that the fences caused the second row's storm, and that it was their holders' return. Messages about copies then had only two names. Once they were named by their bodies, the wishes came first.
We didn't trace why all bundles wish in the same second. Their threshold goes by the price of copies, which we think falls when the first gathering ends.

## Steering by CPU

A machine's host leaves it 84% of the time. At 100,000 a second the mean server's network needs 45%, so a half-speed one can't take the mean's share, whatever is saved on optional work.
But the market priced a server by its items and visits alone, so it never knew that one was slow. **Our wrong guess** was that the wave of twins was the cause. It costs a leader 5% of its network, and was only the last straw.
Twins are rather the cure, since they give a slow holder's reads somewhere to go.

All of these act only from 40 cells on (`LARGE_CELLS_MIN`), because no smaller cluster was tried with them. None can change an answer.

| change | in the first trial | what we saw of it |
|---|---|---|
| A server is as loaded as its CPU is above the mean's: 14 points are 100%. | 20 points | With the next three, the busiest half-speed leaders took about 550 reads a second at 100,000, against the mean leader's 1,260. |
| The odds of a busy holder fall by the sixth power of its load. | the same | |
| Of two holders, a router takes the one whose replies show less load. | no | |
| A busy holder's twin is worth as much as a second holder. | no | Copies rose again from the ninth second on, and not from the fifteenth. We take those for twins. |
| A cell tells relays its news a third as often. | the same, and half the notices | A relay takes about 850 messages of news a second, where it took 2,100. |
| There are 64 relays, and not 16. | no | Notices took 6% of a full-speed network, where they took 26%. The mean follower pays 1.3 points more. |
| Looks are twice as far apart, and are repeated after three intervals at the soonest. | after 75 ms | About 600 messages a second for each server at 47,500, where there were 1,250 at 50,000. |
| Wishes for over 48 owners wait up to three times as long. | no | A leader has about 160 messages of them a second, where it had up to 690. |

**No change was run by itself.** We began such runs on 99 servers, and stopped them for want of CPU. The last column compares counts of messages between whole runs.

| run, with seed 5 unless it says otherwise | first failures | at the top | the busiest server's network |
|---|---|---|---|
| before, on the steep climb | leaders were full near 60,000 | collapsed | full |
| the first trial, on the steep climb | 0.6% at 62,500 | 91,600 of 97,500 in the last second, with 16 fences and then an election | 90% at a relay, and then 105% at a leader |
| as landed, on the climb of 24 s | 0.2% at 63,400 | 92,400, 87,700, 84,600, 81,500 and 84,900 of 100,000, with no fence, election or failed write | 79% |
| as landed, on the steep climb, **with seed 6** | 0.3% at 62,500 | 81,200 of 87,500; then 68,000 of 92,500, and 20,000 to 36,000 of 100,000. Up to 1.3% of the writes failed, and there was an election. | over 100% at half-speed leaders |

No answer was wrong in the first two, of 990,000 and 1,530,000. The third was stopped before its verdict. They were built before that day's other changes were merged.
At gateways of full speed, seed 5 lost no query up to 86,000. Seed 6 lost two at 62,500, and 0.2% at 77,500. Seed and climb changed together, so we can't say which made the difference.

    cargo run --release -p huddle-large-run -- --rates 8:35000,21:100000,30:100000 --surge 23+2 --step 1 --seed 6 --busiest

That collapse began at one half-speed leader, which revoked 790 copies a second and answered looks, and so probably owned a hot key. Once it was full it was asked 880 times a second for its status, and then got 2,200 messages of moves.
Its reads went to one follower, 4,500 a second, which filled too and then took the lead.

**Twice the load** came when that cluster had collapsed already, and it answered 29,300 of 200,000. Four seconds after the surge it hadn't recovered: some leaders were full in every second, and the mean one had
3,000 messages a second about enrolments, which we take for bans, and 1,300 requests for locks. We stopped it there. No surge was run on a sound cluster of this size.

**What it costs.** Signs reach routers up to 0.2 s later, so a cold start is slower: 6.6 visits in its sixth second, where there were 5.7. The p50 is 60 ms at 33,000 a second, where it was 55.
A forwarder's death delays a read of a hot key by 63 ms and more, which misses [that aim](hot-keys.md) of 50.

### What didn't land

- **A busy first seat yields the lead** ([the patch](runs/first-seat-yields.patch)). We stopped its run at 63,000 a second, where it had shown no gain, since steering alone had kept slow leaders under 75%. Seed 6 then collapsed with full half-speed leaders, so try it there first.
- **A check asks the other peer after 15 ms, and not 5.** The first trial had that. Its followers had about 960 messages of checks a second, against 1,220, which is one point of their network. It would slow reads beside a dead peer in a cluster of any size.

## What is left

1. **The gateways' networks are full.** Four gateways share one, and a query costs it about 0.8 ms, over half of that for its 31 KB of values. So half-speed machines fill at 60,000 a second, and the others near 95,000. Nearly every failure was a query that its gateway shed.
   Their queues cause more visits too: 4.3 for each answer at 63,000, and 6.7 at the top. More machines for gateways should help, but we didn't run that.
2. **The p99 is 0.3 to 0.4 s** well below the peak, where three times a bare socket's is 0.11. A typical query spends 65 ms inside servers, waiting for looks and checks.
3. **Two in five queries are repeated** for their snapshot, and their locks are up to 340 requests a second at each leader.
4. **A leader that does fill makes more work for all, so the collapse remains.** In the first trial, one had 1,900 messages of moves, 1,000 revocations and 1,200 questions about fences in a second. A ban still costs every leader a message to and from each router. None of that was changed.
