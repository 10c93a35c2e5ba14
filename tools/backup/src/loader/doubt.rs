//! What became of a write whose outcome is unknown, as far as its key shows.
//!
//! Sending it with a new version would undo whatever clients did after the first try. Taking any new
//! version for proof of the first would leave keys unwritten, since moves and other writers change it too.

use std::fmt::{self, Display};

use huddle_wire::dump::{Digest, Entry};
use huddle_wire::guard::Version;

/// How many keys a report names. Guessed: a screenful.
const NAMES_MAX: usize = 20;

/// A key just before a try. The digest was read after the version.
#[derive(Clone, Copy)]
pub struct Before {
    pub version: Version,
    pub digest: Digest,
}

pub enum Verdict {
    /// The write hasn't been applied yet. Of all that are sent with this version, only one can be.
    Untouched,
    /// The key holds the entry. Whoever wrote that, writing it now would change nothing.
    Written,
    /// Another cell has the key, with what it held before. So the write is taken to have missed it,
    /// though a client may have put the earlier item back before the move.
    Moved,
    /// A client's write or an expiry came either after the write, or in its place. A key that
    /// was missing all along looks so too after a minute, when its placeholder is gone.
    Unsettled,
}

impl Before {
    /// Compares it with the key as it is `now`, and with the entry that was `sent`.
    pub fn judge(self, now: Self, sent: impl FnOnce() -> Digest) -> Verdict {
        if now.version == self.version {
            Verdict::Untouched
        } else if now.digest == sent() {
            Verdict::Written
        } else if now.digest == self.digest && now.version.cell != self.version.cell {
            Verdict::Moved
        } else {
            Verdict::Unsettled
        }
    }
}

/// A count of keys, and the first few.
#[derive(Default, serde::Serialize)]
pub struct Named {
    pub count: u64,
    examples: Vec<String>,
}

impl Named {
    pub fn add(&mut self, Entry { database, key, .. }: &Entry) {
        self.count += 1;
        if self.examples.len() < NAMES_MAX {
            self.examples.push(format!(
                "\"{}\" in database {}",
                key.escape_ascii(),
                database.number()
            ));
        }
    }
}

impl Display for Named {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let more = if self.count > self.examples.len() as u64 { ", ..." } else { "" };
        write!(output, "{} keys ({}{more})", self.count, self.examples.join(", "))
    }
}
