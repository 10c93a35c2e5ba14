//! Finding out what a client had already sent, when one of its commands meets a setback.
//!
//! Some of that may still be in the sockets, held back while the gateway wasn't reading. So the
//! connection reads on before it writes the error: nothing that comes meanwhile can answer it.

use std::future::poll_fn;
use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, timeout};

use super::Connection;

/// A client has sent everything once nothing has come for this long. Guessed: several round trips.
const QUIET: Duration = Duration::from_millis(20);
/// Or for this long, if it has sent so much that TCP may be holding it back. Derived:
/// a lost packet is sent again after 200 ms.
const QUIET_IN_BULK: Duration = Duration::from_millis(250);
/// Derived: half of the least that a socket's buffer holds by default.
const BULK_BYTES_MIN: usize = 32 << 10;
/// A client that never pauses gets its error after this long. Guessed.
const WAIT_MAX: Duration = Duration::from_millis(250);

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<'_, S> {
    /// Closes the open setbacks, unless the input fills up first.
    pub(super) async fn find_horizon(&mut self) -> io::Result<()> {
        let began = Instant::now();
        // A lone command that has run out of time must not be answered later still.
        let is_lone = self.queue.is_empty() && self.input.bytes.is_empty();
        let must_look = !is_lone || self.setbacks.has_doubts();
        while must_look && !self.input.has_ended && !self.session.has_ended() {
            if !self.has_room_for_input() {
                return Ok(());
            }
            if began.elapsed() >= WAIT_MAX {
                break;
            }
            let is_bulk = self.input.bytes.len() >= BULK_BYTES_MIN;
            let quiet = if is_bulk { QUIET_IN_BULK } else { QUIET };
            let Ok(read) = timeout(quiet, poll_fn(|it| self.poll_read(it))).await else { break };
            read?;
            self.history.note_backlog();
        }
        self.setbacks.close(self.input.received_bytes);
        Ok(())
    }
}
