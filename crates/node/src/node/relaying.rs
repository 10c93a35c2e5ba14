//! Connects this server's relay to other cells, and its own cell to other servers' relays.

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::feed::FeedMessage;
use huddle_wire::peer::{Output, PeerMessage};

use super::Node;

impl Node {
    pub(super) fn handle_feed_message(&mut self, now: Time, from: ServerId, message: FeedMessage) {
        match message {
            FeedMessage::Ask { cell, after, is_full } => {
                if let Some(seat) = self.replicas.seat.as_ref().filter(|seat| seat.id == cell)
                    && let Some(answer) =
                        self.supplier.handle_ask(now, (from, after, is_full), (cell, &seat.cell))
                {
                    self.send(from, PeerMessage::Feed(answer));
                }
            }
            FeedMessage::Tell { news, leads } => {
                if let Some(map) = self.membership.map() {
                    self.relay.handle_news(from, news, leads, map);
                }
            }
        }
    }

    pub(super) fn advance_relaying(&mut self, now: Time) {
        let Some(map) = self.membership.map() else { return };
        let mut messages = self.relay.ask(now, self.membership.me().id, map);
        if let Some(seat) = &self.replicas.seat {
            messages.extend(self.supplier.advance(now, (seat.id, &seat.cell), map.cells.len()));
        }
        messages.into_iter().for_each(|(to, message)| self.send(to, PeerMessage::Feed(message)));
        let notices = self.relay.notify(now).into_iter();
        self.outputs.extend(notices.map(|(to, notice)| Output::Notice(to, notice)));
    }
}
