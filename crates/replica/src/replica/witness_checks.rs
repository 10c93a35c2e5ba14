//! A leader that runs a program from before 0.5 makes no check for a quorum read, and relies on its
//! witness. That may be a process which a stand-in has superseded. So beside such a program the witness
//! makes a check: a peer must echo a number over the token that it has for this process.
//!
//! A stand-in has greeted each peer that counts, and that peer has then drawn a new token.
//!
//! It leaves out a witness that runs such a program too.

use huddle_wire::replica::{Body, Position, Pull, Pulled};

use super::Replica;
use super::upgrade_guards::ECHO_TERM;
use crate::{ReadCheck, Seat};

/// Every release refuses a pull in this term too. Unlike a start's echo, it begins no era.
const WITNESS_TERM: u64 = ECHO_TERM - 1;

impl Replica {
    /// Whether its [stamp](Replica::quorum_stamp) may be given as a witness's only after a check.
    pub fn needs_witness_check(&self) -> bool {
        !self.format_version.is_at_least_0_5()
            && self.peers().into_iter().any(|it| self.runs_old_program(self.server(it)))
    }

    /// Begins to find out whether this process still has its seat.
    pub fn request_witness_check(&mut self) -> ReadCheck {
        self.witness_checks.request()
    }

    /// Whether no stand-in had joined when the check was requested.
    pub fn has_passed_witness_check(&self, check: ReadCheck) -> bool {
        self.witness_checks.has_passed(check)
    }

    pub(super) fn advance_witness_checks(&mut self) {
        let Some(ReadCheck(index)) = self.witness_checks.take_due(self.now) else { return };
        let pull = Pull::Entries(Position { term: WITNESS_TERM, index });
        self.peers().into_iter().for_each(|peer| self.send(peer, Body::Pull(pull)));
    }

    pub(super) fn note_witness_echo(&mut self, peer: Seat, pulled: &Pulled) {
        let Pulled::Refused(Pull::Entries(after)) = *pulled else { return };
        // A peer also has a token for a process that has only just greeted it again.
        let counts =
            self.joined() && self.exclusions.counts(peer) && self.fencing.is_answered(peer);
        if after.term == WITNESS_TERM && peer != self.seat && counts {
            self.witness_checks.note_echo(self.now, ReadCheck(after.index));
        }
    }
}
