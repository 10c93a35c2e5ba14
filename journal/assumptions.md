# Five assumptions in place of nine bugs

**Problem.** 0.7 listed nine losses and wrong answers that four rounds of fixes had narrowed and not ended. Each round spent time on them again, and a reader couldn't tell them from those that were only waiting for a fix.

**Decision.** A model that had written none of them checked each proof, and each holds. They are now [the promises' assumptions](../docs/promises.md#what-the-promises-assume), or a client's setting. **Nothing was fixed by that.** The same faults do the same harm as in 0.7, and the tests that show it are still expected to fail.

| bugs | assumption | why no system does better | tests |
|---|---|---|---|
| [3](bugs/03-backup-and-two-former-members.md) | one bad disk at a time | Three disks that went back unseen are what an earlier power cut would have left, and a cell must serve after that. | `unseen_rollbacks.rs` |
| [334](bugs/334-salvage-knows-only-its-disk.md) | no two disks lost | The two that confirmed a write may be the lost ones. The third is the same whether or not it happened. | `salvages.rs` |
| [29](bugs/29-written-off-while-cut-off.md), [98](bugs/98-frozen-written-off-cell-serves.md) | given-up servers are off | Cells that are cut off hear what they would if the rest had died, and must serve in that case. | `write_offs.rs`, `frozen_clocks.rs` |
| [92](bugs/92-init-founds-a-second-cluster.md) | founded once | Three emptied hosts and `init` have the inputs of the first founding. | `founding.rs` |
| [258](bugs/258-two-fast-clocks.md), [260](bugs/260-snapshot-misses-a-commit-before-expiry.md), the rest of [426](bugs/426-reads-in-turn-miss-a-commit.md) | two right clocks in each cell | Two fast clocks look like two right ones beside a slow one. Cells that can't hear each other must each go on, so only a bound on their clocks makes keys expire at one instant. | `wrong_clocks.rs`, `many_clocks.rs`, `commits/last_moment.rs` |
| [158](bugs/158-silent-pipeline.md) | the client's retries are off | After a pause of 7 s, default redis-py 8.2.1 applied one `INCR` twice on Redis 7.0.15 too. | `hanging_up.rs` |
| [184](bugs/184-phpredis-misreads-errors.md) | phpredis sends its `ECHO` | phpredis 5.3.7 gives the same empty result for Redis's errors. | `phpredis.rs` |

A few corners are choices and have no proof: four frozen cells of nine (98), the moment after a lost election (3), a forgotten majority of clocks (258), and clocks that are set back (260). Each begins with a fault that its assumption excludes.

All nine are among [the known issues](../README.md#if-an-assumption-fails) again, since a user still meets them. Those that break an assumption have a group of their own there.

## The steps that still narrowed one

- 426 happened with clocks only 12 ms apart and every link sound, which no assumption should excuse. That part [is fixed](bugs/426-reads-in-turn-miss-a-commit.md).
- `accept-clocks --help` now says that it can let fast clocks delete keys. Only the README said so.
- The clients' settings are in the steps for switching over.

## What lost

| idea | why not |
|---|---|
| A write waits for another cell to hear of it (3) | A cell could take no writes while the others are dead. |
| A wider guard (29, 98) | It was built, and took 47 requests for a write in place of 7. A recovery may give up any majority. |
| Remembering which servers made the last majority of clocks (258) | Not tried. It is one more special case in 2,250 lines on time, for a fault that needs half of all clocks wrong or silent. |
| One time for the cluster | All expiry stops whenever its source is down. |
| Hybrid logical clocks | They order only what messages connect, so two gateways still show 426. One fast cell would pull all others ahead. |
| Each key expires by itself | It deletes about 450 lines, but an `MGET` could show half of a transaction's keys with no fault at all. |
| A fixed id for `init` (92) | Old gateways would accept the empty cluster. |
