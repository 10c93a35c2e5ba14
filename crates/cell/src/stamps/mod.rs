//! A cell's part in [stamps](huddle_wire::stamps).
//!
//! | module | what it does |
//! |---|---|
//! | `counters` | chooses the counter that a leader asks, and notes how it serves |
//! | `asking` | gets committed entries their stamps, before they are applied |
//! | `entries` | keeps the stamps of the log's last entries |
//! | `history` | remembers each key's last changes, and finds the version that held at a stamp |
//! | `refills` | carries those changes to the holders of copies |
//!
//! `log/stamping.rs` connects them to the log and the network, and `read/past.rs` answers from them.

mod asking;
mod counters;
mod entries;
mod history;
mod refills;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis};
use huddle_copies::Lock;
use huddle_replica::Replica;
use huddle_state::{Applied, Command, CommitCommand};
use huddle_wire::commit::shares::{CommitId, Outcome, Verdict};
use huddle_wire::counting::CounterReport;
use huddle_wire::stamps::{AskStamps, Change, Effect, Issued, StampNews, StampedEntries};
use huddle_wire::{CellId, Map, ServerId};

use self::asking::{Asking, Output};
use self::entries::EntryStamps;
pub use self::history::HISTORY_BYTES_DEFAULT;
use self::history::History;
pub(crate) use self::history::{Gap, PastVersion};

/// So many decisions are kept for their shares' entries. Guessed: far more than wait to be applied.
const DECISIONS_MAX: usize = 4096;
/// A leader that can apply nothing keeps no more for its next news. Guessed likewise.
const UNTOLD_MAX: usize = 4096;

/// What reads need. Reading threads share it, and may see more than their table shows.
pub(crate) struct Recent {
    pub entries: EntryStamps,
    pub history: History,
}

impl Recent {
    pub fn new(history_bytes: usize) -> Self {
        Self { entries: EntryStamps::default(), history: History::new(history_bytes) }
    }
}

pub(crate) struct Stamps {
    pub recent: Arc<Lock<Recent>>,
    /// There is one while it leads.
    asking: Option<Asking>,
    /// When the commits took effect whose shares are about to be settled here, and the same in order of arrival.
    decisions: BTreeMap<CommitId, Effect>,
    in_order: VecDeque<CommitId>,
    untold: StampNews,
}

impl Stamps {
    pub fn new(history_bytes: usize) -> Self {
        let (asking, decisions, in_order, untold) = Default::default();
        Self {
            recent: Arc::new(Lock::new(Recent::new(history_bytes))),
            asking,
            decisions,
            in_order,
            untold,
        }
    }

    /// No later entry may be applied yet.
    pub fn apply_limit(&self, replica: &Replica) -> u64 {
        match &self.asking {
            Some(asking) if asking.term == replica.term() && replica.leads() => asking.cleared(),
            // It may begin to lead with the entry that it applies next.
            _ => replica.start_of_lead().unwrap_or(u64::MAX),
        }
    }

    /// Call it before entries are applied. `seed` is different in each process. Gives what to send to counters.
    pub fn advance(
        &mut self,
        now: Time,
        (map, seed): (&Map, u64),
        (replica, needs_stamp): (&mut Replica, impl Fn(u64) -> bool),
    ) -> Vec<(ServerId, AskStamps)> {
        if self.recent.read().history.has_old(now) {
            self.recent.write().history.forget_old(now);
        }
        let term = replica.leads().then(|| replica.term());
        if self.asking.as_ref().map(|it| it.term) != term {
            self.asking = term.map(|term| Asking::new(term, seed, replica));
            self.untold = StampNews::default();
        }
        let Some(asking) = &mut self.asking else { return Vec::new() };
        let mut requests = Vec::new();
        for output in asking.advance(now, map, replica, needs_stamp) {
            match output {
                Output::Ask(counter, request) => requests.push((counter, request)),
                Output::Confirmed(entries) => self.recent.write().entries.add(entries),
                Output::Stamped(entries) => {
                    self.recent.write().entries.add(entries);
                    self.tell_followers(entries, Vec::new());
                }
            }
        }
        requests
    }

    /// An entry that is proposed from now on has a later date than these stamps, so only those matter that are `followed` already.
    pub fn handle_issued(
        &mut self,
        now: Time,
        (from, it): (ServerId, Issued),
        replica: &mut Replica,
        followed: impl FnOnce(StampedEntries) -> Vec<(u64, UnixMillis)>,
    ) {
        let issued = self.asking.as_mut().and_then(|own| own.handle_issued(now, from, it, replica));
        let Some(entries) = issued else { return };
        let followed = followed(entries);
        self.keep_followed(&followed);
        self.tell_followers(entries, followed);
    }

