# The bugs of 0.4, and those found since

One file for each: how it showed, what caused it, the fix, its test and its cost. Numbers up to 80 were known when work on 0.5 began.
[The known issues](../../README.md#known-issues) has the open ones in a user's words, and [an earlier list](../bugs.md) those fixed before.
The cases that the files name are in [checks/faults](../../checks/faults/README.md).

| bug | what happens | state |
|---|---|---|
| [16](16-pipeline-overtakes-unknown-write.md) | A pipeline's earlier write lands last, and undoes a confirmed one | fixed |
| [21](21-fetch-counts-too-few.md) | `HUDDLE.FETCH` reports too few servers | fixed |
| [22](22-last-adds-up-queries.md) | `HUDDLE.LAST` adds up separate queries | fixed |
| [26](26-partial-import.md) | `import` copies part of a Redis Cluster, and exits with 0 | fixed |
| [33](33-backup-over-an-unreadable-one.md) | A backup overwrites an earlier one that it can't read | fixed |
| [43](43-tls-hellos.md) | A stranger with no certificate stops a cell by replaying one TLS hello | fixed |
| [44](44-readable-logs.md) | Any local user can read values in the log | fixed |
| [52](52-strangers-at-a-tls-gateway.md) | Strangers at a TLS gateway escape their limits on memory and time | fixed |
| [89](89-old-giver-splices-two-transfers.md) | A giver of 0.3 splices two transfers, and an upgraded server keeps old values | **open** |
| [90](90-late-write-of-a-restore.md) | A restore's late write undoes one that was confirmed after the restore had ended | **open** |
| [91](91-damage-after-the-checksum.md) | A bit that flips just after a value's check reaches the client | **open** |
| [92](92-init-founds-a-second-cluster.md) | `init` on three emptied hosts founds a second cluster, in which saved keys are absent | **open** |
| [93](93-dbsize-while-items-move.md) | Above 20,000 keys, `DBSIZE` is wrong while items move | **open** |
| [94](94-old-gateway-calls-a-set-a-hash.md) | A gateway of 0.3 calls a set a hash | **open** |
