# 502. A flush whose deciding cell stalls deletes writes that came long after it

**Fixed.** A model testing [bug 492's fix](492-flush-tears-a-write.md) found it, and no release has it.

**How it showed.** The disks of the deciding cell hung for 14 s, just before its mark. `FLUSHALL` gave `UNKNOWN`. Another cell then confirmed 93 `SET`s, and all of them were deleted once the disks worked again.
Writes on several cells failed all that time, though they needed no key of the stalled cell. Release 0.7 lost none, and failed none.

**Cause.** A cell takes writes under a hold while it keeps hearing that the flush is undecided. That news could be old in two ways.

- A leader keeps its lease while its disks hang, and answered by the entries that it had applied. So it said "undecided" for as long as the mark was stuck in its log.
- The news counted from its arrival. An answer, or a caller's repeated request, that had waited out a cut or a pause let writes in just before the cell heard of the mark. We saw this only in a scripted test.

**Fix.** The deciding cell doesn't answer while it is trying to mark or to give up. So the others treat it as one that is down: they take no writes after 1.5 s, and give up after 8 s.
An answer counts from when its question was asked, and a caller's request only if the cell doesn't hold yet.

| option | why it lost |
|---|---|
| Answer until the caller has been silent for 1.5 s, whatever the log holds | Writes of up to 3 s after the mark would be deleted, which is after the reply if the deadline is short. |
| Take no write at all under a hold | Every flush would stop every write, and one beside a dead cell would do so for 1.5 s. |
| Follow the mark with the entry at which the cell last heard news | The mark would be exact only if no commit on several cells had run since. It would also change what is stored. |

These were only argued.

**Cost.** While the deciding cell's disks hang in mid flush, the others take no writes to that database for 6.5 s. If the mark then gets through after 8 s, only that cell's keys go, as bug 492 describes for a cell that is out of reach.

**Tests.** `a_deciding_cell_whose_disks_hang_costs_the_others_no_later_write` and `nor_does_a_late_word_that_the_flush_is_undecided`, each with a planted bug, and the case `transactions/stalled_flush_deletes_later_writes`.
The workload of flushes in [the simulation](../simulation.md#flushes-and-races) showed both forms before the fix, and catches both planted bugs. A cell that is frozen with its clocks is [bug 506](506-frozen-cell-deletes-later-writes.md).

**Checked** by another model, which found no loss in over 20 flushes on real processes. The deciding cell's disks, or only its followers', hung for 2.5 to 10 s, while that cell, its leader or another's was killed, or another cell or the gateway was paused. No write that began after the flush's reply was deleted, nor one that began much over 1.5 s after the first mark. No link was cut.

**Since replaced.** News no longer has a date, because [no write is taken under a hold](506-frozen-cell-deletes-later-writes.md). Since [bug 545](545-flush-gives-up-and-tears.md), the others also no longer give up on a stalled cell.
