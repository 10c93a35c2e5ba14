//! Connects this server's bundles to its cell: to its room, its map and the network.
//!
//! `reading/lending` answers from them, and `leader/copying` buys copies for other servers' bundles.

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::copies::{Fence, GrantorSays, HolderSays, Place, ToGrantor, ToHolder};
use huddle_wire::enrolment::Ban;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::policy::ShelfReport;
use huddle_wire::vouching::{FenceMessage, Process};

use crate::Cell;

impl Cell {
    /// Takes another cell's message for this server's bundles.
    pub fn handle_grantor(&mut self, now: Time, from: ServerId, message: ToHolder) {
        // Servers that a recovery left behind may not have heard so.
        if message.is_left_behind(&self.context.map) {
            return;
        }
        if let GrantorSays::Grant(key, Some(copy)) | GrantorSays::Push(key, copy, _) = &message.body
        {
            let (changes, latest) =
                (copy.changes.clone(), (copy.age.changed, copy.stored.as_ref()));
            self.context.stamps.take_changes(now, (message.cell, key), latest, changes);
        }
        if let GrantorSays::Revoke(items) = &message.body {
            items.iter().for_each(|&item| self.hot.heat.note_write(item));
        }
        let is_grant = matches!(message.body, GrantorSays::Grant(..) | GrantorSays::Push(..));
        if is_grant {
            self.make_room(now);
        }
        self.bundles.handle_message(now, from, message);
        self.has_news_for_bundles = true;
        // The next message may revoke it again.
        if is_grant {
            self.reading().advance_borrowers(now);
        }
    }

    /// Takes a message from a server that holds copies of this cell's items.
    pub fn handle_holder(&mut self, now: Time, from: ServerId, message: ToGrantor) {
        if let (HolderSays::Wish(wishes), Some(leader)) = (&message.body, &mut self.leader)
            && message.cell == self.context.state.id
        {
            return wishes.iter().for_each(|&wish| leader.ledger.wished(now, wish));
        }
        let (context, ToGrantor { cell, session, .. }) = (&mut self.context, &message);
        let ban = context.state.routers.ban_of(context.map.generation(), from);
        // A ban covers the server's later processes too, until they have passed its number.
        if let Some(number) = ban.and_then(|it| u32::try_from(it.0).ok())
            && session.number <= number
            && *cell == context.state.id
        {
            let body = GrantorSays::Ended(Fence { number, ..session.fence() });
            let ended = ToHolder { cell: *cell, session: *session, place: Place::default(), body };
            context.send_to_server(from, PeerMessage::ToHolder(ended));
        }
        self.copies.handle_message(now, &mut self.context, from, message);
    }

    /// Takes a message about the end of a session, which may be this server's, a peer's or another cell's server's.
    pub fn handle_fence_message(&mut self, now: Time, from: ServerId, message: FenceMessage) {
        let FenceMessage::Report { owner, holder, finding } = message else {
            self.has_news_for_bundles = true;
            return self.bundles.handle_fence_message(now, from, message);
        };
        let replica = &self.context.replica;
        match (&mut self.copies.grantor, replica.leader()) {
            _ if owner != self.context.state.id => {}
            (Some(grantor), _) => grantor.handle_finding(now, holder, finding),
            (None, Some(leader))
                if leader != self.context.config.me && !replica.seats().servers.contains(&from) =>
            {
                self.context.send_to_server(leader, PeerMessage::Fence(message))
            }
            (None, _) => {}
        }
    }

    /// A leader has routers refuse the sessions that no peers have fenced.
    pub(crate) fn pursue_bans(&mut self) {
        if let Some(grantor) = &mut self.copies.grantor {
            grantor.pursue_bans(|holder, number| {
                let ban = Ban { holder, through: number.into() };
                self.routers.ban(ban);
                self.routers.is_confirmed(ban, &self.context)
            });
        }
    }

    /// This run of the server in its seat.
    pub fn process(&self) -> Process {
        self.bundles.process()
    }

    /// Gives up this server's bundles for good, so that no write waits for them once it has stopped or left.
    pub fn close_bundles(&mut self, now: Time) {
        self.bundles.close(now);
        self.advance_bundles(now);
    }

    /// What the market is to hear of them, with each heartbeat.
    pub fn report_on_bundles(&mut self, now: Time) -> ShelfReport {
        let grantor = self.copies.grantor.as_mut();
        let revocations_sent = grantor.map_or(0, |it| it.take_revocations_sent());
        ShelfReport { revocations_sent, ..self.bundles.report(now) }
    }

    /// Call it after applying entries, so that copies give way in the same turn.
    pub(crate) fn advance_bundles(&mut self, now: Time) {
        self.has_news_for_bundles = false;
        self.make_room(now);
        let seats = (self.context.state.id, self.context.replica.seats().servers);
        let replica = &self.context.replica;
        self.bundles
            .set_fit(now, replica.joined() && !replica.is_resigning() && !replica.is_behind());
        self.bundles.hasten_round(self.context.replica.chores_horizon(now));
        self.bundles.advance(now, &self.context.map, seats);
        while let Some((to, message)) = self.bundles.poll_gift() {
            self.context.send(to, CellMessage::Gift(message));
        }
        while let Some((to, message)) = self.bundles.poll_fence_message() {
            self.context.send_to_server(to, PeerMessage::Fence(message));
        }
        while let Some((to, message)) = self.bundles.poll_message(now, &self.context.map) {
            self.context.send_to_server(to, PeerMessage::ToGrantor(message));
        }
        self.bundles.take_signs().into_iter().for_each(|sign| self.signs.announce(sign));
    }

    /// A lower capacity that an operator has asked for counts at once. Without a lease this replica may not
    /// have heard of one, so its bundles don't grow.
    fn make_room(&mut self, now: Time) {
        let asked = self.context.map.settings.capacity_bytes.min(self.pending.capacity_bytes());
        let capacity_bytes = self.context.capacity_bytes().min(asked);
        let state = &self.context.state;
        let held_bytes = state.totals.bytes + state.backup.map_or(0, |it| it.held_bytes());
        let free_bytes = capacity_bytes.saturating_sub(held_bytes);
        self.bundles.set_room(now, free_bytes, capacity_bytes, self.context.replica.may_read(now));
    }
}
