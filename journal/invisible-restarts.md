# Restarting without a trace

**The problem.** A roll of 24 servers failed no request, but [scattered every bundle](bugs/536-roll-scatters-bundles.md). It also left all leaders in two zones, and each new leader began with an empty ledger.

## What it gains

`checks/finds/daily/roll_is_invisible.py` restarts 24 servers a zone at a time, with no pause between zones, under up to 400 queries and 40 writes a second. These are alternating runs on a quiet machine of 32 cores, at `28181254` and its parent,
with 8 s before the roll and 10 s after it. No request failed. A third run of the parent didn't end within its 70 s.

| | mean fan-out before | during | after | queries' p99 before, ms | during | after |
|---|---|---|---|---|---|---|
| the parent | 1.07, 1.27 | 6.25, 5.82 | 7.22, 7.82 | 2.3, 3.4 | 8.1, 10.3 | 3.4, 5.4 |
| with all of the below | 1.05, 1.21, 1.14 | 1.32, 2.07, 1.77 | 1.21, 2.27, 1.82 | 2.3, 3.6, 3.5 | 8.3, 9.3, 8.5 | 4.5, 4.8, 4.2 |

Both aims were missed there: the fan-out rose by over 0.5 in two runs of three, and the p99 rose 2.4 to 3.6 times, where the aim is two. The parts weren't timed apart.

## What was left

We suspected [bug 534](bugs/534-spared-turns-had-work.md), and signs that stay at the taker for keys which both servers had. A count of the fan-outs showed something else: a third of the queries asked exactly two servers, long after the roll.
So their bundles lacked a copy or two. We then logged every way in which a copy is lost, in one roll of 180 bundles.

| why it was lost | copies |
|---|---|
| It was being written when its server's lease lapsed, as all followers' do at a change of leader. Bug 534's fix gave up its place. | 57 |
| Its new value didn't come within 0.4 s, or its session ended meanwhile. | 7 |
| It was being written as the giver listed it. | 6 |
| A taker gave up on it. | 0 |

A shelf without a lease is now held to the room that it has taken, which includes those places, and no longer to the bytes that it holds. That ends the first cause, and keeps bug 534 away with less code.

These are alternating runs on the quiet machine, with and without that change alone, and with 10 s before and after the roll. Two clusters ran at once, on 16 cores each. The second restarted nine servers one at a time, as `huddle admin roll` does at this size.
Each figure is the worse of during and after. No request failed. One run of each commit's second cluster didn't end within its 68 s.

| | | the fan-out's rise | the queries' p99, times the usual | the writes' p99, ms |
|---|---|---|---|---|
| a zone at a time | without | 1.05, 0.19, 0.38 | 3.1, 3.3, 3.0 | 21, 30, 40 |
| | with | 0.35, 0.20, 0.20 | 4.1, 3.2, 3.6 | 12, 20, 23 |
| one at a time | without | 0, 0.25 | 1.0, 1.7 | 9, 16 |
| | with | 0.10, 0.42 | 1.7, 1.9 | 6, 6 |

**The fan-out's aim is met in these runs. The p99's is met only one server at a time.** The ranges overlap, so the change's gain rests on the count above. On a machine with a load average of 200, a zone at a time still raised the fan-out by 0.8.
With a zone at a time, the p99 is 7 to 8 ms with or without the change, against 2 ms. We didn't trace it: all eight cells hand over bundles and change leaders within six seconds, on the cores that also start the servers.

## Bundles

| design | while the server is away | what it risks | verdict |
|---|---|---|---|
| buy them again | Queries go to the owners, until the budget has paid for every copy once more. | nothing | That was 0.7. |
| a file, written at the stop | The same, for the whole restart. With a zone away, that is a third of all queries. | A version in the file may be of a history that a recovery has ended. It needs a format, a checksum and room on the disk. | Lost by argument. |
| a peer takes the values, and asks for them by version | The peer answers. | The same doubt about versions. The values cross one link. | Lost by argument. |
| **a peer takes the keys, and asks the owners** | The peer answers. | Each value is read and sent once more, from all owners' links. | Built. |

In the last, the taker gets its copies as it gets any refill, in its own session. So no rule for fences, sessions, recoveries or the capacity changed, and a wrong list costs only time.
`copies/src/bundles/giving.rs` and `taking.rs` have the steps. These copies take no permits, as refills don't.

- **Signs move last.** A router that finds half of a bundle pays a second visit. So the taker announces nothing until all has come that will, and the giver then withdraws its signs and serves for 0.2 s more.
  Both go by steps of 1,024, since routers that miss a withdrawal can't fetch it.
- **Bundles go back.** Otherwise a roll would leave the last zone with none, and undo the twins. Each copy names the seats that it is kept for, and that travels with it. So the next wave needn't wait for the return.
- **Each owner has its own queue.** In a wave every owner may be changing its leader, and one may be down.
- **A shelf doesn't grow without a lease,** which a follower lacks for a moment at each change of leader. The taker asks again for a copy that comes then. We added that to cure a loss of a third of the copies, which turned out
  to be our misreading: the first sample had been taken after the first handing. We kept it, since such a copy would displace another.

**Limits.** A peer whose shelf is full keeps the better of both servers' copies, and the rest are lost. So is whatever hasn't come within 20 s. The peer answers both servers' share of reads meanwhile. A crash still loses the bundles, and so does a replacement.

## The lead

The first seat *claims* the lead once it has been sound for 4 to 6 s (`cell/src/health/first_seat.rs`). The leader agrees unless its cell is full, lacks a server, or is in a backup, a mend or a succession.

A leader hands over for five kinds of poor health, and may lose an election for others. We first meant to give each a mark. But a claim must also be safe from a fault that only a leader shows, such as one gateway that can't reach it.
So the rule is the other way round: *any* loss of the lead but by a clean stop earns a rest of a minute, which doubles up to an hour. All three servers count it, or a server that keeps crashing would forget.

A leader used to name the follower with the longest log, which under writes is either. For a return it waits up to 0.1 s for the first seat to have the last entry.

## The ledger

After a stop or a return, the former leader sends its rents to the new one, in pages of 64 KiB of its memory every 2 ms (`placement/src/ledger/pages.rs`). It doesn't after a handover for poor health, whose cause may be its link.
The pages leave out the filter of recent reads, the samples and the load, which the new leader measures again as it did before. In the simulation's drill, all keys with rent kept it through both handovers, and none without the pages.
We didn't measure what that gains in fan-out, and expect little unless read groups take minutes to be read twice.
