//! What became of a write whose outcome is unknown, as far as its key shows.
//!
//! Sending it with a new version would undo whatever clients did after the first try. Taking any new
//! version for proof of the first would leave keys unwritten, since moves and other writers change it too.

use huddle_wire::dump::{Digest, Entry};
use huddle_wire::guard::Version;

pub enum Verdict {
    /// The write hasn't been applied yet. Of all that are sent with this version, only one can be.
    Untouched,
    /// The key holds the entry. Whoever wrote that, writing it now would change nothing.
    Written,
    /// A client's write, an expiry or a forgotten move came either after the write, or in its place. Even a key
    /// that holds what it did before may have been written, and put back. A key that was missing all
    /// along looks so too after a minute, when its placeholder is gone.
    Unsettled,
}

/// Judges an `entry` that was `sent` with a version, by its key's version `now` without its moves,
/// and the digest that was read after that.
pub fn judge(entry: Entry, sent: Version, now: Version, digest: Digest) -> Verdict {
    if now == sent {
        Verdict::Untouched
    } else if digest == entry.into_digest() {
        Verdict::Written
    } else {
        Verdict::Unsettled
    }
}
