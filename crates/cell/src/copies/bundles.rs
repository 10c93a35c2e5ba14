//! Connects this server's bundles to its cell: to its room, its map and the network.
//!
//! `reading/lending` answers from them, and `leader/copying` buys copies for other servers' bundles.

use huddle_base::Time;
use huddle_copies::Address;
use huddle_wire::ServerId;
use huddle_wire::copies::{GrantorSays, HolderSays, ToGrantor, ToHolder};
use huddle_wire::peer::PeerMessage;
use huddle_wire::policy::ShelfReport;

use crate::Cell;

impl Cell {
    /// Takes another cell's message for this server's bundles.
    pub fn handle_grantor(&mut self, now: Time, from: ServerId, mut message: ToHolder) {
        // Servers that a recovery left behind may not have heard so.
        if message.is_left_behind(&self.context.map) {
            return;
        }
        if let GrantorSays::Grant(key, Some(copy)) | GrantorSays::Push(key, copy, _) =
            &mut message.body
        {
            self.context.stamps.take_changes(now, (message.cell, key), copy);
        }
        let is_grant = matches!(message.body, GrantorSays::Grant(..) | GrantorSays::Push(..));
        if is_grant {
            self.make_room(now);
        }
        self.bundles.handle_message(now, from, message);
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
        self.copies.handle_message(now, &mut self.context, Address::Server(from), message);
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
        self.make_room(now);
        self.bundles.advance(now, &self.context.map);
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
        let mut free_bytes = capacity_bytes.saturating_sub(held_bytes);
        if !self.context.replica.may_read(now) {
            free_bytes = free_bytes.min(self.bundles.counts().bytes);
        }
        self.bundles.set_room(now, free_bytes, capacity_bytes);
    }
}
