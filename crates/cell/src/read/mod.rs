//! Serving one cell's share of a query.
//!
//! A read is answered at once if its router hears a [witness](huddle_wire::word), and no unapplied entry touches its
//! keys. Any other waits until a peer has vouched for this replica (`checks`). A leader applies an entry before any
//! other replica may, so its state is then the latest. A follower then has every such entry, but may not have applied it
//! yet: a read of such an item waits a moment (`waiting_reads`), and is then sent to the leader. A
//! server never forwards a read. One also waits while its expired items are deleted (`expiry`), or
//! staged ones adopted (`adopting`).
//!
//! The cell answers reads itself, here, and so may a [`Reader`] on another thread. Both use
//! `answers`, which changes nothing. Both may add copies of other cells' items (`lending`).
//!
//! An entry is in effect from the request for its [stamp](huddle_wire::stamps), so a leader's readers
//! wait for it as a follower's do. A read may then ask for earlier versions (`past`).

mod absences;
mod answers;
mod checks;
mod lending;
pub(crate) mod listing;
mod locked;
mod looking;
mod past;
mod read_time;
mod reader;
mod records;
mod refilling;
mod waiting_reads;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, probe};
use huddle_copies::Bundles;
use huddle_state::ItemKey;
use huddle_store::Fetch;
use huddle_wire::data::{Answer, Read, ReadMode, Refusal, ReplyBody};
use huddle_wire::policy::Summary;
use huddle_wire::snapshot::Repeat;
use huddle_wire::word::Word;
use huddle_wire::{KeyHash, Placement};

use self::absences::{Absences, missed_keys};
use self::answers::{Holdings, ReadAuthority, ReadResults};
pub use self::checks::Arrival;
pub(crate) use self::checks::{Question, Unchecked};
pub(crate) use self::lending::Borrowers;
pub(crate) use self::locked::LockedOut;
use self::read_time::ReadTime;
pub use self::reader::{Attempt, Reader, Served};
pub use self::waiting_reads::WaitCounts;
pub(crate) use self::waiting_reads::WaitingReads;
use crate::Cell;
use crate::copies::Copies;
use crate::copies::vouching::{Vouched, Vouching};
use crate::hot::Hot;
use crate::locate::signs::GatheredSets;
use crate::log::context::Context;
use crate::log::pending::Pending;
use crate::log::proposal::Requester;
use crate::moves::Leader;
use crate::moves::evidence::Evidence;
use crate::moves::meter::Meter;
use crate::upkeep::expiry::{Expiry, HeldRead};
use crate::write::committing::Committing;

/// A leader is advanced at least once in this many reads. Derived: half of the number at which
/// `backpressure` takes the leader to be congested.
const READS_PER_ADVANCE_MAX: usize = 32;

/// What a read is told of the keys that unapplied entries touch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PendingKeys {
    /// It has none, or no replica had applied those entries when it arrived: the table will do.
    Answer,
    /// Another replica may have.
    AskLeader,
}

/// The parts of a cell that a read touches, borrowed for one call. A read can't change what is
/// pending, nor which role the replica has.
pub(crate) struct Reading<'a> {
    pub context: &'a mut Context,
    pub pending: &'a Pending,
    pub unchecked: &'a mut Unchecked,
    pub waiting_reads: &'a mut WaitingReads,
    pub locked_out: &'a mut LockedOut,
    pub committing: Option<&'a mut Committing>,
    pub expiry: &'a mut Expiry,
    pub copies: &'a mut Copies,
    pub leader: Option<&'a mut Leader>,
    pub traffic: &'a mut Traffic,
    pub bundles: &'a mut Bundles,
    pub vouching: &'a Vouching,
    pub borrowers: &'a mut Borrowers,
    pub hot: &'a mut Hot,
}

/// A read with a smaller part of its query than one in this many is of no gathered set. Guessed.
const SET_PARTS_MAX: usize = 5;

/// What a replica records of its work and of the reads that it serves. No value depends on it.
pub(crate) struct Traffic {
    pub meter: Meter,
    pub gathered: GatheredSets,
    pub evidence: Evidence,
    pub absences: Absences,
    /// Routers' questions without keys that it has answered.
    pub pings: u64,
    /// Other servers' looks that it has answered as an owner.
    pub looks: u64,
}

impl Traffic {
    pub fn new() -> Self {
        Self {
            meter: Meter::default(),
            gathered: GatheredSets::default(),
            evidence: Evidence::default(),
            absences: Absences::default(),
            pings: 0,
            looks: 0,
        }
    }

