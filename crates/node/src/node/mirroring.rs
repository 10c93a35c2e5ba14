//! Connects this server's mirror to routers and to cells.

use huddle_base::Time;
use huddle_wire::control::Notice;
use huddle_wire::copies::ToHolder;
use huddle_wire::data::ReplyBody;
use huddle_wire::mirror::MirrorRead;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{ConnectionId, KeyHash, RequestId, ServerId};

use super::Node;

impl Node {
    pub(super) fn handle_grantor(&mut self, now: Time, from: ServerId, message: ToHolder) {
        if !self.mirror.is_meant(&message) {
            if let Some(cell) = self.cell_mut() {
                cell.handle_grantor(now, from, message);
            }
        } else if self.map().is_some_and(|map| !message.is_left_behind(map)) {
            self.mirror.handle_message(now, from, message);
        }
    }

    /// Answers a router from the mirror's copies. The server must have a seat.
    pub(super) fn read_mirror(
        &mut self,
        now: Time,
        (connection, id): (ConnectionId, RequestId),
        read: MirrorRead,
    ) {
        if let Err(refusal) = self.mirror.read(now, (connection, id), read)
            && let Some(cell) = self.cell_mut()
        {
            cell.reply_for_mirror(connection, id, ReplyBody::Refused(refusal));
        }
        self.advance_mirror(now);
    }

    /// Call it whenever the cell may have grown, so that the copies give way in the same step.
    pub(super) fn advance_mirror(&mut self, now: Time) {
        let room_bytes = self.cell().map_or(0, |cell| cell.free_bytes(now));
        self.mirror.set_room(room_bytes);
        self.membership.map().into_iter().for_each(|map| self.mirror.advance(now, map));
        while let Some((to, message)) =
            self.membership.map().and_then(|map| self.mirror.poll_message(now, map))
        {
            self.send(to, PeerMessage::ToGrantor(message));
        }
        while let Some(((connection, id), reply)) = self.mirror.poll_reply(now) {
            // A server that has lost its seat leaves the router to time out.
            let Some(cell) = self.cell_mut() else { continue };
            cell.reply_for_mirror(connection, id, ReplyBody::Mirror(reply));
        }
        self.collect_outputs();
    }

    pub(super) fn copy_holders(&self, id: RequestId, item: KeyHash) -> Notice {
        let leader = self.cell().and_then(|cell| cell.replica().leader());
        let holders = self.cell().and_then(|cell| cell.copy_holders(item));
        holders.map_or(Notice::NotLeader { id: Some(id), leader }, |holders| Notice::CopyHolders {
            id,
            holders,
        })
    }

    /// What its mirror holds, and has done.
    pub fn mirror_counters(&self) -> huddle_copies::MirrorCounters {
        self.mirror.counters()
    }
}
