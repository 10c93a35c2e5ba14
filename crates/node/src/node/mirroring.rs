//! Connects this server's mirror to routers and to cells, and other servers' mirrors to its cell.
//!
//! A cell knows the holders of copies by their connections. So the node makes a connection id up for
//! each mirror that speaks to it, and turns what the cell sends there into messages for that server.

use std::collections::BTreeMap;

use huddle_base::Time;
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::ReplyBody;
use huddle_wire::mirror::{CopyHolders, MirrorBody, MirrorMessage, MirrorRead};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId, RouterId, ServerId};

use super::Node;

/// No real connection's id has this bit.
const MADE_UP: u64 = 1 << 63;

/// The mirrors that have spoken to this server's cell: the latest incarnation on each server.
#[derive(Debug, Default)]
pub(super) struct Holders(BTreeMap<ConnectionId, (ServerId, RouterId, CellId)>);

impl Holders {
    fn connection_of(&mut self, server: ServerId, holder: RouterId, cell: CellId) -> ConnectionId {
        let connection = ConnectionId(holder.0 | MADE_UP);
        if self.0.insert(connection, (server, holder, cell)).is_none() {
            self.0.retain(|&other, &mut (at, ..)| other == connection || at != server);
        }
        connection
    }

    /// Addresses the cell's output to a mirror if it is for one. None if that mirror has restarted.
    pub fn redirect(&self, output: Output) -> Option<Output> {
        let (connection, body) = match output {
            Output::Notice(to, notice) if to.0 >= MADE_UP => (to, MirrorBody::Notice(notice)),
            output => return Some(output),
        };
        let &(server, holder, cell) = self.0.get(&connection)?;
        Some(Output::Peer(server, PeerMessage::Mirror(MirrorMessage { holder, cell, body })))
    }
}

impl Node {
    pub(super) fn handle_mirror_message(
        &mut self,
        now: Time,
        from: ServerId,
        message: MirrorMessage,
    ) {
        // Servers that an override left behind may not have heard so.
        if let MirrorBody::Notice(Notice::CopyLease { stamp, .. }) = message.body
            && self.map().is_some_and(|it| it.losses.has_left_behind(message.cell, stamp.term))
        {
            return;
        }
        let MirrorBody::Control(control) = message.body else {
            return self.mirror.handle_message(now, from, message);
        };
        // One for a cell that this server has left must not relabel what its present cell says.
        if self.serving_seat().is_none_or(|seat| seat.id != message.cell) {
            return;
        }
        let connection = self.holders.connection_of(from, message.holder, message.cell);
        if let Control::RenewCopies { .. } | Control::Revoked { .. } | Control::Refill { .. } =
            control
            && let Some(seat) = self.serving_seat()
        {
            seat.cell.handle_control(now, connection, control);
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
        self.mirror.advance(now);
        while let Some((to, message)) =
            self.membership.map().and_then(|map| self.mirror.poll_message(map))
        {
            self.send(to, PeerMessage::Mirror(message));
        }
        while let Some(((connection, id), reply)) = self.mirror.poll_reply(now) {
            // A server that has lost its seat leaves the router to time out.
            let Some(cell) = self.cell_mut() else { continue };
            cell.reply_for_mirror(connection, id, ReplyBody::Mirror(reply));
        }
        self.collect_outputs();
    }

    pub(super) fn copy_holders(&self, now: Time, id: RequestId, item: KeyHash) -> Notice {
        let Some(connections) = self.cell().and_then(|cell| cell.copy_holders(now, item)) else {
            let leader = self.cell().and_then(|cell| cell.replica().leader());
            return Notice::NotLeader { id: Some(id), leader };
        };
        let routers = connections.iter().filter(|connection| connection.0 < MADE_UP).count() as u32;
        let server_of = |connection| self.holders.0.get(connection).map(|&(server, ..)| server);
        let mut mirrors: Vec<_> = connections.iter().filter_map(server_of).collect();
        mirrors.sort_unstable();
        Notice::CopyHolders { id, holders: CopyHolders { routers, mirrors } }
    }

    /// What its mirror holds, and has done.
    pub fn mirror_counters(&self) -> huddle_copies::MirrorCounters {
        self.mirror.counters()
    }
}
