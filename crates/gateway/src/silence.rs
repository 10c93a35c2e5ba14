//! How long a command on a whole database, or a move, may keep its pipeline without a reply.
//!
//! The protocol can't say that a reply is coming. A client that hears nothing for long may send its whole
//! pipeline again, and so repeat the writes in it. Behind a write, such a command therefore fails after one
//! deadline. Otherwise it takes as long as it needs.

use std::time::Duration;

use huddle_client::Error;
use tokio::time::{Instant, timeout_at};

const TOO_LONG: &str = "it takes too long for a pipeline with writes, which its client might send \
    again: send it alone";

/// When it must end, if ever.
#[derive(Clone, Copy)]
pub struct Silence(Option<Instant>);

impl Silence {
    pub fn from_now(follows_write: bool, deadline: Duration) -> Self {
        Self(follows_write.then(|| Instant::now() + deadline))
    }

    /// Awaits `work`, which must change no value, since it may be given up with `error`.
    pub async fn bound<T>(
        self,
        work: impl Future<Output = Result<T, Error>>,
        error: impl FnOnce(String) -> Error,
    ) -> Result<T, Error> {
        let result = match self.0 {
            None => Some(work.await),
            Some(end) if end <= Instant::now() => None,
            Some(end) => timeout_at(end, work).await.ok(),
        };
        result.unwrap_or_else(|| Err(error(TOO_LONG.into())))
    }
}
