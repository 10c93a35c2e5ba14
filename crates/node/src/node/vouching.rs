//! The messages of roll calls: asking for this server's cell, and vouching for others.
//!
//! 0.3 knows no roll call. So in its format a server first asks for a greeting, whose sender's
//! handshake shows which program it runs. Only a later one is then asked properly.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_replica::ReadCheck;
use huddle_wire::founding::Sender;
use huddle_wire::peer::{Caller, PeerMessage};
use huddle_wire::recovery::{Losses, PASS_SPAN};
use huddle_wire::{CellId, Group, ServerId};

use super::Node;
use crate::roll_call::Answer;
use crate::wide_calls::{INTERVAL_MIN, interval};

pub(super) enum Question {
    Own(Caller),
    /// A collector's.
    Joint(Vec<Caller>),
}

/// A roll call that a leader answers once a peer has confirmed its lead. Its lease is no proof: its
/// clock may have stood still while a successor logged the asker's write-off.
struct UnansweredCall {
    question: Question,
    nonce: u64,
    /// None until the next one is requested.
    check: Option<ReadCheck>,
}

/// At most one of each server, and one joint one. In a large cluster many share one check.
#[derive(Default)]
pub(super) struct UnansweredCalls {
    by_asker: BTreeMap<(ServerId, bool), UnansweredCall>,
    wants_check: bool,
    next_check: Time,
}

impl Node {
    pub(super) fn advance_roll_call(&mut self, now: Time) {
        self.answer_confirmed_calls(now);
        self.check_for_calls(now);
        let Some((cell, map)) = self.seated_cell().zip(self.membership.map()) else { return };
        self.roll_call.set_cell(cell);
        // A cluster's first cells needn't wait for each other to start.
        let is_first = map.cell(cell).is_some_and(|entry| entry.founding_slots.is_some());
        if is_first && self.membership.is_surely_new(cell) && !map.is_rebuilt() {
            self.roll_call.extend_pass(now + PASS_SPAN);
        }
        let me = self.id();
        let leads = self.cell().is_some_and(|it| it.replica().leads());
        let asked = self.roll_call.advance(now, map, leads);
        asked.collectors.into_iter().for_each(|to| self.call_collector(now, cell, to));
        for to in asked.servers.into_iter().filter(|&to| to != me) {
            self.call_roll(now, cell, to);
        }
    }

    pub(super) fn answer_roll_call(
        &mut self,
        now: Time,
        asker: Sender,
        (cell, nonce): (CellId, u64),
        map_version: u64,
    ) {
        let is_listed = self.map().is_some_and(|map| map.seats(Group::Cell(cell)).is_some());
        let Some(own) = self.cell().filter(|it| is_listed && !it.is_left_behind()) else { return };
        if own.id() == cell {
            let left = self.roll_call.pass_left(now);
            return self.send(asker.server, PeerMessage::SharedPass { cell, nonce, left });
        }
        let caller = Caller { cell, map_version };
        let may_vouch = own.replica().may_read(now) && self.may_vouch(caller);
        if may_vouch {
            self.await_check(now, asker.server, Question::Own(caller), nonce);
        }
    }

    /// Keeps a call until its lead is confirmed. Only a leader answers.
    pub(super) fn await_check(
        &mut self,
        now: Time,
        asker: ServerId,
        question: Question,
        nonce: u64,
    ) {
        if self.cell().is_some_and(|it| it.replica().may_read(now) && it.replica().leads()) {
            // The first is kept, or a slow peer would never be in time for any.
            let key = (asker, matches!(question, Question::Joint(_)));
            let call = UnansweredCall { question, nonce, check: None };
            self.unanswered_calls.by_asker.entry(key).or_insert(call);
            self.unanswered_calls.wants_check = true;
            self.check_for_calls(now);
        }
    }

    /// It needs no timer, since a leader advances at every ping.
    fn check_for_calls(&mut self, now: Time) {
        if !self.unanswered_calls.wants_check || now < self.unanswered_calls.next_check {
            return;
        }
        let cells = self.map().map_or(0, |map| map.live_cells().count());
        let check = self.cell_mut().and_then(|own| own.replica_mut().request_read_check(now));
        let calls = &mut self.unanswered_calls;
        (calls.wants_check, calls.next_check) = (false, now + (interval(cells) - INTERVAL_MIN) / 2);
        calls.by_asker.values_mut().for_each(|call| call.check = call.check.or(check));
    }