    fn note_set(
        &mut self,
        now: Time,
        context: &Context,
        summary: Option<&Summary>,
        served: &[KeyHash],
    ) {
        let is_scattered = summary.is_some_and(|it| served.len() * SET_PARTS_MAX < it.items.into());
        if !is_scattered
            && context.map.settings.placement == Placement::Adaptive
            && let Some(seat) =
                context.replica.seats().servers.iter().position(|&it| it == context.config.me)
        {
            self.gathered
                .record(now, seat, served, |hash| !context.state.slots.is_home(hash.slot()));
        }
    }
}

impl Cell {
    /// What to fetch first, if answering the read would wait for the disk.
    pub fn missing(&self, read: &Read) -> Option<Fetch> {
        answers::missing(self.context.replica.table(), read)
    }

    /// Whether the reads since the last [`Cell::advance`] have left it anything that shouldn't wait
    /// for its next timeout. Most leave nothing, and advancing costs as much as a small read.
    pub fn have_reads_left_work(&self) -> bool {
        self.has_waiting_reads() || self.have_reads_left_more_than_waits()
    }

    pub(crate) fn has_waiting_reads(&self) -> bool {
        !self.unchecked.is_empty() || !self.waiting_reads.is_empty() || !self.borrowers.is_empty()
    }

    pub(crate) fn have_reads_left_more_than_waits(&self) -> bool {
        let has_bids =
            |leader: &Leader| leader.ledger.wants_permits() || leader.ledger.purchase_count() > 0;
        self.leader.is_some() && self.requests >= READS_PER_ADVANCE_MAX
            || self.context.has_proposed()
            || !self.traffic.gathered.news.is_empty()
            || !self.locked_out.is_empty()
            || self.hot.has_readers()
            || self.traffic.evidence.needs_timer()
            || self.leader.as_ref().is_some_and(has_bids)
    }

    /// For the server's metrics.
    pub fn wait_counts(&self) -> WaitCounts {
        self.waiting_reads.counts()
    }
}

