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

**What is left.** A log is one queue too. A small write waits until the long entry before it has reached a follower, and so do the readers of its key.
