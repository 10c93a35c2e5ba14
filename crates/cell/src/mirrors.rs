//! What a cell does for mirrors, its own server's and others'.

use huddle_base::Time;
use huddle_wire::data::ReplyBody;
use huddle_wire::mirror::MirrorAnswer;
use huddle_wire::{ConnectionId, RequestId};

use crate::Cell;
use crate::proposal::Requester;

impl Cell {
    /// Sends what this server's mirror has answered, and counts that as this server's work.
    pub fn reply_for_mirror(&mut self, connection: ConnectionId, id: RequestId, body: ReplyBody) {
        if let ReplyBody::Mirror(reply) = &body {
            let sizes = reply.answers.iter().filter_map(|answer| match answer {
                MirrorAnswer::Value(value, _) => Some(value.len() as u64),
                MirrorAnswer::Missing | MirrorAnswer::Declined => None,
            });
            self.traffic.meter.count_reads(1, sizes.clone().count() as u64, sizes.sum(), false);
        }
        self.context.reply(Requester::new(connection, id), body);
    }

    /// The capacity that the cell's own items leave on this server. A lower one that an operator has
    /// asked for counts at once. Without a lease it may not have heard of one, so it leaves none.
    pub fn free_bytes(&self, now: Time) -> u64 {
        let asked = self.context.map.settings.capacity_bytes.min(self.pending.capacity_bytes());
        let capacity_bytes = self.context.capacity_bytes().min(asked);
        let free_bytes = capacity_bytes
            .saturating_sub(self.context.state.totals.bytes + self.bundles.counts().bytes);
        if self.context.replica.may_read(now) { free_bytes } else { 0 }
    }
}
