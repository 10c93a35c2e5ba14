//! How a connection ends when its gateway stops, or when it may have missed a message.
//!
//! Invariant: a client that reads in time gets the reply of every command that has begun, so that it
//! need not send one again. The process can't leave those to the kernel, which drops them as soon as
//! anything more comes from the client.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::time::timeout;

use super::Shell;
use super::input::INPUT_BYTES_USUAL;
use super::socket::Socket;

/// How long a client has to read its last replies. Guessed: well within what a supervisor allows.
pub const LAST_REPLIES_TIMEOUT: Duration = Duration::from_secs(5);
/// A client is taken to have read a reply after this long. Guessed: longer than it stays busy.
const IDLE_AFTER: Duration = Duration::from_secs(10);

impl<S: AsyncRead + AsyncWrite + Unpin> Shell<'_, S> {
    #[inline]
    pub(super) async fn take_messages_or_close(&mut self) -> io::Result<()> {
        // A transaction may have taken effect, and still lack some replies.
        if self.subscriber.is_none() || self.connection.has_begun_command() {
            return Ok(());
        }
        let taken = self.take_messages();
        if taken.is_err() {
            Box::pin(self.send_last_replies()).await?;
        }
        taken
    }

    /// Writes what is owed, and waits until the client has closed.
    /// Input is dropped all along, since a client may read only once it has sent everything.
    pub(super) async fn send_last_replies(&mut self) -> io::Result<()> {
        self.connection.end();
        (self.subscriber, self.turn) = (None, None);
        let socket = &mut self.socket;
        (socket.input, socket.spool) = Default::default();
        // An idle connection is not waited for: a pool may not notice for long that it was closed.
        let is_idle = socket.is_written()
            && socket.written_at.elapsed() >= IDLE_AFTER
            && !(socket.socket_of)(&socket.stream)
                .is_some_and(|it| huddle_net::has_undelivered_bytes(it.as_raw_fd()));
        let Socket { stream, outbox, .. } = socket;
        let ((mut reader, mut writer), mut dropped) = (split(stream), vec![0; INPUT_BYTES_USUAL]);
        let sending = async {
            let write = async {
                writer.write_all_buf(outbox).await?;
                writer.shutdown().await
            };
            let drop_input = async {
                while reader.read(&mut dropped).await? > 0 {}
                std::future::pending().await
            };
            tokio::select! {
                result = write => result?,
                failure = drop_input => return failure,
            }
            // Only its closing shows that a client has read what its machine has received.
            while !is_idle && reader.read(&mut dropped).await? > 0 {}
            Ok(())
        };
        timeout(LAST_REPLIES_TIMEOUT, sending).await?
    }
}
