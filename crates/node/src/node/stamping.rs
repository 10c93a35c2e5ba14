//! The messages of [stamps](crate::stamps), between a leader, a collector and a counter.

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::peer::PeerMessage;
use huddle_wire::stamps::{AskStamps, Issued};

use super::Node;
use crate::stamps::route::collectors_interval;

impl Node {
    /// Sends its cell's request.
    pub(super) fn ask_for_stamps(&mut self, counter: ServerId, request: AskStamps) {
        if request == AskStamps::CALL {
            return self.send(counter, PeerMessage::AskStamps(request));
        }
        let (now, crowding) = (self.advanced_at, self.replicas.config.crowding);
        let place = self.membership.map().zip(self.replicas.seat.as_ref());
        let collector = place.and_then(|(map, seat)| {
            self.route.choose(now, (map, seat.id, crowding), (counter, request))
        });
        if let Some(collector) = collector {
            return self.send(collector, PeerMessage::CollectStamps(counter, request));
        }
        self.send(counter, PeerMessage::AskStamps(request));
        self.tell_counter(counter, request.number);
    }

    pub(super) fn issue_stamps(&mut self, now: Time, from: ServerId, request: AskStamps) {
        let issued = self.counter.issue(now, request, self.stopping.is_some());
        self.send(from, PeerMessage::Issued(issued));
    }

    pub(super) fn handle_issued(&mut self, now: Time, counter: ServerId, issued: Issued) {
        let Some(parts) = self.collector.split(counter, issued) else {
            self.told.note_answer(issued.number);
            return self.take_stamps(now, counter, issued);
        };
        for (leader, part) in parts {
            self.send(leader, PeerMessage::Collected(counter, part));
        }
    }

    /// They are for its own cell.
    pub(super) fn take_stamps(&mut self, now: Time, counter: ServerId, issued: Issued) {
        self.route.note_answer(issued);
        self.cell_mut().into_iter().for_each(|it| it.handle_issued(now, counter, issued));
    }

    /// Sends the requests that are due, as a collector or in place of a late one.
    pub(super) fn advance_stamping(&mut self, now: Time) {
        if let Some((counter, request)) = self.route.take_late(now) {
            self.send(counter, PeerMessage::AskStamps(request));
        }
        let is_due = self.collector.poll_timeout().is_some_and(|at| at <= now);
        let Some(map) = self.membership.map().filter(|_| is_due) else { return };
        let interval = collectors_interval(map, self.replicas.config.crowding);
        if let Some((counter, request)) = self.collector.take_due(now, interval) {
            self.send(counter, PeerMessage::AskStamps(request));
        }
    }
}
