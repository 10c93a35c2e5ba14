//! Ends a cell's growth while any of its disks is short of space.
//!
//! The capacity counts keys and values, and a disk may hold several times that. So the leader also
//! looks at its own disk, and followers tell it of theirs. It puts the verdict into each entry, as
//! the room that the entry may fill, so replicas agree whatever their disks say.

use std::time::Duration;

use huddle_wire::Time;
use huddle_wire::peer::CellMessage;

use crate::context::Context;

/// How often a follower looks at its disk. Guessed.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long its word counts. Derived: it outlasts two lost messages, and is well under the 2 s for
/// which the fault of one server may stop writes.
const WARNING_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Space {
    next_check: Time,
    follower_is_short_until: Time,
}

impl Context {
    /// Whether writes and moves may add bytes.
    pub fn may_grow(&self, now: Time) -> bool {
        now >= self.space.follower_is_short_until && !self.replica.table().is_short_of_space()
    }

    /// A follower that doesn't serve says nothing: a copy may be using the room that was kept for it.
    pub fn warn_leader_of_space(&mut self, now: Time) {
        if now < self.space.next_check || !self.map.format_version.is_at_least_0_5() {
            return;
        }
        self.space.next_check = now + CHECK_INTERVAL;
        if self.replica.may_read(now) && self.replica.table().is_short_of_space() {
            self.send_to_leader(CellMessage::ShortOfSpace);
        }
    }

    pub fn note_follower_is_short(&mut self, now: Time) {
        self.space.follower_is_short_until = now + WARNING_LASTS;
    }
}
