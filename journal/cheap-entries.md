# Fewer packets, syncs and wake-ups for a log entry

## The problem

On separate machines, leaders were full while their followers weren't, and a leader sent 600 messages a second to its peers for 80 entries.
A profile of a cell that only takes writes was flat: switching threads 18%, syncs 20%, sends 7%, and no function of ours above 0.5%. An entry
costs what it costs to wake a cold process, so we counted what wakes one:

- six messages: an append, an acknowledgement and the news that it is applied, for each follower;
- **a second packet for each,** which we had never counted. Links went one way, so TCP had no answer to put its acknowledgement on;
- three syncs, each of which wakes the log's thread, sleeps up to three times for the disk, and wakes the node's thread.

## What we do

- **The leader syncs only with its pings.** A write waits for both followers anyway, and their two disks commit it. If one is
  [late](slow-disks.md) or has no lease, the leader syncs at once. The coordinator, which has few entries, always does.
- **Two servers share one connection** (`server/src/outbound`). The one with the higher id answers on the connection that the other opened.

## Figures

    scripts/writes.py cost --program PROGRAM

100 single writes a second, on a quiet machine with a real disk, old and new in turn. Pings and the reply to the router are included.

| for each write | 0.3 (`a543db7`) | with riding news (`429790a`), which we then took out |
|---|---|---|
| packets, from all three | 14.4, 13.8, 14.4 | 6.4, 6.6, 6.6 |
| the leader's wake-ups | 7.7, 7.7, 7.9 | 4.5, 4.6, 4.6 |
| a follower's | 7.2, 7.1, 7.2 | 6.5, 6.5, 6.5 |
| the leader's CPU, ms | 0.71, 0.72, 0.73 | 0.52, 0.49, 0.53 |
| a follower's | 0.47, 0.46, 0.47 | 0.45, 0.44, 0.47 |
| p99 of writes, ms | 2.7, 3.0, 2.9 | 3.1, 2.7, 3.2 |

**CPU on loopback fell by only 14%**: a follower's cost is its sync, which is still there. Without riding news, which is what we kept,
a write takes 9.6 packets, 5.4 wake-ups of the leader and 6.9 of a follower (one run on a busy machine). It still takes six *messages*.
[Choosing a replica](choosing-a-replica.md#sparing-the-leader-04) has the effect on separate machines, where packets are dear.

## What lost

**News of an applied write rides with the next append or ping** (`429790a`), unless a follower asks because a reader waits. On writes alone that
saved a third of the packets that were left, and we landed it. But applications write what they have just read, so somebody soon waits. Worse, a key
stays pending at the followers for longer, and if the leader fails meanwhile, it [can't be read](reads-without-a-leader.md) until the election.

    scripts/writes.py pauses --workload tallow      # and bazaar

| on `tallow` and `bazaar`, one run each on a busy machine | a leader's packets a second | reads a second that met a write | pauses of 20 that stuck a read |
|---|---|---|---|
| **news at once** | 755; 1,320 | 50; 114 | 6; 7 |
| it rides, but the eight entries after a question are announced at once | 742; 1,268 | 83; 156 | 7; 11 |
| it always rides (`PROMPT_AFTER_ASKING` of 0) | 654; 1,053 | 216; 241 | 17; 17 |

So it either saves next to nothing, or turns most failures of a leader into a stall of 0.7 s. We took it out. Also:

- **The leader doesn't even write until its ping.** That was one wake-up less. But a test of the override failed: it kills all three servers, and
  trusts only the leader's disk, which then lacked the last write. No promise covers that, but the slack is worth a wake-up. The leader now
  writes at once, so only a power cut can leave its disk 0.1 s behind.
- **A lazy follower instead of a lazy leader.** As many syncs and wake-ups in all, by our count, but more of them on the leader. Not built.
- **Delaying TCP's acknowledgements** with `TCP_QUICKACK`. Linux still acknowledges every second small message, and the option must be set again
  after each read. Not built.
- **Log files filled with zeros ahead,** so that a sync changes no extent. In a loop of small appends on ext4, a sync slept 3.0 times instead of 3.5,
  and took no less CPU.

A trap: tokio's timer, once reset to a later time, still wakes the thread at the earlier one. The deadline for a late follower would thus
have cost a wake-up for each entry. The server now replaces its timer.

## What is left

A follower wakes seven times for an entry: five are its sync. Only waiting for more entries to share it would help, and a write would wait as long.

### Looked at again for 0.6

Lone writes were then about half of the servers' CPU on `tallow` and `bazaar`. **We found nothing large that is safe to remove.** Of one write's CPU, in three servers and a gateway,
syncs took 27%, other sleeping and waking 18%, sends 10% and applying 6%.

- **Each sync sleeps three times** on our ext4 without a journal: for the data, for the inode, whose time has changed, and for the flush. We overwrote one sector every 11 ms in four ways,
  three times each. `fdatasync` took 133 to 171 µs of CPU, `O_DSYNC` 146 to 156, direct I/O 147 to 165, and a memory map 150 to 161. None slept less.
- **The second sync** is 13% of a write. A second copy of each record in the log's own file could replace it. But one fault could then take both copies, and the test of
  [bug 11](bugs/11-flipped-bit-in-the-log.md) would have to change. Not built.
- **A wrong guess: that the guard's pings delay a lone `SET`.** A trace shows the commit leaving first, and the four pings answered long before the syncs end. They cost CPU, and no time.
- Asking for the disk's free space didn't show in a profile of `bazaar`, and comparing the saved state took 0.2%. We left both.
