# LRU and the reads that copies answer

**The problem.** An owner sees no read that a bundle or a gateway's copy answers. 0.7 therefore took any key with a copy for the warmest, and a server keeps an unread copy for an hour.
So [a cache kept the read groups of the last hour](bugs/494-lru-keeps-unread-copies.md), and evicted what was being read. The opposite error is as bad: without that rule, the hottest keys look unread.
Only the two LRU policies go by use.

## The options

| option | why not |
|---|---|
| Drop unread copies sooner. | Sets that sleep would lose their bundles in every cluster, and no one time suits every cache. |
| Revoke the copies of sampled keys, and see whether they are asked for again. | A holder refills by its credit, and not by its last read. Hot keys would lose their copies once in each turn of the cache. |
| Ask the holders when a key is sampled. | It costs nothing while nothing is evicted. But a full cache samples all the time, and each write that waits for room would wait for the slowest holder. |
| Put the times into holders' lists. | A list names every copy, and comes too seldom. |
| **Holders report the copies that were read, once a second.** | Chosen. |

Only the last was built. A holder keeps a set of the copies that it has read, and only while the policy is LRU. Once a second it sends each owner one message, which gets no answer.
So a read costs one insertion for each copy, and no message. With 400 holders, a leader gets at most 400 messages a second. That cost is derived, and wasn't measured.

The owner counts a report as a read, which orders the key among the others. It also dates its record of that copy, which grew from 10 bytes to 12.
A key with a copy that was granted or reported in the last 2.5 s goes after all others. That covers the time until the next report, and one lost report.

## What went wrong on the way

- **A report as one read isn't enough.** A small cache can turn over between two reports, and then chose its hottest keys (`EvictBetweenReports`).
- **The table of last reads can't hold the date.** It has a million places, and other keys' reads overwrite them. A hot key that is read at its owner is back at once, but one that is read through copies stays out for a second.
- **Holders took their copies back.** To a holder, a revocation for an eviction looks like one for a write, so it asked for the value again. The grant came before the second try at evicting, and now also counted as a use.
  In the test, 28 of 40 unread keys stayed. An owner now grants no copy of a key that it has just chosen (`RefillVictims`). That holds for every policy.
- **A list is no use,** or each new list would shield every unread copy. A copy that is listed again keeps its date. A new leader knows no dates, so all copies count as in use for its first 2.5 s, as they do after the policy has become LRU.
- **A server takes silence for a change of leader,** and so would have sent each next request to another replica. Reports don't count as unanswered.

## What is left

A move gives a key a new version, so LRU takes it for just written. That was so before.

`cargo test -p huddle-node --test cluster copies_in_caches` has the tests. The fault simulation can't judge which key of a cache should go, so they catch the four planted bugs.
