//! What became of a write whose outcome is unknown, as far as its key shows.
//!
//! Sending it with a new version would undo whatever clients did after the first try. Taking any new
//! version for proof of the first would leave keys unwritten, since moves and other writers change it too.

use std::fmt::{self, Display};

use huddle_wire::dump::{Digest, Entry};
use huddle_wire::guard::Version;

/// How many keys a report names. Guessed: a screenful.
const NAMES_MAX: usize = 20;

pub enum Verdict {
    /// The write hasn't been applied yet. Of all that are sent with this version, only one can be.
    Untouched,
    /// The key holds the entry. Whoever wrote that, writing it now would change nothing.
    Written,
    /// A client's write, an expiry or a move came either after the write, or in its place. Even a key
    /// that holds what it did before may have been written, and put back. A key that was missing all
    /// along looks so too after a minute, when its placeholder is gone.
    Unsettled,
}

/// Judges an `entry` that was `sent` with a version, by its key's version `now`, and the digest
/// that was read after that.
pub fn judge(entry: Entry, sent: Version, now: Version, digest: Digest) -> Verdict {
    if now == sent {
        Verdict::Untouched
    } else if digest == entry.into_digest() {
        Verdict::Written
    } else {
        Verdict::Unsettled
    }
}

/// A count of keys, and the first few.
#[derive(Default)]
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
