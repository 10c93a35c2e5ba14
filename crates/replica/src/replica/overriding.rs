//! To whom a replica offers the operator's override.
//!
//! The override lapses when this replica serves. But two peers that have both used it can serve
//! without this replica, which may never hear of that. So no later process of theirs is offered it.
//!
//! While it is held back, the upgrade may yet restart both. They may also join by their own answers,
//! unless both are empty. So only then does the offer pass to a later process.
//!
//! It leaves out peers that served before either had shown it a disk with data.

use huddle_base::probe;
use huddle_wire::replica::Incarnation;

use super::Replica;
use crate::{Seat, third_seat};

/// By seat.
#[derive(Default)]
pub(super) struct OverrideOffers {
    /// The incarnation that may use the override.
    to: [Option<Incarnation>; 3],
    /// Whether that one has had only an empty disk, once it has shown what it has.
    is_empty: [Option<bool>; 3],
    /// Whether it was made while the override was held back.
    was_held: [bool; 3],
    /// Whether a process has been refused it. That one may have joined, whatever came before.
    is_closed: bool,
}

impl OverrideOffers {
    pub fn is_made_to(&self, peer: Seat, incarnation: Incarnation) -> bool {
        self.to[peer] == Some(incarnation)
    }

    /// A peer has shown that its disk is empty, or that it isn't or soon won't be.
    pub fn note_disk(&mut self, peer: Seat, is_empty: bool) {
        *self.is_empty[peer].get_or_insert(true) &= is_empty;
    }
}

impl Replica {
    /// A peer that has the present seats has greeted, and is about to be answered.
    pub(super) fn offer_override(&mut self, peer: Seat, incarnation: Incarnation) {
        let offers = &mut self.override_offers;
        if peer == self.seat || !self.config.trust_own_disk || offers.is_made_to(peer, incarnation)
        {
            return;
        }
        let both = [peer, third_seat(self.seat, peer)];
        // The other may have served with it, and never have greeted this replica.
        let may_have_served = offers.was_held[peer] && offers.is_empty[peer] != Some(true);
        let is_open = both.iter().any(|&it| offers.to[it].is_none()) && !may_have_served;
        let are_empty = both.iter().all(|&it| offers.is_empty[it] == Some(true));
        if is_open || (self.is_override_held && are_empty && !offers.is_closed) {
            (offers.to[peer], offers.is_empty[peer]) = (Some(incarnation), None);
            offers.was_held[peer] = self.is_override_held;
        } else {
            probe::hit("replica: the override isn't offered again");
            offers.is_closed = true;
        }
    }
}
