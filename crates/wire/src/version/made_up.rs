//! A made-up next release, with which a roll is tested before there is a real one.
//!
//! A debug build acts as that release if `HUDDLE_MADE_UP_RELEASE` is set, or on a thread that has called [`act`].
//! Its format changes four things, none of which this release can read or do:
//!
//! | what | how |
//! |---|---|
//! | a message | a heartbeat travels in `PeerMessage::MadeUp` |
//! | an entry | a client's write is logged in `Command::MadeUp` |
//! | a command's result | whatever is written to the key [`KEY`] becomes [`VALUE`], and each commit leaves a record |
//! | a file | the map, the other files of a folder, and the coordinator's log and table gain a header |

use std::cell::Cell;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Feature, FormatVersion};

/// The key on which that release's commands do something else.
pub const KEY: &[u8] = b"made-up";
/// What they store there.
pub const VALUE: &[u8] = b"next";

thread_local! {
    // It gains a test of rolling upgrades; there is no speed to measure. Off because no later release reads what
    // it stores. Turn it on only in such a test. See journal/rolling-upgrades.md.
    static IS_ACTED: Cell<bool> = Cell::new(std::env::var_os("HUDDLE_MADE_UP_RELEASE").is_some());
}

/// Whether this program acts as that release. A release build never does.
#[inline]
pub fn is_acted() -> bool {
    cfg!(debug_assertions) && IS_ACTED.get()
}

/// Says whether this thread does, from now on.
pub fn act(is_acted: bool) {
    IS_ACTED.set(is_acted);
}

/// Something that only that release decodes.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(transparent)]
pub struct MadeUp<T>(pub Box<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for MadeUp<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match is_acted() {
            true => Box::deserialize(deserializer).map(Self),
            false => Err(D::Error::custom("a variant of a later release")),
        }
    }
}

pub(super) fn file_header(format: FormatVersion) -> &'static [u8] {
    if format.allows(Feature::MadeUp) { b"made up" } else { b"" }
}
