//! Finding out what a client had already sent, when one of its commands meets a setback.
//!
//! Some of that may still be in the sockets, held back while the gateway wasn't reading. So the
//! connection reads on before it writes the error: nothing that comes meanwhile can answer it.
//!
//! On a slow link that may take long. Such a link cuts commands anywhere, while a client that merely keeps
//! sending pauses between them. So a doubt stays open while the input mostly stands inside a command.

use std::future::poll_fn;
use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, timeout};

use super::Connection;
use crate::resp::{Limits, Parser};

/// A client has sent everything once nothing has come for this long. Guessed: several round trips.
const QUIET: Duration = Duration::from_millis(20);
/// Or for this long, if it has sent so much that TCP may be holding it back. Derived:
/// a lost packet is sent again after 200 ms.
const QUIET_IN_BULK: Duration = Duration::from_millis(250);
/// Derived: half of the least that a socket's buffer holds by default.
const BULK_BYTES_MIN: usize = 32 << 10;
/// A client that never pauses gets its error after this long. Guessed.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// One whose link is never idle gets its keys back after this long. Guessed: enough to empty its socket.
const HELD_BACK_MAX: Duration = Duration::from_secs(60);

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<'_, S> {
    /// Ends the setbacks whose horizon has been reached.
    pub(super) fn pass_setbacks(&mut self) {
        self.setbacks.pass(self.queue.front_position());
    }

    /// Closes the open setbacks, unless the input fills up first, or is still held back.
    pub(super) async fn find_horizon(&mut self) -> io::Result<()> {
        let (began, has_doubts) = (Instant::now(), self.setbacks.has_doubts());
        // A lone command that has run out of time must not be answered later still.
        let is_lone = self.queue.is_empty() && self.deferred.is_none() && self.input.is_empty();
        let (mut ends, mut cut_for) = (CommandEnds::default(), Duration::ZERO);
        let mut was_cut = self.held_back_since.is_some();
        while (has_doubts || !is_lone) && !self.input.has_ended && !self.session.has_ended() {
            if !self.has_room_for_input() {
                return Ok(());
            }
            if began.elapsed() >= WAIT_MAX {
                if cut_for > began.elapsed() / 2
                    && self.held_back_since.get_or_insert(began).elapsed() < HELD_BACK_MAX
                {
                    return Ok(());
                }
                break;
            }
            let is_cut = has_doubts
                && (self.input.is_dropping()
                    || ends.is_cut(&self.input.bytes, self.session.limits()));
            was_cut |= is_cut;
            let is_bulk = was_cut || self.input.bytes.len() >= BULK_BYTES_MIN;
            let (quiet, since) = (if is_bulk { QUIET_IN_BULK } else { QUIET }, Instant::now());
            match timeout(quiet, poll_fn(|it| self.poll_read(it))).await {
                Ok(read) => read.map(|()| self.history.note_backlog())?,
                Err(_) if is_cut => {}
                Err(_) => break,
            }
            if is_cut {
                cut_for += since.elapsed();
            }
        }
        self.held_back_since = None;
        self.setbacks.close(self.input.received_bytes);
        Ok(())
    }
}

/// Follows the commands of an input that only grows, and leaves them there.
#[derive(Default)]
struct CommandEnds {
    parser: Parser,
    whole_bytes: usize,
}

impl CommandEnds {
    /// Whether `input` ends inside a command.
    fn is_cut(&mut self, input: &[u8], limits: Limits) -> bool {
        while let rest @ [first, ..] = &input[self.whole_bytes..] {
            let length = match first {
                b'*' => self.parser.peek(rest, limits).map(|(length, _)| length),
                _ => rest.iter().position(|&byte| byte == b'\n').map(|at| at + 1),
            };
            let Some(length) = length else { return true };
            (self.parser, self.whole_bytes) = (Parser::default(), self.whole_bytes + length);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::super::Login;
    use super::*;
    use crate::gateway::{Gateway, Worker};
    use crate::observe::Record;
    use crate::setbacks::IN_DOUBT;

    const PING: &str = "*1\r\n$4\r\nPING\r\n";

    /// `k` is in doubt. Then `pings` and a write to it arrive, in pieces. Says whether that is refused.
    async fn is_refused(pings: usize, piece_bytes: usize, pause: Duration) -> bool {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let (near, mut far) = tokio::io::duplex(8 << 20);
        let mut connection =
            Connection::new(near, &Record::without_socket(), Login::from_now(), &worker);
        connection.setbacks.doubt(Default::default(), b"k");
        let client = async {
            let input = PING.repeat(pings) + "SET k second\r\n";
            for piece in input.as_bytes().chunks(piece_bytes) {
                far.write_all(piece).await.unwrap();
                tokio::time::sleep(pause).await;
            }
            far.shutdown().await.unwrap();
            let mut replies = String::new();
            far.read_to_string(&mut replies).await.unwrap();
            replies.contains(IN_DOUBT)
        };
        tokio::join!(connection.run(), client).1
    }

    #[tokio::test(start_paused = true)]
    async fn a_doubt_lasts_to_the_end_of_a_pipeline_that_a_slow_link_brings() {
        for (pings, millis) in [(100_000, 2), (10_000, 40), (1000, 600)] {
            // A longer pause just between two commands would look like the end.
            let piece_bytes = if millis > 250 { 1447 } else { 1448 };
            let pause = Duration::from_millis(millis);
            assert!(is_refused(pings, piece_bytes, pause).await, "a packet in {millis} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_never_pauses_gets_its_key_back() {
        let pause = Duration::from_millis(5);
        assert!(!is_refused(100, PING.len(), pause).await, "it sends whole commands");
        assert!(!is_refused(13_000, PING.len() - 1, pause).await, "its link is never idle");
    }
}
