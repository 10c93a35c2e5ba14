# A flush that is one entry in each cell

## The problem

A gateway used to list a database's keys and delete them a page at a time. That erased writes which came long after its client had given up ([bug 157](bugs/157-abandoned-flush.md)).
Sparing later writes then made a slow flush end with `UNKNOWN` in plain use ([bug 361](bugs/361-flush-fails-in-plain-use.md)). Three patches told new keys from moved and changed ones, and each missed a case.
None could help an `INCR` of an old counter: once it has answered 6, neither keeping nor deleting that key is right. The write itself must find the key absent.

## The options

Only the first and the last were built.

| option | why not |
|---|---|
| Judge each key by its version, and have leaders remember fresh keys | It is the design above. |
| Older items count as absent from one entry on | Every read, copy, scan, count and backup would have to know of it. |
| Each item stores when it was made | It is a new format for every item, and the `INCR` still answers 6. |
| **One entry dooms the older items, and only writes and moves heed it** | Chosen. |

We had rejected an atomic flush for the second row's reason. But the promise is only that each key goes at some instant of the call, so a read may see a doomed item. A version is already the index of an entry, so the test costs no space.

## What the mark needs

- **A round before it.** An item could otherwise move from a cell that hasn't marked to one that has, and so look new. Marking twice doesn't help, since it can move again. So every cell first stops that database's moves both ways.
  That round also means that a flush deletes nothing if a cell is down at its start.
- **A sweep that needs no caller.** A doomed item that stayed would vanish at its next write, perhaps days later.
- **A rule for prepared shares.** One that ran before the mark may have built on old data, so its Settle deletes its keys. Waiting for such shares would have needed a pause of all commits.
- **A short life for holds.** A mark names its hold, which ends after 8 s. So a mark that the network has delayed can't erase much later writes.

[Bug 492](bugs/492-flush-tears-a-write.md) has since replaced the last two: commits on several cells do pause, and one cell decides when a hold ends. The others [wait for its word](bugs/545-flush-gives-up-and-tears.md).

## What it costs

Each cell logs three more entries for a flush, even of an empty database. A failed flush stops that database's moves for 8 s. Every written key costs one test of an empty map.
With syncs of 300 ms, a tester timed a flush of 20 keys at 2.4 s, against 1.2 s before, and behind a pipelined write it ran out of time. The reply has since stopped waiting for the last of its four entries, which we didn't time.
A flush that has been marked can no longer be stopped by hanging up, as in Redis.

`checks/faults/known_bugs.py PROGRAM 361` flushes 400,000 keys on six servers, beside increments of old counters. We ran each debug program once, on a busy machine.

| design | time | reply |
|---|---|---|
| page by page | 28.5 s | `UNKNOWN` |
| the mark | 5.0 s | `OK` |
