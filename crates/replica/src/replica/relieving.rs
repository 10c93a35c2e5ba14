//! What the three replicas tell each other while one waits to stop, as [`crate::catch_up::relief`] explains.

use huddle_base::Time;
use huddle_wire::replica::Body;

use super::Replica;
use crate::catch_up::relief::Backlog;
use crate::{Seat, third_seat};

impl Replica {
    /// Whether to put off [`Replica::resign`], because the group would stand still until a follower had caught up.
    /// Once it has said so, the group writes at that follower's pace until this replica is back.
    pub fn wait_for_relief(&mut self, now: Time) -> bool {
        let is_needed = self.relief.is_needed(now);
        self.relief.has_waited |= is_needed;
        let slow = self.peers().into_iter().find(|&it| self.relief.is_catching_up(now, it));
        if let Some(slow) = slow {
            self.relief.sound_follower = Some(third_seat(self.seat, slow));
        }
        is_needed
    }

    /// Whether this leader goes at a slow follower's pace, for the sake of another replica's stop.
    pub fn is_paced(&self) -> bool {
        self.relief.pace(self.now).is_some()
    }

    /// A follower has been pinged by `leader`.
    pub(super) fn report_stop(&mut self, leader: Seat) {
        if self.relief.has_waited {
            self.send(leader, Body::WaitsToStop);
        } else if self.resignation.has_begun() {
            self.send(leader, Body::Stops);
        }
    }

    pub(super) fn handle_waits_to_stop(&mut self, peer: Seat) {
        let slow = third_seat(self.seat, peer);
        if self.is_leader() {
            self.keep_pace(slow);
            if !self.relief.is_catching_up(self.now, slow) {
                self.send(peer, Body::Needed(false));
            }
        }
    }

    pub(super) fn handle_stops(&mut self, peer: Seat) {
        self.relief.backlogs[peer] = Backlog::default();
    }

    /// This leader has just pinged its followers.
    pub(super) fn advance_relief(&mut self) {
        let Some(leases) = &self.leader_leases else { return };
        let (now, seat) = (self.now, self.seat);
        self.relief.measure_pace(self.consensus.log(), |peer| leases.held_index(peer));
        let is_alone =
            |&slow: &Seat| leases.held_index_if_heard(now, third_seat(seat, slow)).is_none();
        let left_alone = self.relief.pace(now).map(|it| it.slow).filter(is_alone);
        let awaited = self.relief.sound_follower.map(|sound| third_seat(seat, sound));
        if let Some(slow) = awaited.or(left_alone) {
            self.keep_pace(slow);
        }
        for peer in self.peers() {
            let is_needed = self.relief.is_catching_up(now, third_seat(seat, peer));
            if std::mem::replace(&mut self.relief.was_needed[peer], is_needed) || is_needed {
                self.send(peer, Body::Needed(is_needed));
            }
        }
    }

    /// Whether a slow follower's pace leaves no room for another entry.
    pub(super) fn is_ahead_of_pace(&self) -> bool {
        let pace = self.relief.pace(self.now);
        pace.is_some_and(|it| !it.has_room(&self.config, self.lacked_bytes(it.slow)))
    }

    fn keep_pace(&mut self, slow: Seat) {
        self.relief.keep_pace(self.now, &self.config, slow, self.lacked_bytes(slow));
    }

    /// None if it has fallen off the log.
    fn lacked_bytes(&self, peer: Seat) -> Option<usize> {
        let held_index = self.leader_leases.as_ref()?.held_index(peer);
        (held_index >= self.log().trimmed().index).then(|| self.log().bytes_after(held_index))
    }
}
