//! The messages of roll calls that go through a collector: the caller's, and the collector's own.

use huddle_base::Time;
use huddle_wire::peer::{Caller, PeerMessage, Voucher};
use huddle_wire::{CellId, Group, ServerId};

use super::Node;
use crate::collector::Word;

impl Node {
    pub(super) fn call_collector(&mut self, now: Time, cell: CellId, to: ServerId) {
        let (server, map_version) = (self.membership.me().clone(), self.membership.map_version());
        let caller = Caller { cell, map_version };
        self.send(to, PeerMessage::Collect { server, caller, nonce: self.nonce(now) });
    }

    pub(super) fn handle_collected(
        &mut self,
        now: Time,
        from: ServerId,
        question: (CellId, u64),
        mut vouchers: Vec<Voucher>,
    ) {
        let Some((asked_at, map)) = self.asked_at(now, question).zip(self.map()) else { return };
        if map.server(from).is_some() {
            // A server that has moved to another cell doesn't speak for that one.
            let seats = |it: &Voucher| map.seats(Group::Cell(it.cell));
            vouchers.retain(|it| seats(it).is_some_and(|seats| seats.servers.contains(&it.leader)));
            self.roll_call.handle_tally(from, asked_at, &vouchers);
        }
    }

    /// Every leader would refuse a cell that is gone. Its server has just been sent the map.
    pub(super) fn collect(&mut self, from: ServerId, caller: Caller, nonce: u64) {
        let Some(map) = self.map() else { return };
        if map.seats(Group::Cell(caller.cell)).is_some() && map.server(from).is_some() {
            self.collector.handle_call(from, caller, nonce);
        }
    }

    pub(super) fn handle_joint_answer(&mut self, nonce: u64, map_version: u64, word: Word) {
        let from = word.voucher.leader;
        // Its callers get the later map with their next calls.
        if map_version > self.membership.map_version() && self.collector.may_ask_for_map() {
            self.send(from, self.membership.greeting());
        }
        if self.map().is_some_and(|map| map.server(from).is_some()) {
            self.collector.handle_answer(self.time_of(nonce), word);
        }
    }

    pub(super) fn advance_collector(&mut self, now: Time) {
        let Some(map) = self.membership.map() else { return };
        let (tallies, map_version) = (self.collector.take_tallies(now, map), map.version);
        if let Some((asked, callers)) = self.collector.begin_round(now, map) {
            let (server, nonce) = (self.membership.me().clone(), self.nonce(now));
            let call = PeerMessage::JointRollCall { server, map_version, callers, nonce };
            asked.into_iter().for_each(|to| self.send(to, call.clone()));
        }
        tallies.into_iter().for_each(|(to, tally)| self.send(to, tally));
    }
}