    /// Those that it can't answer are dropped. Their servers ask again by themselves.
    fn answer_confirmed_calls(&mut self, now: Time) {
        for (key @ (asker, _), call) in std::mem::take(&mut self.unanswered_calls.by_asker) {
            let Some(own) = self.cell().filter(|it| it.replica().may_read(now)) else { return };
            let is_confirmed = call.check.is_some_and(|it| own.replica().has_confirmed_lead(it));
            match call.question {
                _ if !own.replica().leads() => {}
                Question::Own(caller) if !self.may_vouch(caller) => {}
                _ if !is_confirmed => _ = self.unanswered_calls.by_asker.insert(key, call),
                Question::Own(caller) => self.vouch(now, asker, caller.cell, call.nonce),
                Question::Joint(callers) => self.vouch_jointly(now, asker, callers, call.nonce),
            }
        }
    }

    /// A server of a cell that was ever overridden must have a map that shows it whether it was
    /// left behind. It has just been sent this one.
    pub(super) fn may_vouch(&self, Caller { cell, map_version }: Caller) -> bool {
        let Some((own, map)) = self.cell().zip(self.map()) else { return false };
        let was_overridden =
            map.losses.override_count(cell) > 0 || own.has_written_off(Losses::history_of(cell));
        // A later map than its own may be a stray rebuild's.
        let informed = self.membership.losses_version()..=map.version;
        let is_informed = informed.contains(&map_version) && !own.is_ahead_of_map();
        let is_kept = map.seats(Group::Cell(cell)).is_some() && !own.has_written_off(cell);
        is_kept && !own.is_left_behind() && (is_informed || !was_overridden)
    }

    fn vouch(&mut self, now: Time, asker: ServerId, cell: CellId, nonce: u64) {
        let has_pass = self.roll_call.has_pass(now);
        self.fence.note_vouched(now, cell);
        self.send(asker, PeerMessage::RollCallAnswer { cell, nonce, has_pass });
    }

    fn vouch_jointly(&mut self, now: Time, collector: ServerId, callers: Vec<Caller>, nonce: u64) {
        let Some(cell) = self.seated_cell() else { return };
        let (vouched, refused): (Vec<_>, _) =
            callers.into_iter().partition(|&it| self.may_vouch(it));
        vouched.into_iter().for_each(|caller| self.fence.note_vouched(now, caller.cell));
        let (map_version, has_pass) = (self.membership.map_version(), self.roll_call.has_pass(now));
        self.send(
            collector,
            PeerMessage::JointAnswer { nonce, map_version, cell, has_pass, refused },
        );
    }

    pub(super) fn handle_roll_call_answer(
        &mut self,
        now: Time,
        sender: Sender,
        question: (CellId, u64),
        is_serving: bool,
    ) {
        let Some(asked_at) = self.asked_at(now, question) else { return };
        let Some(theirs) = self.map().and_then(|map| map.cell_of(sender.server)) else { return };
        if theirs != question.0 {
            self.roll_call
                .handle_answer(sender.server, Answer { asked_at, is_serving, is_leaders: true });
        } else {
            self.note_peers_answer(now, asked_at);
        }
    }

    pub(super) fn handle_shared_pass(
        &mut self,
        now: Time,
        question: (CellId, u64),
        left: Duration,
    ) {
        let Some(asked_at) = self.asked_at(now, question) else { return };
        let until = asked_at + left.min(PASS_SPAN);
        self.roll_call.extend_pass(until);
        self.note_peers_answer(now, asked_at);
    }

    /// Until it has rejoined, it may have heard only from an empty disk, which has its own old map.
    fn note_peers_answer(&mut self, now: Time, asked_at: Time) {
        if self.roll_call.has_pass(now) || self.cell().is_some_and(|it| it.replica().joined()) {
            self.roll_call.handle_peers_answer(asked_at);
        }
    }

    fn call_roll(&mut self, now: Time, cell: CellId, to: ServerId) {
        let (server, map_version) = (self.membership.me().clone(), self.membership.map_version());
        self.send(to, PeerMessage::RollCall { server, map_version, cell, nonce: self.nonce(now) });
    }

    /// Names a question, so that its answer shows which incarnation asked, and when.
    pub(super) fn nonce(&self, now: Time) -> u64 {
        self.nonce_base() + now.micros
    }

    /// When this incarnation drew `nonce`. For another's it is no time that has passed.
    pub(super) fn time_of(&self, nonce: u64) -> Time {
        Time { micros: nonce.wrapping_sub(self.nonce_base()) }
    }

    /// Leaves the highest bit to `countersigning`.
    fn nonce_base(&self) -> u64 {
        self.membership.incarnation() % (1 << 62)
    }

    /// When this incarnation asked that about its present cell, if it did.
    pub(super) fn asked_at(&self, now: Time, (cell, nonce): (CellId, u64)) -> Option<Time> {
        let asked_at = self.time_of(nonce);
        (asked_at <= now && self.seated_cell() == Some(cell)).then_some(asked_at)
    }

    fn seated_cell(&self) -> Option<CellId> {
        self.replicas.seat.as_ref().map(|seat| seat.id)
    }
}
