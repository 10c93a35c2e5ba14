# One sync for a short append

**It was built, and [taken back](#why-it-was-taken-back).** `runs/one-sync.patch` has it, and the rest of this page describes that patch.

**The problem.** Each append to a log took two syncs in a row: its own, and that of a *seal* which says that it was synced. The second made 10% of a write's CPU, six of its wake-ups, and half of its wait for the disk.
It was there for one case of [bug 11](bugs/11-flipped-bit-in-the-log.md). After a power cut, damage to the very last record looked like a write that the cut had torn. The disk then passed for sound, though it lacked a write that it had acknowledged.
That is harmless while the cell's other two disks are sound, as the promises assume. Beside a lost disk it gave an old value, where the cell should wait.

## The options

| option | verdict |
|---|---|
| Sync the seal later, on a timer or at the close. | The test would have passed, because it stops cleanly before it cuts the power. The case would have been open all the same. |
| Write each record twice, and sync once. | A start would have to repair from the second copy, which must lie in another page and outlast the next append. That is a second log format. Not built. |
| Write both files, and flush the disk once. | The seal could then be ahead of the truth, so that a crash would pass for damage. |
| **Tell torn from damaged by the record itself.** | Built. etcd's log does the same. |

## The rule

A short record is written over zeroes, and a disk writes a sector whole or not at all. So a torn record has a sector of zeroes, or zeroes for its checksum if the write itself was cut short.
A record with neither has reached the disk whole. If it can't be read, it is damaged: the start fails without cutting it, and the disk is given up and kept (`store/src/log_tears.rs`).

The second sync stays where that says nothing: for a record over 16 KiB, which may be written to blocks that were never zeroed, and for an entry with a run of 256 zeroes.
The seal is still *written* before each acknowledgement, so after a kill nothing has changed. It is synced with every 16th append, which bounds what a power cut and a shortened file can hide.

**What is given up.** After a power cut, and until a later append or checkpoint, three kinds of damage to the last short record still pass for a torn write:
a sector that reads back as zeroes, a length that has grown, and any damage if the record begins in a sector's last five bytes. A file that is shortened as well may hide up to 15 appends. The disk then counts as old, and catches up.
Writes are lost only if a second disk of the cell is lost in the same power cut, which breaks assumption 1.

**What is newly assumed.** A disk that leaves a sector half written at a power cut may now be taken for damaged. It could be before, since an append shares its first sector with the last one.

## Tests

`damage_to_the_very_last_sync_is_noticed_after_a_power_cut` is unchanged, and now passes by this rule. The test beside it counts the syncs, and damages the entry in four places.
The other crash tests show that no kill, power cut or full disk is taken for damage.

Our first version noted the verdict in a file, and then cut the log. `fuzz_logs` replaces the log in one folder many times, and found every log damaged from then on. Not cutting needs no note.
We also excused a blank first sector of up to five bytes, since a short record's length begins with as many zeroes. But a long record that has lost that sector then looks short and whole.

[A write's wake-ups](a-writes-wake-ups.md) has the figures.

## Why it was taken back

Another model tried to break it. It found no promise broken, since a loss needs two bad disks in one cell, and no crash that passes for damage. But it [reopened bug 11](bugs/515-zeroed-sector-passes-for-a-torn-write.md)
for zeroes, which are what a lost or trimmed block reads as: beside one lost disk the cell serves an old value, where 0.7 waits for an operator. The leader doesn't sync, so a write often has just two copies.

No rule can mend that. After one sync, "the last sector never arrived" and "it arrived, was acknowledged, and is gone" leave the same bytes.

| mend | why not |
|---|---|
| Sync the seal just after the acknowledgement. | It narrows the case to the last millisecond before the cut, and keeps the shorter wait. But a lone write costs as much CPU as before. Not built. |
| A disk whose log was cut counts as old beside an empty one. | Any power cut may tear a write, or take all of it back. So a cell with one bad disk would then wait, which is promised not to happen. |

The second sync is 5 to 10% of a write's CPU, and half of its wait for the disk. We pay that for the slack.
