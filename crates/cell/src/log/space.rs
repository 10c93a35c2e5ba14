//! Ends a cell's growth while a disk that it can't do without is short of space.
//!
//! The capacity counts keys and values, and a disk may hold several times that. So the leader also
//! looks at its own disk, and followers tell it of theirs. It puts the verdict into each entry, as
//! the room that the entry may fill, so replicas agree whatever their disks say.
//!
//! One short disk beside two sound ones is the fault of one server, which must not stop writes. If
//! it fills, that server stops, and the other two are judged by themselves.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::peer::CellMessage;

use crate::log::context::Context;

/// How often a follower looks at its disk. Guessed.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long its word counts. Derived: it outlasts two lost messages.
const WARNING_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Space {
    next_check: Time,
    /// By seat.
    short_until: [Time; 3],
}

impl Context {
    /// Whether writes and moves may add bytes.
    pub fn may_grow(&self, now: Time) -> bool {
        let servers = self.replica.seats().servers;
        let is_short = [0, 1, 2].map(|seat| match servers[seat] == self.config.me {
            true => self.replica.table().is_short_of_space(),
            false => now < self.space.short_until[seat],
        });
        // Only a follower with a lease would have warned.
        let has_room = |&seat: &usize| !is_short[seat] && self.replica.is_serving(now, seat);
        !is_short.contains(&true) || (0..3).filter(has_room).count() >= 2
    }

    /// A follower that doesn't serve says nothing: a copy may be using the room that was kept for it.
    pub fn warn_leader_of_space(&mut self, now: Time) {
        if now < self.space.next_check || !self.replica.may_read(now) {
            return;
        }
        self.space.next_check = now + CHECK_INTERVAL;
        if self.replica.table().is_short_of_space() {
            self.send_to_leader(CellMessage::ShortOfSpace);
        }
    }

    pub fn note_follower_is_short(&mut self, now: Time, follower: ServerId) {
        if let Some(seat) = self.replica.seats().servers.iter().position(|&it| it == follower) {
            self.space.short_until[seat] = now + WARNING_LASTS;
        }
    }
}
