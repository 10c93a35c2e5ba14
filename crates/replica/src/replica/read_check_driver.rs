//! Making and answering the checks that let a replica read without a lease. The rules, and why they
//! are safe, are in [`crate::read_checks`].

use huddle_wire::replica::Body;
use huddle_wire::{Time, probe};

use super::Replica;
use crate::{ReadCheck, Seat};

impl Replica {
    /// Begins to find out whether a read that has just arrived may be answered without a lease.
    /// None if that is unlikely to succeed within [`READ_CHECK_TIMEOUT`](crate::READ_CHECK_TIMEOUT).
    pub fn request_read_check(&mut self, now: Time) -> Option<ReadCheck> {
        let may_check = self.format_version.is_at_least_0_4()
            && self.has_known_leader
            && !self.resignation.has_begun();
        may_check.then(|| self.read_checks.request(now))?
    }

    /// Whether this replica holds every entry that had been applied anywhere when the check was
    /// requested: in its table, or among the unapplied entries up to [`Replica::vouched_index`].
    pub fn has_passed(&self, check: ReadCheck) -> bool {
        self.read_checks.has_passed(check)
    }

    pub(super) fn answer_read_check(&mut self, peer: Seat, check: u64) {
        if self.has_known_leader {
            self.send(peer, Body::LogEnd { check, last: self.log().last() });
        }
    }

    pub(super) fn advance_read_checks(&mut self) {
        self.has_known_leader |= self.leader().is_some();
        if self.has_known_leader && self.read_checks.pass(self.now, self.log().last()) {
            probe::hit("replica: a peer vouches for a read without a lease");
            // The other two may have committed entries that this one has not acknowledged.
            self.vouched_index = self.vouched_index.max(self.last_index());
        }
        if let Some(ReadCheck(check)) = self.read_checks.take_due(self.now) {
            self.peers().into_iter().for_each(|peer| self.send(peer, Body::AskLogEnd { check }));
        }
    }
}
