# 592. A backup into a socket succeeds though its reader stopped early

**Fixed.** A model that checked the promises showed it, and [bug 495's file](495-backup-to-a-dash.md) had admitted it.

**How it showed.** Standard output was a socket, as under Node.js. The reader took 100 of 24,000 bytes and closed it, and the backup exited with 0.

**Cause.** A small backup fits in the socket's buffer, and the tool waited only for pipes to drain.

**Fix.** It waits until the socket's queue is empty, and then looks for the reset that a reader causes by leaving bytes unread. It refuses a TCP socket before it begins.
Waiting for a close on a Unix socket lost, because a parent may keep its end open until the child has exited.

Over TCP an empty queue only shows that the other kernel has the bytes. Our first fix waited there for an orderly close. A model that tested it closed the reader's sending half beforehand, and the backup took that for the close.
Refusing only a close that precedes the last byte lost, because a small backup is all sent before its reader does anything.

**Test.** `a_backup_into_a_socket_succeeds_only_if_its_reader_takes_it_all`, in `huddle/tests/cluster/backups/streams.rs`, leaves one byte unread in a Unix socket, and offers a half-closed TCP connection.

**Cost.** One `unsafe` ioctl. A backup to another machine needs a pipe into a program such as `ssh`.
