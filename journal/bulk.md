# Bulk beside pings and short replies

**The problem.** A link was one queue. A leader's pings waited behind [a string of 16 MiB](long-strings.md) for longer than a lease, so slow links caused elections.
Short replies waited behind a long one. And a router took a server that was busy with its own long frame for silent: it hedged the read, or complained of the leader.

| option | verdict |
|---|---|
| A second connection for bulk | It doubles the links, and a router can't tell beforehand that a reply will be long. Not built. |
| HTTP/2 or QUIC streams from a library | Fan-out is counted from what TCP has really sent, and the hot path shares its buffers with the socket. Not built. |
| Two lanes on one connection, with bulk cut into pieces | Chosen (`crates/net/src/outbox.rs`). A frame of up to 512 KiB on an idle link goes as it did. |

Four things had to come with it.
- **The kernel's queue can't be overtaken.** A socket with bulk keeps 10 ms of TCP's pace unsent, and at least 512 KiB. With a fixed 512 KiB, a script that swapped two long strings on a starved machine took a quarter longer than before.
- **A pong no longer shows that the entries before it arrived.** Raft would send its probe again for each pong, and so fill a slow link with duplicates. So a leader sends nothing again while bulk waits for that follower.
- **One long reply isn't a backlog.** The server goes on reading that connection.
- **A long frame that is moving is a sign of life.** It puts a hedge off by up to a second, and is no silence.

One client wrote or read 16 MiB again and again for 12 s, beside 300 small commands a second. All processes shared one link with a queue of 20 ms, so a write crosses it four times,
and each round trip takes up to 40 ms while it is full. These are single runs on a busy machine.

| | before | after |
|---|---|---|
| writes at 400 Mbit/s: done, failed, elections | 5, 1, 6 | 7, 0, 0 |
| small commands meanwhile: errors; the p99 of reads and of writes | 15; 750 and 2,680 ms | 0; 570 and 1,480 ms |
| writes at 1 Gbit/s: done; the small p99s | 15; 300 and 840 ms | 18; 260 and 610 ms |
| reads at 1 Gbit/s: done; the small p99s | 26; 300 and 220 ms | 35; 110 and 60 ms |

## The log is one queue too

Small writes still waited until the long entry before them had reached a follower, and so did the readers of their keys.

| option | verdict |
|---|---|
| Cut a long command into many entries, between which others go | A checkpoint or a new leader could find half of them, so the table and the stored format would have to know of pieces. Not built. |
| Send the string ahead as a *parcel*, and make the entry once a follower has it | Chosen (`crates/replica/src/parcels.rs`). The entry travels with a gap, which the follower fills. Nothing stored changes, and a lost parcel is a lost append. |

A gateway's short commits also go between the pieces of its long one, and its reads prefer another replica meanwhile.

| small writes' p99 beside 16 MiB | with pieces | and with parcels |
|---|---|---|
| at 1 Gbit/s | 610 ms | 160 ms |
| at 400 Mbit/s | 1,480 ms | 430 ms |

**A wrong guess.** We took a connection's commits to be free of any order. But a server ignores a commit whose id is below the last one's, as a repeat,
so nearly every long write that had been overtaken ran out of time. It now keeps one such id for long commits, and one for short ones.

**What is left.** A server still copies, syncs and applies the string on the path of other writes. A read that only the leader can answer waits for its own gateway's long request.
A connection's second long reply holds up its short ones. Writes of over 16 KiB wait behind a parcel.
