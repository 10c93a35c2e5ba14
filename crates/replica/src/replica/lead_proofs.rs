//! A welcome that says "I lead" lets an empty disk take these seats for the present ones, and this
//! log for all that was saved. A lease doesn't prove that, if the clock stood still. So such a welcome
//! waits for a check that was sent after that incarnation's first hello.

use huddle_wire::replica::Incarnation;

use super::Replica;
use crate::{ReadCheck, Seat};

/// The check that is to show one incarnation of a peer that this replica leads.
#[derive(Clone, Copy)]
pub(super) struct LeadProof {
    incarnation: Incarnation,
    check: ReadCheck,
    owes_welcome: bool,
}

impl Replica {
    /// Whether a leader with a lease may say so to this incarnation. None if the welcome is to wait,
    /// which it does until the check has passed or the peer asks again.
    pub(super) fn may_claim_lead(&mut self, peer: Seat, incarnation: Incarnation) -> Option<bool> {
        // Without its consent to a readmission, the other two can't have elected anybody.
        if self.has_excluded_peer() {
            return Some(true);
        }
        let Some(proof) = self.lead_proofs[peer].filter(|it| it.incarnation == incarnation) else {
            let check = self.read_checks.request();
            self.lead_proofs[peer] = Some(LeadProof { incarnation, check, owes_welcome: true });
            return None;
        };
        let is_proven = self.has_confirmed_lead(proof.check);
        if !is_proven {
            // It may have been lost, and a later one does as well.
            self.read_checks.request();
        }
        Some(is_proven)
    }

    pub(super) fn send_owed_welcomes(&mut self) {
        for peer in self.peers() {
            let is_due = |it: &LeadProof| it.owes_welcome && self.has_confirmed_lead(it.check);
            if let Some(proof) = self.lead_proofs[peer].filter(is_due) {
                self.lead_proofs[peer] = Some(LeadProof { owes_welcome: false, ..proof });
                self.welcome(peer);
            }
        }
    }
}
