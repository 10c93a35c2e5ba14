//! One attempt at a commit: it prepares all shares but the last, and then has that one decided.
//!
//! Invariant: an attempt is given up only if it can never take effect. Either every copy of its Decide
//! was refused or never left, or its deciding cell has recorded that it failed.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, TimeSpan, UnixMillis, probe, stretched};
use huddle_wire::commit::shares::{
    CommitId, CommitRequest, Manner, Prepared, SILENCE_MAX, Share, ShareId,
};
use huddle_wire::commit::{Committed, Times};
use huddle_wire::policy::Summary;
use huddle_wire::snapshot::{CLOCK_TOLERANCE_MILLIS, CLOCK_WAIT_MAX, UNHEARD_LEAD_MILLIS};
use huddle_wire::{CellId, RequestId};

use super::call::{Call, PROMPT};
use super::closing::{Ending, OpenShare};
use super::cutting::{Cut, Cutter};
use super::reserving::Reserving;
use crate::health::in_flight::{Part, Purpose};
use crate::operation::Failure;
use crate::operation::search::Search;
use crate::overload::write_windows::SMALL_WRITE_BYTES_MAX;
use crate::shared::Shared;
use crate::{Contact, Ticket};

/// A commit may hold its locks for [`SILENCE_MAX`], and a second longer for each so many bytes.
/// Guessed: a slow disk's rate.
const BYTES_PER_SECOND: f64 = 16e6;
/// A slow commit's cells hear from its router this often. Derived: two may be late.
const REMINDER_INTERVAL: Duration = SILENCE_MAX.checked_div(3).unwrap();
/// While clocks agree, no commit waits longer for an expiry. It keeps its rank for such a wait, since one behind all
/// others never gets a busy key. Derived: the lead that it allows for, from a cell that is a tolerance ahead.
const USUAL_WAIT_MILLIS_MAX: i64 = UNHEARD_LEAD_MILLIS + CLOCK_TOLERANCE_MILLIS;

pub(super) enum Progress {
    Open,
    Done(Run),
    /// It was not run.
    Refused,
}

/// What a cell has said of a share that it ran.
pub(super) struct Run {
    /// The entry that ran it.
    pub index: u64,
    pub yielded: Committed,
    pub changed_bytes: u64,
    pub times: Times,
    pub first_expiry: UnixMillis,
    pub expired_early: Option<UnixMillis>,
    pub expiry_seen: UnixMillis,
    /// Its time of day as it said so, and when that was heard.
    pub clock: (TimeSpan, Time),
}

pub(super) struct ShareCall {
    pub cut: Cut,
    pub call: Call,
    pub progress: Progress,
    /// Whether it is being run again, as of the attempt's time.
    pub is_repeated: bool,
    /// It goes with the first request.
    summary: Option<Box<Summary>>,
}

impl ShareCall {
    fn new(cut: Cut, summary: Option<Box<Summary>>) -> Self {
        Self {
            call: Call::new(cut.cell, PROMPT),
            cut,
            progress: Progress::Open,
            is_repeated: false,
            summary,
        }
    }
}

pub(super) struct Attempt {
    pub id: CommitId,
    ticket: Ticket,
    /// The last is decided.
    pub shares: Vec<ShareCall>,
    pub reserving: Reserving,
    cancel: Call,
    patience: Duration,
    /// When its first share was prepared.
    locked_at: Option<Time>,
    /// The latest time at which a share had locked its keys.
    time: Option<UnixMillis>,
    /// Every run must hold until then. It is later than `time` if a faster cell may have passed an expiry, and no clock
    /// need ever show it. It never falls, since a cell drops a run that doesn't hold until then.
    horizon: Option<UnixMillis>,
    /// As in its commit.
    pub awaited_time: Option<UnixMillis>,
    /// Whether it ranks behind all others, which it must to keep its keys locked through a doubt of the time.
    pub yields: bool,
    /// Whether it would have to do that.
    pub should_yield: bool,
    /// Whether it would have to keep its keys locked for too long, until a cell's clock reaches that.
    pub is_far_ahead: bool,
    pub manner: Manner,
    /// Whether its recorded outcome is large.
    pub is_large: bool,
    /// Once its commit is given up, [which shares](Cutter::ties) must still wait for its outcome.
    pub ties: Vec<bool>,
}

