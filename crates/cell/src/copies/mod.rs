//! Connects a leader's [`Grantor`] to the log and the network, and keeps changes back until their copies are gone.
//!
//! Invariant: an entry that changes, locks or releases an item enters the log only once no session can use
//! a copy of it. So whoever leads next may apply it at once.
//!
//! Writes and moves wait in `waiting_changes`, and a busy leader revokes for many writes at once (`batch`).
//! An item that expires soon isn't granted, and its copies are revoked, so that its delete seldom waits.

mod batch;
pub(crate) mod bundles;
pub(crate) mod vouching;
mod waiting_changes;

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededSet, Time, WallClock, probe};
use huddle_copies::{Action, Grantor, Wish};
use huddle_state::Command;
use huddle_wire::copies::{GrantorSays, Place, ToGrantor, ToHolder};
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{KeyHash, ServerId};

use self::batch::Batch;
pub use self::batch::REVOCATION_INTERVAL_DEFAULT;
pub(crate) use self::waiting_changes::Change;
use self::waiting_changes::Waiting;
use crate::log::context::Context;
use crate::log::fetching::Awaited;

/// How long a victim of eviction gets no new copies, at most. Derived: longer than a holder waits for one.
const VICTIMS_KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Copies {
    /// There is one while this replica leads.
    pub grantor: Option<Grantor>,
    /// The wishes whose items are being read from the disk.
    pub fetching: Vec<(Awaited, Wish)>,
    batch: Batch,
    waiting: Waiting,
    /// The items whose copies were revoked so that they can be evicted, and when they are forgotten.
    victims: (SeededSet<KeyHash>, Time),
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
        grantor.revoke_expiring(now, wall_clock.at(now));
        grantor.advance(now, context.replica.hears_promptly(now));
        grantor.propose(|change| context.propose_untracked(&Command::Roster(change)).is_ok());
        self.send(context);
    }

    /// Revokes every copy of the items.
    fn revoke(&mut self, now: Time, context: &mut Context, items: &[KeyHash]) {
        if let Some(grantor) = &mut self.grantor {
            self.batch.count_notices(now, grantor.revoke(now, items), grantor.unlisted());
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

    /// Whether an expired item may be deleted now. If not, its copies are revoked, for the next try.
    pub fn clear_for_expiry(&mut self, now: Time, context: &mut Context, key: &[u8]) -> bool {
        let item = KeyHash::of(key);
        if planted::is_on(Bug::ExpireWithoutRevoking) {
            return true;
        }
        if !self.is_revoking(&[item]) && self.is_held(item) {
            probe::hit("cell: an expired item still had copies");
            self.revoke(now, context, &[item]);
        }
        !self.is_revoking(&[item])
    }

    /// The same for an item that is to be evicted. Its holders would ask for it again at once, and so keep it for ever.
    pub fn clear_for_eviction(&mut self, now: Time, context: &mut Context, key: &[u8]) -> bool {
        let is_clear = self.clear_for_expiry(now, context, key);
        if !is_clear {
            if now >= self.victims.1 {
                self.victims = (SeededSet::default(), now + VICTIMS_KEPT_FOR);
            }
            self.victims.0.insert(KeyHash::of(key));
        }
        is_clear
    }

    /// Whether the item is about to be evicted, and so gets no copies.
    pub fn is_victim(&self, now: Time, item: KeyHash) -> bool {
        now < self.victims.1
            && self.victims.0.contains(&item)
            && !planted::is_on(Bug::RefillVictims)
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
        due.min(self.batch.poll_timeout())
    }
}
