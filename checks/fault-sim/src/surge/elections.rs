//! Tells an election from the planned return of a lead to its first seat, whose rest may end at any time.

use std::collections::BTreeSet;

use huddle_base::probe;
use huddle_wire::CellId;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};

use crate::checks::{Checked, Promise, ensure};
use crate::world::World;

/// Each server's cell and term.
pub(super) type Terms = Vec<Option<(CellId, u64)>>;

#[derive(Default)]
pub(super) struct Returns {
    /// The servers whose claim of the lead has arrived.
    claimants: BTreeSet<usize>,
    /// The terms that their leaders ended by naming such a server as their successor.
    terms: BTreeSet<(CellId, u64)>,
}

impl World {
    pub fn note_message_for_surge(&mut self, from: usize, to: usize, message: &PeerMessage) {
        let (Some(surge), PeerMessage::Cell { cell, message }) = (&mut self.surge, message) else {
            return;
        };
        match message {
            CellMessage::ClaimsLead => _ = surge.returns.claimants.insert(from),
            CellMessage::Replica(ReplicaMessage::Linked {
                term,
                body: Body::Resigned { successor: true },
                ..
            }) if surge.returns.claimants.remove(&to) => {
                probe::hit("sim: a lead returned to its first seat in a surge");
                surge.returns.terms.insert((*cell, *term));
            }
            _ => {}
        }
    }

    pub(super) fn terms(&self) -> Terms {
        let cells = self.nodes().map(|(_, node)| node.cell());
        cells.map(|cell| cell.map(|it| (it.id(), it.replica().term()))).collect()
    }

    /// No term may have ended since, but by a return.
    pub(super) fn check_no_election_since(&mut self, before: &Terms) -> Checked {
        let (after, returned) = (self.terms(), &self.surge().returns.terms);
        let is_planned = before.len() == after.len()
            && before.iter().zip(&after).all(|pair| match pair {
                (&Some((cell, old)), &Some((same, new))) if cell == same && old < new => {
                    (old..new).all(|term| returned.contains(&(cell, term)))
                }
                (old, new) => old == new,
            });
        ensure(is_planned, Promise::Overload, || "a surge caused an election".into())
    }
}
