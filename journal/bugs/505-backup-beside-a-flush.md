# 505. A backup beside a flush has only some keys of a transaction

**Fixed.** A model testing [bug 492's fix](492-flush-tears-a-write.md) found it. By reading, release 0.7 has it too.

**How it showed.** With no fault, a backup began 0.3 s into a `FLUSHALL` of 10,000 `MSET`s. It exited with 0. After its restore, 419 of the first 500 were there in part.

**Cause.** A backup has what the cells have at their cuts, and a flush deletes its keys one by one.

**Fix.** A cell that has a flush refuses to confirm its cut, and the tool tries again. No cell deletes for a flush between its cut and that confirmation, and none deletes before all hold.
So if one cell had deleted anything by its cut, any other that still has such keys refuses. The check comes before the log, so nothing that is stored changes.

| option | why it lost |
|---|---|
| Refuse only at the cut | One cell can make its cut before the flush, and another after it. |
| Leave doomed items out | The backup wouldn't wait for a long flush. But each cut would have to store its marks, and one between two cells' marks would still be refused. |

Both were only argued.

**Cost.** A backup or an export waits for a flush of any database. It fails, and says why, if flushes leave it no gap for the 60 s of `--retry-for`.

**Tests.** `backups::so_it_has_beside_a_flush`, with a planted bug.

**Checked** by another model, which found nothing. None of 190 files, streams, exports and sets of shards under `--run` failed or had a part of an `MSET`. Each had a flush from 0.12 s before its start to 0.25 s after it, and no fault.
