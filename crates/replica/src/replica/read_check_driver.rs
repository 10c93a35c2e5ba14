//! Making and answering the checks that let a replica read without a clock. The rules, and why they
//! are safe, are in [`crate::read_checks`].

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::replica::{Body, Position};

use super::Replica;
use crate::{ReadCheck, Seat};

impl Replica {
    /// Begins to find out whether a read that has just arrived may be answered, whatever the clocks
    /// have done. None if that is unlikely to succeed. A lease makes it likely, and proves nothing.
    pub fn request_read_check(&mut self, now: Time) -> Option<ReadCheck> {
        let has_lease = self.may_read(now);
        let may_check = self.has_known_leader && (has_lease || !self.resignation.has_begun());
        let check = may_check.then(|| self.read_checks.request())?;
        (has_lease || !self.read_checks.are_failing(now)).then_some(check)
    }

    /// Whether this replica holds every entry that had been applied anywhere when the check was
    /// requested: in its table, or among the unapplied entries up to [`Replica::vouched_index`].
    pub fn has_passed(&self, check: ReadCheck) -> bool {
        self.read_checks.has_passed(check)
    }

    /// Whether this replica leads, and its table has every entry that had been applied anywhere when
    /// the check was requested.
    pub fn has_confirmed_lead(&self, check: ReadCheck) -> bool {
        self.leads() && self.read_checks.has_confirmed_lead(check)
    }

    /// The questions and answers of checks that this process has sent.
    pub fn check_messages(&self) -> u64 {
        self.check_messages
    }

    pub(super) fn handle_log_end(&mut self, term: u64, check: ReadCheck, last: Position) {
        if self.leads() && (term <= self.state.term || planted::is_on(Bug::ConfirmDeposedLead)) {
            self.read_checks.confirm_lead(self.now, check);
        } else {
            self.read_checks.note_answer(check, last);
        }
    }

    pub(super) fn answer_read_check(&mut self, peer: Seat, check: u64) {
        if self.has_known_leader {
            self.check_messages += 1;
            self.send(peer, Body::LogEnd { check, last: self.log().last() });
        }
    }

    pub(super) fn advance_read_checks(&mut self) {
        self.has_known_leader |= self.leader().is_some();
        if self.has_known_leader && self.read_checks.pass(self.now, self.log().last()) {
            probe::hit("replica: a peer vouches for a read without a lease");
            // The other two may have committed entries that this one has not acknowledged.
            if !planted::is_on(Bug::VouchWithoutPending) {
                self.vouched_index = self.vouched_index.max(self.last_index());
            }
        }
        let Some(ReadCheck(check)) = self.read_checks.take_due(self.now) else { return };
        self.check_messages += 2;
        self.peers().into_iter().for_each(|peer| self.send(peer, Body::AskLogEnd { check }));
    }
}