impl Attempt {
    pub fn new(
        ticket: Ticket,
        (cuts, summary): (Vec<Cut>, Option<Box<Summary>>),
        cutter: &Cutter,
        shared: &mut Shared,
    ) -> Self {
        let decider = cuts.last().expect("a commit that is attempted has a key").cell;
        Self {
            id: shared.lanes.begin(decider),
            ticket,
            reserving: Reserving::new(cuts.iter().filter(|_| cutter.is_pooled).map(|it| it.cell)),
            shares: cuts.into_iter().map(|cut| ShareCall::new(cut, summary.clone())).collect(),
            cancel: Call::new(decider, PROMPT),
            patience: SILENCE_MAX + Duration::from_secs_f64(cutter.bytes as f64 / BYTES_PER_SECOND),
            locked_at: None,
            time: None,
            horizon: None,
            awaited_time: None,
            yields: false,
            should_yield: false,
            is_far_ahead: false,
            manner: Manner {
                // With one cell, no other can be ahead.
                spans_keys: cutter.spans_keys()
                    && shared.cluster.map().live_cells().nth(1).is_some(),
                keeps_places: cutter.commit.keeps_places,
                era: cutter.commit.era,
            },
            is_large: false,
            ties: Vec::new(),
        }
    }

    fn last(&self) -> &ShareCall {
        &self.shares[self.shares.len() - 1]
    }