    fn keep_followed(&self, followed: &[(u64, UnixMillis)]) {
        if !followed.is_empty() {
            self.recent.write().entries.add_followed(followed);
        }
    }

    fn tell_followers(&mut self, entries: StampedEntries, followed: Vec<(u64, UnixMillis)>) {
        if self.untold.entries.len() < UNTOLD_MAX {
            self.untold.entries.push(entries);
            self.untold.followed.extend(followed);
        }
    }

    /// What was sent to that server may have been lost.
    pub fn give_up_counter(&mut self, server: ServerId) {
        self.asking.iter_mut().for_each(|asking| asking.give_up(server));
    }

    /// What a leader is to tell the coordinator.
    pub fn take_report(&mut self) -> CounterReport {
        self.asking.as_mut().map(|it| it.counters.take_report()).unwrap_or_default()
    }

    /// What a leader has yet to tell its followers.
    pub fn take_news(&mut self) -> StampNews {
        std::mem::take(&mut self.untold)
    }

    pub fn handle_news(&mut self, StampNews { entries, followed, decisions }: StampNews) {
        self.keep_followed(&followed);
        entries.into_iter().for_each(|it| self.recent.write().entries.add(it));
        decisions.into_iter().for_each(|(commit, effect)| self.keep_decision(commit, effect));
    }

    /// Remembers the changes of an entry of `cell` that has just been applied, and has `settled` that commit's shares.
    pub fn remember(
        &self,
        now: Time,
        (cell, index): (CellId, u64),
        (settled, applied): (Option<CommitId>, &Applied),
        changes: impl ExactSizeIterator<Item = (Bytes, Change)>,
    ) {
        if changes.len() == 0 {
            return;
        }
        let effect = match (settled, applied) {
            (Some(commit), _) => self.decisions.get(&commit).copied(),
            (None, Applied::Commit(Some(done @ Outcome::Done { .. }))) => self.effect_of(done),
            (None, _) => self.effect_at(index, UnixMillis::NEVER),
        };
        let history = &mut self.recent.write().history;
        changes.for_each(|(key, change)| history.add(now, cell, &key, Change { effect, ..change }));
    }

    pub fn poll_timeout(&self) -> Time {
        self.asking.as_ref().map_or(Time::NEVER, Asking::poll_timeout)
    }

    /// When the commit with this outcome took effect, if this cell has decided it.
    pub fn effect_of(&self, outcome: &Outcome) -> Option<Effect> {
        let &Outcome::Done { index, times, .. } = outcome else { return None };
        let relied =
            if planted::is_on(Bug::PastOverlooksExpiry) { UnixMillis::NEVER } else { times.until };
        self.effect_at(index, relied)
    }

    fn effect_at(&self, index: u64, relied: UnixMillis) -> Option<Effect> {
        let entries = &self.recent.read().entries;
        Some(Effect {
            stamp: entries.of(index)?,
            relied: relied.min(entries.followed_before(index)),
        })
    }

    /// A router or the deciding cell has brought a decision's effect, with a share's verdict.
    pub fn hear_decision(&mut self, commit: CommitId, effect: Effect) {
        self.keep_decision(commit, effect);
        if self.untold.decisions.len() < UNTOLD_MAX {
            self.untold.decisions.push((commit, effect));
        }
    }

    fn keep_decision(&mut self, commit: CommitId, effect: Effect) {
        if self.decisions.insert(commit, effect).is_none() {
            self.in_order.push_back(commit);
        }
        if self.in_order.len() > DECISIONS_MAX {
            self.in_order.pop_front().and_then(|oldest| self.decisions.remove(&oldest));
        }
    }
}

/// The steps of a commit across cells change no live key, but for its decision and what settles that. A proof may have an
/// item adopted.
pub(crate) fn needs_stamp(command: &Command) -> bool {
    match command {
        Command::Commit(CommitCommand::Prepare { share, .. }) => !share.proofs.is_empty(),
        Command::Commit(
            CommitCommand::Settle { verdict: Verdict::Abort, .. }
            | CommitCommand::Cancel(_)
            | CommitCommand::Reserve { .. }
            | CommitCommand::Confirm(_)
            | CommitCommand::Forget { .. }
            | CommitCommand::ForgetHeard { .. },
        ) => false,
        _ => true,
    }
}

/// The commit whose shares the command settles.
pub(crate) fn settled_by(command: &Command) -> Option<CommitId> {
    match command {
        Command::Commit(
            CommitCommand::Settle { id, .. } | CommitCommand::SettleFirst { id, .. },
        ) if !planted::is_on(Bug::SettleWithOwnStamp) => Some(id.commit),
        _ => None,
    }
}