impl Reading<'_> {
    /// Goes on with the reads whose wait is over, sweeps, and sends refills. `pending` must be up
    /// to date.
    pub fn advance(&mut self, now: Time) {
        let has_reviewed_pause = self.context.pause.review(now);
        let has_unlocked = self.context.read_locks.end(now, None);
        if let Some(committing) = self.committing.as_deref_mut() {
            match has_reviewed_pause {
                true if self.context.pause.is_on() => committing.yield_to_backup(now),
                true => committing.gate.note_cancelled(),
                false => {}
            }
            if has_unlocked {
                committing.gate.note_cancelled();
            }
        }
        self.advance_locked_out(now);
        self.advance_waiters(now);
        let term = self.leader.as_ref().map(|leader| leader.term);
        for held in self.expiry.release_reads(self.context.replica.applied(), term) {
            self.read_again(now, &held);
        }
        for (_, requester, read) in
            self.context.adopting.release(self.context.replica.applied(), term)
        {
            probe::hit("cell: served on a reader's proof");
            self.admit(now, requester, read);
        }
        self.advance_refills(now);
        if let Some(leader) = &self.leader {
            let may_delete = |context: &mut Context, key: &[u8]| {
                !leader.in_flight.is_frozen(now, key)
                    && self.copies.clear_for_delete(now, context, key)
            };
            let clock = self.context.clock.earliest;
            self.expiry.sweep_if_due(now, self.context, clock, may_delete);
        }
    }

    /// Goes on with the reads that wait for a copy, a check or an entry.
    pub fn advance_waiters(&mut self, now: Time) {
        self.advance_borrowers(now);
        self.advance_checks(now);
        self.advance_waiting_reads(now);
    }

    pub fn read(&mut self, now: Time, requester: Requester, read: Read) {
        if let Some(read) = self.await_looks(now, requester, read)
            && let Some(read) = self.await_new_values(now, requester, read)
        {
            self.admit(now, requester, read);
        }
    }

    pub fn admit(&mut self, now: Time, requester: Requester, mut read: Read) {
        let authority = ReadAuthority::of(&self.context.replica);
        let admission = authority.admit(now, &read);
        if let Some(&Repeat { lock: Some(rank), time: Some(time), .. }) = read.repeat.as_deref() {
            self.context.read_locks.set_time(now, rank, time);
        }
        if read.as_of.is_some() && planted::is_on(Bug::GoBackWithoutCheck) {
            read.mode = ReadMode::Checked;
            return self.serve(now, requester, &read, PendingKeys::Answer);
        }
        if read.mode == ReadMode::Witnessed
            && (admission.is_err()
                || !self.context.replica.leads_with_latest_table()
                    && self.has_pending_key(&read)
                    && !planted::is_on(Bug::ForgetAnswerersReach))
        {
            read.mode = ReadMode::Checked;
        }
        match (admission, read.mode) {
            (Ok(()) | Err(Refusal::NotReady), ReadMode::Checked) => {
                self.answer_after_check(now, Question::Read(requester, read))
            }
            (Err(refusal), _) => self.context.refuse(requester, refusal),
            (Ok(()), ReadMode::SignOfLife) => {
                self.context.reply(requester, ReplyBody::sign_of_life())
            }
            (Ok(()), _) if read.keys.is_empty() => self.answer_ping(now, requester, &read),
            (Ok(()), _) => self.serve(now, requester, &read, PendingKeys::Answer),
        }
    }

    fn answer_ping(&mut self, now: Time, requester: Requester, ping: &Read) {
        self.traffic.pings += 1;
        self.context.reply(
            requester,
            ReplyBody::keyless(self.context.replica.applied(), self.word(now, ping)),
        );
    }

    fn has_pending_key(&self, read: &Read) -> bool {
        let mut hashes = read.keys.iter().map(KeyHash::of);
        !self.pending.is_empty() && hashes.any(|hash| self.pending.index_for(hash).is_some())
    }

    /// For a read that is being answered. It may have waited, while writes to its keys came in.
    fn word(&self, now: Time, read: &Read) -> Word {
        let (replica, is_checked) = (&self.context.replica, read.mode == ReadMode::Checked);
        let word =
            match !is_checked && !replica.leads_with_latest_table() && self.has_pending_key(read) {
                true => replica.word(),
                false => Word { is_checked, ..self.pending.word(replica) },
            };
        Word {
            time: self.context.clock.at(now).earliest,
            vouchers: self.bundles.vouchers(),
            ..word
        }
    }

    fn serve(&mut self, now: Time, requester: Requester, read: &Read, pending_keys: PendingKeys) {
        let overdue = self.pending.reliances.overdue(read.keys.iter(), self.overdue_before(now));
        if pending_keys == PendingKeys::AskLeader
            || !self.hold_if_locked(now, requester, read, overdue)
        {
            let pending_keys = overdue.map_or(pending_keys, |_| PendingKeys::AskLeader);
            self.serve_unlocked(now, requester, read, pending_keys);
        }
    }

    /// For a key that is still locked, the answer is to ask the leader.
    fn serve_unlocked(
        &mut self,
        now: Time,
        requester: Requester,
        read: &Read,
        pending_keys: PendingKeys,
    ) {
        if let Some(leader) = &mut self.leader {
            leader.backpressure.note_read(now);
        }
        let time = self.read_time(now).for_query_of(read);
        let mut results = self.look_up(now, read, time, pending_keys);
        if self.hold_for_adoption(requester, read, &results.answers) {
            return;
        }
        for position in self.positions_in_doubt(read) {
            results.answers[position] = Answer::InDoubt;
        }
        let open_expiry = time.open_expiry(read).filter(|_| self.leader.is_some());
        if let Some(expiry) = open_expiry.filter(|&it| !time.is_closed_by_date(read, it)) {
            self.context.close_through(expiry);
        }
        let is_held = (!results.due.is_empty() || open_expiry.is_some())
            && self.leader.as_ref().is_some_and(|leader| {
                let keys = results.due.iter().map(|&at| &read.keys[at]);
                let mut may_delete = |key| {
                    !leader.in_flight.is_frozen(now, key)
                        && !self.context.read_locks.keeps_alive(key, time.arrived)
                        && self.copies.clear_for_delete(now, self.context, key)
                };
                keys.filter(|key| !may_delete(key)).count() == 0
            })
            && pending_keys == PendingKeys::Answer
            && self.expiry.hold_read(self.context, time.arrived, requester, read, &results.due);
        if !is_held {
            self.answer(now, requester, read, results);
        }
    }

    /// A leader takes a read whose `answers` lack items that have yet to be adopted.
    fn hold_for_adoption(&mut self, requester: Requester, read: &Read, answers: &[Answer]) -> bool {
        let referred = (0..answers.len()).filter(|&at| matches!(answers[at], Answer::AskLeader));
        let keys = referred.map(|at| (&read.keys[at], read.proof(at)));
        let entry = self.leader.as_ref().and_then(|_| self.context.adopt_released(keys));
        entry.is_some_and(|entry| self.context.adopting.hold(entry, requester, read))
    }

    fn read_time(&self, now: Time) -> ReadTime {
        ReadTime::new(
            self.context.clock.at(now),
            self.context.state.time.unwrap_or_default(),
            self.context.idle_through(now),
        )
    }

    fn overdue_before(&self, now: Time) -> UnixMillis {
        self.read_time(now).overdue_before(self.context.clock)
    }

    /// Answers a read that was held, as if it had only just come.
    fn read_again(&mut self, now: Time, held: &HeldRead) {
        let &HeldRead { entry, requester, ref read, wall_time: arrived } = held;
        let time = ReadTime { arrived, held_for: Some(entry.index), ..self.read_time(now) };
        let authority = ReadAuthority::of(&self.context.replica);
        let pending_keys =
            if authority.leads { PendingKeys::Answer } else { PendingKeys::AskLeader };
        match authority.admit(now, read) {
            Ok(()) => {
                self.answer(now, requester, read, self.look_up(now, read, time, pending_keys))
            }
            Err(refusal) => self.context.refuse(requester, refusal),
        }
    }

    fn look_up(
        &self,
        now: Time,
        read: &Read,
        time: ReadTime,
        pending_keys: PendingKeys,
    ) -> ReadResults {
        let Context { replica, state, .. } = &*self.context;
        let is_latest = self.pending.is_empty() || pending_keys == PendingKeys::Answer;
        let is_pending = |key: ItemKey<'_>| {
            !is_latest && self.pending.index_for(key.hash).is_some()
                || locked::is_locked(state.shares.locks(), key.bytes)
        };
        let staged = &|id, key: &[u8]| state.staged(id, key);
        let (id, applied, leads) = (state.id, replica.applied(), replica.leads());
        let recent = &*self.context.stamps.recent;
        let holdings = Holdings {
            id,
            versions: state.versions(),
            applied,
            leads,
            table: replica.table(),
            slots: &state.slots,
            staged,
            changes: &state.changes,
            relied: &self.pending.reliances.expiries,
            recent,
        };
        let own = |read: &Read| answers::look_up(holdings, is_pending, read, time);
        let mut vouched = read.borrow.as_ref().and_then(|_| match read.mode {
            ReadMode::Checked => self.vouching.vouched(replica),
            _ => Vouched::by_witness(self.bundles),
        });
        // The read may have waited, and its own check then allowed for less than the latest.
        if let Some(instant) = vouched.as_mut().and_then(|it| it.instant.as_mut())
            && !replica.leads_with_latest_table()
            && self.has_pending_key(read)
        {
            instant.applied = None;
        }
        lending::look_up(
            (now, self.context.time_of_day(now).latest),
            (self.bundles.held(), recent),
            (read, vouched),
            own,
        )
    }

    fn answer(&mut self, now: Time, requester: Requester, read: &Read, results: ReadResults) {
        if requester.connection == Requester::NOBODY.connection {
            return self.answer_look(now, requester.id, &results.answers);
        }
        let ReadResults { answers, framed, served, mut dates, lent, lent_items, stamps, .. } =
            results;
        if read.repeat.is_some() {
            dates.rank_clock = self.context.rank_clock;
        }
        self.traffic.meter.count_reads(
            1,
            (served.len() + lent_items.len()) as u64,
            answers::served_bytes(&answers),
            self.leader.is_some(),
        );
        self.traffic.pings += u64::from(answers.is_empty());
        self.unchecked.count_answers(&answers);
        self.traffic.absences.count_misses(now, &missed_keys(read, &answers));
        let word = self.word(now, read);
        let looked = read.borrow.as_ref().and_then(|it| it.looked.as_ref());
        let looks = looked.map(|it| it.servers[..].into()).unwrap_or_default();
        let body = ReplyBody::Read { answers, framed, dates, word, lent, stamps, looks };
        self.context.reply(requester, body);
        self.hot.heat.note_read(now, [&served, &lent_items]);
        self.bundles.count_read(now, read.summary.as_ref(), served.len(), &lent_items);
        self.traffic.note_set(now, self.context, read.summary.as_ref(), &served);
        self.traffic.evidence.record(
            now,
            self.leader.as_deref_mut(),
            read.summary.as_ref(),
            served,
        );
    }
}