    /// Whether it may have taken effect, or may yet.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.last().progress, Progress::Open) && self.last().call.open_copies() > 0
    }

    /// Whether all shares but the last have run.
    fn is_prepared(&self) -> bool {
        self.runs().count() >= self.shares.len() - 1
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.shares.iter().filter_map(|share| match &share.progress {
            Progress::Done(run) => Some(run),
            _ => None,
        })
    }

    /// The shares that it waits for now, with their numbers.
    fn awaited(&self) -> impl Iterator<Item = (usize, &ShareCall)> {
        let (last, is_prepared) =
            (self.shares.len() - 1, self.is_prepared() && self.reserving.is_done());
        let open =
            self.shares.iter().enumerate().filter(|(_, it)| matches!(it.progress, Progress::Open));
        open.filter(move |&(number, _)| number < last || is_prepared)
    }

    fn awaited_calls(&self) -> impl Iterator<Item = &Call> {
        let reserving = self.is_reserving().then(|| self.reserving.calls());
        self.awaited().map(|(_, share)| &share.call).chain(reserving.into_iter().flatten())
    }

    fn is_reserving(&self) -> bool {
        !self.reserving.is_done() && self.is_prepared()
    }

    pub fn awaited_cells(&self) -> Vec<CellId> {
        self.awaited_calls().map(|call| call.cell).collect()
    }

    /// Whether it should be given up, and so free its keys. After a refusal it first hears its other
    /// shares, which may have redirects too.
    pub fn has_failed(&self, now: Time) -> bool {
        !self.is_in_doubt()
            && (self.is_far_ahead
                || self.should_yield && !self.yields
                || self.awaited_calls().next().is_none()
                || self.awaited_calls().any(Call::is_failing)
                || self.locked_at.is_some_and(|at| now - at >= self.patience))
    }

    /// Whether it relies on an item whose twin may have gone early.
    pub fn may_lack_twin(&self) -> bool {
        let expired_early = self.runs().filter_map(|run| run.expired_early).max();
        self.runs().any(|run| Some(run.times.until) <= expired_early)
    }

    /// What the replies of its prepared shares take.
    pub fn reply_bytes(&self) -> usize {
        self.runs().map(|run| run.yielded.reply_bytes()).sum()
    }

    /// Sends the shares that are due, and says where to.
    pub fn send(
        &mut self,
        now: Time,
        cutter: &Cutter,
        search: &Search,
        shared: &mut Shared,
    ) -> Vec<Contact> {
        let mut contacts = Vec::new();
        let (last, ticket) = (self.shares.len() - 1, search.ticket);
        for number in Vec::from_iter(self.awaited().map(|(number, _)| number)) {
            let ShareCall { cut, call, .. } = &mut self.shares[number];
            let Some(server) = call.due(now, &mut shared.cluster) else { continue };
            let (cell, bytes) = (cut.cell, cut.bytes);
            let is_large = bytes > SMALL_WRITE_BYTES_MAX;
            // A Decide that others' locks wait for can't wait for their requests.
            let takes_turn = is_large && (number < last || last == 0);
            if takes_turn && !shared.write_windows.enter(now, cell, ticket, search.began_at) {
                probe::hit("router: a large write waited for its turn");
                continue;
            }
            contacts.push(Contact { server, positions: cut.positions.clone() });
            let summary = self.shares[number].summary.take();
            let request = self.request((number, summary), cutter, search);
            let purpose =
                Purpose::Commit { attempt: self.id.number, part: Part::Share(number as u32) };
            let links = (&mut shared.cluster, &mut shared.in_flight);
            let id =
                self.shares[number].call.send(now, (ticket, purpose), (server, request), links);
            if is_large {
                shared.write_windows.note_sent(cell, id, bytes);
            }
        }
        if self.is_reserving() {
            self.reserving.send(now, (ticket, self.id), &self.prepared(), shared);
        }
        if now - search.began_at >= REMINDER_INTERVAL {
            let Shared { lanes, cluster, in_flight, .. } = shared;
            for share in &self.shares[..last] {
                lanes.renew_mark(now, share.cut.cell, REMINDER_INTERVAL, (cluster, in_flight));
            }
        }
        contacts
    }

    fn request(
        &self,
        (number, summary): (usize, Option<Box<Summary>>),
        cutter: &Cutter,
        search: &Search,
    ) -> CommitRequest {
        let from = match number == self.shares.len() - 1 {
            // Times to live run from this, so it is one that a clock has shown.
            true => self.time.max(self.runs().map(|run| run.times.from).max()),
            false => self.horizon.filter(|_| self.shares[number].is_repeated),
        };
        let times = from.max(self.awaited_time).map(|from| {
            let own = cutter.commit.due_before.into_iter().chain(cutter.commit.instant);
            let until = self.runs().map(|run| run.times.until).chain(own).min();
            Times { from, until: until.unwrap_or(UnixMillis::NEVER) }
        });
        let cut = &self.shares[number].cut;
        let share = |bytes_max| {
            let mut share = Share { times, ..cutter.share(cut, &search.per_key, bytes_max) };
            share.commit.rank =
                share.commit.rank.map(|it| if self.yields { it.yielding() } else { it });
            share
        };
        if number < self.shares.len() - 1 {
            let id = ShareId { commit: self.id, number: number as u32 };
            let share = share(cutter.commit.reply_bytes_max);
            return CommitRequest::Prepare {
                id,
                share,
                patience: self.patience,
                is_pooled: cutter.is_pooled,
                manner: self.manner,
                summary,
            };
        }
        CommitRequest::Decide {
            id: self.id,
            share: share(cutter.commit.reply_bytes_max.saturating_sub(self.reply_bytes())),
            prepared: self.prepared(),
            expiry_seen: self.runs().map(|run| run.expiry_seen).max().unwrap_or_default(),
            manner: self.manner,
            summary,
        }
    }

    fn prepared(&self) -> Vec<Prepared> {
        self.open_shares().filter_map(|share| share.prepared()).collect()
    }

    /// Asks for an outcome at once, which is "cancelled" unless it has been decided.
    pub fn send_cancel(&mut self, now: Time, search: &Search, shared: &mut Shared) {
        if let Some(server) = self.cancel.due(now, &mut shared.cluster) {
            let purpose = Purpose::Commit { attempt: self.id.number, part: Part::Cancel };
            let (request, links) =
                (CommitRequest::Cancel(self.id), (&mut shared.cluster, &mut shared.in_flight));
            self.cancel.send(now, (search.ticket, purpose), (server, request), links);
        }
    }

    /// Once all are prepared, it opens those again that don't hold until the latest one's time.
    pub fn note_prepared(
        &mut self,
        now: Time,
        number: usize,
        locked_by: UnixMillis,
        foremost: Option<UnixMillis>,
    ) {
        self.locked_at.get_or_insert(now);
        if !self.shares[number].is_repeated {
            // Until now its keys could be read, after a faster cell had shown the expiry of another share's twin.
            let passed = foremost.filter(|&it| self.runs().any(|run| run.first_expiry < it));
            let latest_run = self.runs().map(|run| run.times.from).max();
            self.time = self.time.max(Some(locked_by)).max(self.awaited_time);
            self.horizon = self.horizon.max(self.time).max(latest_run).max(passed);
            if planted::is_on(Bug::LiveFromForemostTime) {
                self.time = self.horizon;
            }
        }
        let Some(time) = self.horizon.filter(|_| self.is_prepared()) else { return };
        for share in &mut self.shares {
            if let Progress::Done(Run { times, clock: (clock, heard_at), .. }) = share.progress
                && times.until < time
            {
                // A time that only a doubt has given must surely have come.
                let doubted = time.min(clock.latest).since(clock.earliest);
                let ready_at = heard_at + times.wait_for(time, clock.earliest).max(doubted);
                self.is_far_ahead |= ready_at - now > CLOCK_WAIT_MAX;
                let wait_millis = (ready_at - now).as_millis() as i64;
                self.should_yield |= clock.doubt_millis() > CLOCK_TOLERANCE_MILLIS
                    || wait_millis > USUAL_WAIT_MILLIS_MAX
                    || planted::is_on(Bug::YieldForUsualWait);
                share.call.repeat(ready_at);
                (share.progress, share.is_repeated) = (Progress::Open, true);
            }
        }
    }

    /// Once all are prepared, its Decide waits until each of their clocks has passed `instant`. Says when that will be.
    pub fn put_off_decision(&mut self, now: Time, instant: UnixMillis) -> Option<Time> {
        let passed_at = |&Run { clock: (clock, heard_at), .. }: &Run| {
            heard_at + stretched(instant.plus(1).since(clock.earliest))
        };
        let at = self.runs().map(passed_at).max().filter(|_| self.is_prepared())?;
        self.is_far_ahead |= at - now > CLOCK_WAIT_MAX;
        self.shares.last_mut()?.call.repeat(at);
        (!self.is_far_ahead).then_some(at)
    }

    pub fn handle_failure(
        &mut self,
        now: Time,
        (id, part): (RequestId, Part),
        failure: Failure,
        shared: &Shared,
    ) {
        let call = match part {
            Part::Share(number) => Some(&mut self.shares[number as usize].call),
            Part::Reserve(cell) => self.reserving.call(cell),
            Part::Cancel => Some(&mut self.cancel),
        };
        call.into_iter().for_each(|it| it.handle_failure(now, id, failure, &shared.cluster));
    }

    /// The shares that are prepared, or may be.
    fn open_shares(&self) -> impl Iterator<Item = OpenShare> {
        (0..).zip(&self.shares[..self.shares.len() - 1]).filter_map(|(number, share)| {
            let index = match share.progress {
                Progress::Done(Run { index, .. }) => Some(index),
                Progress::Open if share.call.open_copies() > 0 => None,
                Progress::Open | Progress::Refused => return None,
            };
            let is_loose = self.ties.get(number as usize) == Some(&false);
            Some(OpenShare { number, cell: share.cut.cell, index, is_loose })
        })
    }

    /// Leaves the rest to the background, and returns what its shares have yielded.
    pub fn close(self, ending: Ending, shared: &mut Shared) -> Vec<(Cut, Committed)> {
        let shares = Vec::from_iter(self.open_shares());
        match shares.is_empty() && !self.is_large && !matches!(ending, Ending::Unknown(_)) {
            true => shared.lanes.end(self.id),
            false => shared.closings.add((self.id, self.ticket), ending, shares, self.is_large),
        }
        let yielded = |share: ShareCall| match share.progress {
            Progress::Done(run) => Some((share.cut, run.yielded)),
            _ => None,
        };
        self.shares.into_iter().filter_map(yielded).collect()
    }
}
