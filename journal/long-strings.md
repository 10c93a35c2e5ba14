# Strings of 16 MiB

**The problem.** A string could take 1 MiB. Rails ignores a refused write, so a page that grew past that was served from its old value for ever.
The new limit had to leave memory bounded, and other clients served.

## Whole or in chunks

| option | verdict |
|---|---|
| Store a long string as chunks under hidden keys, written by one commit | Entries and frames would stay small, and so would every pause. But reads, moves, scans, expiry and capacity would each have to know of chunks. Not built. |
| Cut long messages into pieces, which pings may overtake | It ends the elections below, and [was built later](bulk.md). |
| One item, one entry and one frame | Chosen. Every batch on the way already ends with "or else a single one", so the work was in the constants. |

## What grew, and what was kept from growing

| bound | before | now | why |
|---|---|---|---|
| a frame | 16 MiB | 24 MiB | 4 MiB of replies, the string and 1 MiB behind it. A cell stores such an outcome, so it may end a table's page of 2 MiB. A stranger's frames are still 1 KiB, and all callers together still hold 256 MiB. |
| a link's queue | 16 MiB | 24 MiB | One long entry would have filled it, and the pings behind it would have been dropped. |
| a script's arguments | 8 MiB | 23 MiB | They are only bytes. |
| a share's work | 10 MiB | the same, and twice a long string | By its formula it would have been 40 MiB, for wide hashes too, which cost far more for each byte. |
| one key's answers | 8 MiB | the same, or the string | |
| a script's reply | 8 MiB | the same, and one long string | By its formula it would have had six million elements, each of which a gateway decodes. |
| `HUDDLE.LOAD` | 4 MiB | the same, or one string | A set takes ten times its encoding to decode. |
| a slot's directory, a script's JSON, a hash in a dump or an import, old log entries | | the same | Each was derived from the string's limit or from the frame. |

A prepared share was one value of the table, with its changes and its replies. After a `GETSET` that is two long strings, which no frame
of a table's transfer could have carried. The replies are now a value of their own.

## Many writers

A gateway read each command as it came, doubled its buffer, and closed the greediest connections once it was over its budget. A string of 16 MiB
and a few bytes takes a buffer of 32 MiB, so eight writers would have filled the default budget.

| option | 24 clients, each writing 16 MiB again and again for 6 s |
|---|---|
| Reserve the word's exact size once 64 KiB have come, and leave the rest unread meanwhile. After half a deadline, read on as before. | 33 written, and 56 connections closed: all waiters gave up at once. |
| The same, but then drop the command as it streams by, and reply `UNAVAILABLE` | Chosen. In the test of 24 writers and readers none is closed, and the gateway's peak was 246 MiB. |

## What it costs

Three servers and a gateway shared five cores of a machine with a load of 45 to 65, in the dev profile, so all times are far too long.
Each client repeated one command, beside one small reader and one small writer. No request of those two failed.

| long strings | their median | a small `GET`: median, worst | a small `SET`: median, worst | elections |
|---|---|---|---|---|
| one writer | 460 ms | 2, 190 ms | 470, 580 ms | none |
| 24 writers | 3.4 s | 2, 160 ms | 250, 400 ms | none |
| 24 readers | 740 ms | 550, 830 ms | 270, 560 ms | none |
| one writer, 4 Gbit/s | 460 ms | 2, 240 ms | 130, 440 ms | one in 23 writes |
| one writer, 1 Gbit/s | 780 ms | 3, 220 ms | 40, 700 ms | two in 15 writes |
| one writer, 400 Mbit/s | 1.6 s, and half were `UNKNOWN` | 2, 200 ms | 4, 1,730 ms | two or more for each write |

The last three shared one link among all processes: `tc qdisc add dev lo root tbf rate RATE burst 1mb latency 20ms`, in a network namespace.
A leader sends 32 MiB for each write, and its pings wait behind that, while a lease lasts 0.6 s. I guessed that it also sent entries again,
but at 1 Gbit/s the link carried exactly four copies of each.

A server's peak was 210 to 310 MiB. Over a third of its thread's time went to page faults: a write is copied about eight times, each time into fresh memory,
and no one copy takes more than 14%. Sharing one buffer from the frame to the table is the next step.
