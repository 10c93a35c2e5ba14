//! Connects a leader's [`Grantor`] to the log and the network, and keeps changes back until their copies are gone.
//!
//! Invariant: an entry that changes, locks or releases an item enters the log only once no session can use
//! a copy of it. So whoever leads next may apply it at once.
//!
//! Writes and moves wait in `waiting_changes`, and a busy leader revokes for many writes at once (`batch`).
//! The cell's own `deletes` try again. Each has a [`Claim`] on its items meanwhile, so that none is granted.
//! An item that expires soon isn't granted, and its copies are revoked, so that its delete seldom waits.

mod batch;
pub(crate) mod bundles;
mod deletes;
pub(crate) mod vouching;
mod waiting_changes;

use std::time::Duration;

use huddle_base::{Time, WallClock};
use huddle_copies::{Action, Claim, Grantor, Wish};
use huddle_state::Command;
use huddle_wire::copies::{GrantorSays, Place, ToGrantor, ToHolder};
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{KeyHash, ServerId};

use self::batch::Batch;
pub use self::batch::REVOCATION_INTERVAL_DEFAULT;
use self::deletes::Deletes;
pub(crate) use self::waiting_changes::Change;
use self::waiting_changes::Waiting;
use crate::log::context::Context;
use crate::log::fetching::Awaited;

#[derive(Debug, Default)]
pub(crate) struct Copies {
    /// There is one while this replica leads.
    pub grantor: Option<Grantor>,
    /// The wishes whose items are being read from the disk.
    pub fetching: Vec<(Awaited, Wish)>,
    batch: Batch,
    waiting: Waiting,
    deletes: Deletes,
}

impl Copies {
    /// How many bought copies have yet to be sent.
    pub fn waiting_pushes(&self) -> usize {
        let fetching = self.fetching.iter().map(|(_, wish)| wish.pushes());
        fetching.chain(self.grantor.as_ref().map(Grantor::waiting_pushes)).sum()
    }

    pub fn new(revocation_interval: Duration) -> Self {
        Self { batch: Batch::new(revocation_interval), ..Self::default() }
    }

    pub fn begin_leading(&mut self, now: Time, term: u64, context: &Context) {
        let leadership = (context.state.id, term, context.map.mark_of_losses());
        self.grantor = Some(Grantor::new(now, leadership, context.state.roster.members()));
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        context: &mut Context,
        from: ServerId,
        message: ToGrantor,
    ) {
        if message.cell != context.state.id {
            return;
        }
        if let Some(grantor) = &mut self.grantor {
            return grantor.handle_message(now, from, message, &context.state.roster.fences);
        }
        let ToGrantor { cell, session, .. } = message;
        let body = GrantorSays::NotLeader(context.replica.leader());
        let answer = ToHolder { cell, session, place: Place::default(), body };
        context.send_to_server(from, PeerMessage::ToHolder(answer));
    }

    pub fn advance(&mut self, now: Time, context: &mut Context, wall_clock: WallClock) {
        let Some(grantor) = &mut self.grantor else { return };
        self.deletes.forget_abandoned(now);
        grantor.revoke_expiring(now, wall_clock.at(now));
        grantor.advance(now, context.replica.hears_promptly(now));
        grantor.propose(|change| context.propose_untracked(&Command::Roster(change)).is_ok());
        self.send(context);
    }

    fn claim(&self, items: &[KeyHash]) -> Claim {
        self.grantor.as_ref().map(|grantor| grantor.claim(items)).unwrap_or_default()
    }

    /// Whether there are claims, though nothing waits here.
    pub fn has_claims_elsewhere(&self) -> bool {
        self.waiting.is_empty()
            && self.batch.writes.is_empty()
            && self.deletes.is_empty()
            && self.grantor.as_ref().is_some_and(Grantor::has_claims)
    }

    /// Revokes every copy of the claimed items.
    fn revoke<'a>(
        &mut self,
        now: Time,
        context: &mut Context,
        claims: impl IntoIterator<Item = &'a Claim>,
    ) {
        if let Some(grantor) = &mut self.grantor {
            self.batch.count_notices(now, grantor.revoke(now, claims), grantor.unlisted());
        }
        self.send(context);
    }

    fn is_revoking(&self, items: &[KeyHash]) -> bool {
        self.grantor.as_ref().is_some_and(|grantor| grantor.is_revoking(items))
    }

    pub fn is_held(&self, item: KeyHash) -> bool {
        self.grantor.as_ref().is_some_and(|grantor| grantor.is_held(item))
    }

    pub fn holders(&self, item: KeyHash) -> Vec<ServerId> {
        self.grantor.iter().flat_map(|grantor| grantor.holders(item)).collect()
    }

    fn send(&mut self, context: &mut Context) {
        while let Some(action) = self.grantor.as_mut().and_then(Grantor::poll_action) {
            match action {
                Action::Tell(to, message) => {
                    context.send_to_server(to, PeerMessage::ToHolder(message))
                }
                Action::Ask(to, ask) => context.send_to_server(to, PeerMessage::Fence(ask)),
                Action::TellAllCells(session) => {
                    for (to, _) in context.map.live_cells().filter(|it| it.0 != context.state.id) {
                        context.outbox.send(to, MoveMessage::GivenUp(session));
                    }
                }
            }
        }
    }

    pub fn poll_timeout(&self, wall_clock: WallClock) -> Time {
        let due = self.grantor.as_ref().map_or(Time::NEVER, |it| it.poll_timeout(wall_clock));
        due.min(self.batch.poll_timeout()).min(self.deletes.poll_timeout())
    }
}
