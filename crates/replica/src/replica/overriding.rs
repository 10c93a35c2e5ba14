//! To whom a replica offers the operator's override.
//!
//! The override lapses when this replica serves. But two peers that have both used it can serve
//! without this replica, which may never hear of that. So no later process of theirs is offered it.

use huddle_wire::probe;
use huddle_wire::replica::Incarnation;

use super::Replica;
use crate::{Seat, third_seat};

impl Replica {
    /// A peer that has the present seats has greeted, and is about to be answered.
    pub(super) fn offer_override(&mut self, peer: Seat, incarnation: Incarnation) {
        if peer == self.seat || !self.config.trust_own_disk {
            return;
        }
        let offers = &mut self.override_offers;
        // While it is held back, the upgrade may yet restart both. They may also join without it.
        let is_open = offers[peer].is_none() || offers[third_seat(self.seat, peer)].is_none();
        if is_open || self.is_override_held {
            offers[peer] = Some(incarnation);
        } else if offers[peer] != Some(incarnation) {
            probe::hit("replica: the override isn't offered again");
        }
    }
}
