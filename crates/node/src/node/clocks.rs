//! The messages by which servers compare their clocks (`agreed_time`).

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::peer::{PeerMessage, TimeOfDay};

use super::Node;
use crate::agreed_time::{outsiders, tellers};

impl Node {
    pub(super) fn tell_time_of_day(&mut self) {
        // A replica would save any stand-in, as the time at which its disk was complete.
        let Some(agreed) = self.time_of_day.clock() else { return };
        self.cell_mut().into_iter().for_each(|cell| cell.set_clock(agreed));
    }

    pub(super) fn compare_clocks(&mut self, now: Time) {
        if self.has_pass() {
            self.time_of_day.note_pass(now);
        }
        let orders = self.map().map_or(0, |map| map.ordered.clocks_accepted);
        self.time_of_day.note_orders(now, orders);
        let is_due = self.time_of_day.is_round_due(now, self.chores_horizon(now));
        let Some(cell) = self.cell().filter(|_| is_due) else {
            return;
        };
        let outsiders = self.map().map(|map| outsiders(map, cell.id())).unwrap_or_default();
        let tellers = self.map().map(|map| tellers(map).to_vec()).unwrap_or_default();
        for server in self.time_of_day.begin_round(now, self.cell_peers(), outsiders, tellers) {
            self.send(server, PeerMessage::AskTimeOfDay { asked_at: now });
        }
        if let Some(lead) = self.time_of_day.poll_disputed_lead() {
            self.replicas.storage.sync_disputed_lead(lead);
        }
    }

    pub(super) fn answer_for_clock(&mut self, now: Time, from: ServerId, asked_at: Time) {
        let mut answer = self.time_of_day.answer(now, asked_at);
        if let Some(map) = self.map().filter(|it| tellers(it).contains(&self.id())).cloned() {
            self.census.tell(now, &map, &mut answer);
        }
        self.send(from, PeerMessage::TimeOfDay(answer))
    }

    pub(super) fn handle_time_of_day(&mut self, now: Time, from: ServerId, answer: TimeOfDay) {
        self.time_of_day.handle_answer(now, from, answer);
        self.tell_time_of_day();
        if let Some(tally) = answer.tally {
            let vote = self.time_of_day.vote(now, tally);
            self.send(from, PeerMessage::ClockVote(vote));
        }
        if let Some((micros, servers)) = self.time_of_day.poll_leap(now) {
            servers.into_iter().for_each(|it| self.send(it, PeerMessage::Foremost(micros)));
        }
    }

    pub(super) fn handle_leap(&mut self, now: Time, from: ServerId, micros: i64) {
        self.time_of_day.handle_leap(now, from, micros);
        self.tell_time_of_day();
        for server in self.census.handle_leap(now, from, micros) {
            self.send(server, PeerMessage::Foremost(micros));
        }
    }
}
