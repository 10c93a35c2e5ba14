# 592. A backup into a socket succeeds though its reader stopped early

**Fixed.** A model that checked the promises showed it, and [bug 495's file](495-backup-to-a-dash.md) had admitted it.

**How it showed.** Standard output was a socket, as under Node.js. The reader took 100 of 24,000 bytes and closed it, and the backup exited with 0.

**Cause.** A small backup fits in the socket's buffer, and the tool waited only for pipes to drain.

**Fix.** It waits until the socket's queue is empty, and then looks for the reset that a reader causes by leaving bytes unread. Over TCP an empty queue only shows that the other kernel has the bytes. So there it also ends its half of the connection, and waits up to `--retry-for` for an orderly close.
Waiting for a close on a Unix socket lost, because a parent may keep its end open until the child has exited.

**Test.** `a_backup_into_a_socket_succeeds_only_if_its_reader_takes_it_all`, in `huddle/tests/cluster/backups/streams.rs`, leaves one byte unread in both kinds.

**Cost.** One `unsafe` ioctl. A reader over TCP must close the connection at the stream's end.
