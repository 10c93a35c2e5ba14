//! Deciding commits, and remembering how each lane's latest one ended.
//!
//! Invariant: an attempt is run at most once, and never after it was cancelled. Its outcome is
//! recorded by the entry that runs it, and a later copy of the request is given that. Once the record
//! is forgotten, the attempt's mark is too old for it to be run.
//!
//! Invariant: the verdict on a prepared share is kept until its cell has settled it. Either that cell
//! says so, or the router uses the lane again, which it does only then.
//!
//! Records don't count toward capacity, since a delete must always fit. They have bounds of their own.

use std::collections::BTreeMap;

use huddle_base::planted::{self, Bug};
use huddle_base::{UnixMillis, probe};
use huddle_store::Table;
use huddle_wire::commit::shares::{
    CommitId, Lane, Outcome, Prepared, SMALL_OUTCOME_BYTES_MAX, Share, ShareId, Verdict,
};
use serde::{Deserialize, Serialize};

use super::running::RunKey;
use super::timing::delayed;
use super::{Setting, Sharing};
use crate::Applier;
use crate::lacks::Need;
use crate::layout::{self, Section};

/// The most lanes that decide anything here. As many again may be cancelled, since other cells' locks
/// wait for that. Guessed: a few hundred for each of a thousand routers.
const LANES_MAX: usize = 1 << 18;
/// The most that large outcomes take together. Guessed: three of the largest.
const LARGE_BYTES_MAX: usize = 64 << 20;
/// One entry forgets this many outcomes. Guessed: it takes a few milliseconds.
const FORGOTTEN_PER_ENTRY: usize = 4096;

/// The part of a lane's record that is kept in memory too.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Latest {
    id: CommitId,
    /// The entry that decided it.
    index: u64,
    /// Its time of day, if it took effect.
    time: UnixMillis,
    /// Zero for a small outcome.
    large_bytes: usize,
    /// If it took effect: its shares that may not have been settled.
    unsettled: Vec<Prepared>,
}

#[derive(Debug, Default)]
pub struct Outcomes {
    lanes: BTreeMap<Lane, Latest>,
    large_bytes: usize,
    /// Outcomes of entries up to this one may have been forgotten.
    forgotten_through: u64,
}

impl Outcomes {
    pub fn load(table: &dyn Table) -> Self {
        // This decodes the start of each record, and leaves its outcome.
        let lanes: BTreeMap<Lane, Latest> = layout::load_all(table, Section::Outcomes);
        let large_bytes = lanes.values().map(|latest| latest.large_bytes).sum();
        let forgotten_through = layout::load(table, Section::Forgotten, ()).unwrap_or(0);
        Self { lanes, large_bytes, forgotten_through }
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.lanes.len()
    }

    /// Whether they have reached half of either bound.
    pub fn are_many(&self) -> bool {
        self.lanes.len() >= LANES_MAX / 2 || self.large_bytes >= LARGE_BYTES_MAX / 2
    }

    /// Whether the attempt can no longer be run.
    pub fn has_ended(&self, id: CommitId) -> bool {
        self.lanes.get(&id.lane).is_some_and(|latest| id.number <= latest.id.number)
            || id.since < self.forgotten_through && !planted::is_on(Bug::RunForgottenCommit)
    }

    /// How the attempt ended, if it has.
    pub fn outcome(&self, table: &dyn Table, id: CommitId) -> Option<Outcome> {
        self.has_ended(id).then(|| match self.lanes.get(&id.lane).filter(|it| it.id == id) {
            Some(_) => self.recorded(table, id.lane),
            None => Outcome::TooOld,
        })
    }

    fn recorded(&self, table: &dyn Table, lane: Lane) -> Outcome {
        let record = layout::load::<(Latest, Outcome)>(table, Section::Outcomes, lane);
        record.expect("each lane has its record").1
    }

    /// What becomes of a share, if its attempt has ended. One that was settled reads as aborted, which
    /// can only concern a late copy of it.
    pub fn verdict(&self, id: ShareId) -> Option<Verdict> {
        let latest = self.lanes.get(&id.commit.lane).filter(|latest| latest.id == id.commit);
        let committed = latest.and_then(|it| it.verdicts().find(|(_, share, _)| *share == id));
        self.has_ended(id.commit).then(|| committed.map_or(Verdict::Abort, |it| it.2))
    }

    /// The verdicts of entries up to `through` that must still be kept, each with its share's place.
    pub fn unsettled(&self, through: u64) -> impl Iterator<Item = (Prepared, ShareId, Verdict)> {
        self.lanes.values().filter(move |it| it.index <= through).flat_map(Latest::verdicts)
    }

    /// The shares of the same commit, but for this one, that may not have been settled.
    pub fn others(&self, id: ShareId) -> Vec<Prepared> {
        let latest = self.lanes.get(&id.commit.lane).filter(|latest| latest.id == id.commit);
        let shares = latest.into_iter().flat_map(|latest| &latest.unsettled);
        shares.filter(|share| share.number != id.number).copied().collect()
    }

    /// The first entry whose commit has a share that may not have been settled.
    pub fn first_unsettled(&self) -> Option<u64> {
        self.lanes.values().filter(|it| !it.unsettled.is_empty()).map(|it| it.index).min()
    }

    /// The lanes whose outcome is of an entry up to `through`, and is needed by no other cell.
    pub fn forgettable(&self, through: u64) -> impl Iterator<Item = Lane> {
        let old = self.lanes.values().filter(move |it| it.index <= through);
        old.filter(|it| it.unsettled.is_empty()).map(|it| it.id.lane)
    }

    fn has_room(&self, lane: Lane, lanes_max: usize) -> bool {
        self.lanes.len() < lanes_max || self.lanes.contains_key(&lane)
    }
}

impl Latest {
    fn verdicts(&self) -> impl Iterator<Item = (Prepared, ShareId, Verdict)> {
        self.unsettled.iter().map(|&share| {
            let (prepared_at, decided_at, time) = (share.index, self.index, self.time);
            let verdict = Verdict::Commit { prepared_at, decided_at, time, expiry_seen: time };
            (share, ShareId { commit: self.id, number: share.number }, verdict)
        })
    }
}

fn large_bytes(outcome: &Outcome) -> usize {
    Some(outcome.size_bytes()).filter(|&bytes| bytes > SMALL_OUTCOME_BYTES_MAX).unwrap_or(0)
}

impl Applier<'_> {
    /// None if there is no room for a record, so that nothing was done or promised.
    pub(super) fn decide_commit(
        &mut self,
        id: CommitId,
        share: &Share,
        prepared: Vec<Prepared>,
        setting: Setting,
    ) -> Option<Outcome> {
        let earlier = self.earlier_outcome(id);
        let is_ignored = match earlier {
            Some(Outcome::Cancelled) => planted::is_on(Bug::DecideCancelledCommit),
            _ => planted::is_on(Bug::RepeatUnknownWrite),
        };
        if earlier.is_some() && !is_ignored {
            return earlier;
        }
        self.state.outcomes.has_room(id.lane, LANES_MAX).then(|| {
            let (outcome, unsettled) =
                match self.run_and_store(id, share, !prepared.is_empty(), setting) {
                    Ok(done) => (done, prepared),
                    Err(again @ Outcome::Underweighed { .. }) => return again,
                    Err(refusal) if self.has_room_for(id, &refusal) => (refusal, Vec::new()),
                    Err(_) => (Outcome::Busy, Vec::new()),
                };
            self.record(id, &outcome, unsettled);
            outcome
        })
    }

    pub(super) fn cancel_commit(&mut self, id: CommitId) -> Option<Outcome> {
        self.earlier_outcome(id).or_else(|| {
            self.state.outcomes.has_room(id.lane, 2 * LANES_MAX).then(|| {
                probe::hit("cell: a commit was cancelled");
                self.record(id, &Outcome::Cancelled, Vec::new());
                Outcome::Cancelled
            })
        })
    }

    fn earlier_outcome(&self, id: CommitId) -> Option<Outcome> {
        self.state.outcomes.outcome(self.table, id)
    }

    fn has_room_for(&self, id: CommitId, outcome: &Outcome) -> bool {
        let outcomes = &self.state.outcomes;
        let freed_bytes = || outcomes.lanes.get(&id.lane).map_or(0, |latest| latest.large_bytes);
        let bytes = large_bytes(outcome);
        bytes == 0 || outcomes.large_bytes - freed_bytes() + bytes <= LARGE_BYTES_MAX
    }

    fn run_and_store(
        &mut self,
        id: CommitId,
        share: &Share,
        has_other_shares: bool,
        setting: Setting,
    ) -> Result<Outcome, Outcome> {
        if has_other_shares && self.state.flushes.stop_share(&share.commit) {
            return Err(Outcome::Busy);
        }
        let mut run = self.run_share(id, share, Sharing::Nobody, setting)?;
        self.postpone(&mut run, !has_other_shares, setting);
        let Some(times) = self.times_to_decide(share, &run, setting) else {
            probe::hit("cell: a commit's last share came too late");
            return Err(Outcome::Late);
        };
        self.give_notice(share, &run, has_other_shares, setting)?;
        let growth = |key: &RunKey<'_>| key.new_bytes() as i64 - key.old_bytes() as i64;
        let growth_bytes = run.keys.iter().map(growth).sum::<i64>().max(0) as u64;
        let need = Need { rank: share.commit.rank, growth_bytes, room_bytes: setting.room_bytes };
        let fits = self.check_room(&run, setting.room_bytes, growth);
        if has_other_shares { fits } else { self.or_await_room(fits, &run, need) }?;
        let changed_bytes = run.changed_bytes();
        let done = Outcome::Done { yielded: run.yielded, index: self.index, changed_bytes, times };
        if !self.has_room_for(id, &done) {
            probe::hit("cell: an outcome was too large to record");
            return Err(Outcome::Busy);
        }
        self.note_commit_time(times.from, setting.expiry_seen);
        if let Some(era) = setting.era {
            self.state.landings.note(era, self.index);
            if !planted::is_on(Bug::ForgetLandings) {
                layout::save(self.table, Section::Landings, (), &self.state.landings);
            }
        }
        for mut key in run.keys {
            if key.new.is_some() {
                self.make_note(key.key.hash, run.expiry_seen);
            }
            if key.has_passed {
                self.store(key.key, key.old, None, None);
            }
            if key.is_expiry_relative {
                key.new =
                    key.new.map(|it| delayed(it, times.from.0.saturating_sub(run.times.from.0)));
            }
            key.new.inspect(|value| self.store(key.key, key.old, value.as_deref(), key.version));
        }
        Ok(done)
    }

    fn record(&mut self, id: CommitId, outcome: &Outcome, unsettled: Vec<Prepared>) {
        let time = match outcome {
            Outcome::Done { times, .. } => times.from,
            _ => UnixMillis::default(),
        };
        let latest =
            Latest { id, index: self.index, time, large_bytes: large_bytes(outcome), unsettled };
        layout::save(self.table, Section::Outcomes, id.lane, &(&latest, outcome));
        let outcomes = &mut self.state.outcomes;
        outcomes.large_bytes += latest.large_bytes;
        outcomes.large_bytes -=
            outcomes.lanes.insert(id.lane, latest).map_or(0, |it| it.large_bytes);
    }

    pub(super) fn confirm_share(&mut self, ShareId { commit, number }: ShareId) {
        let outcomes = &mut self.state.outcomes;
        let Some(latest) = outcomes.lanes.get_mut(&commit.lane).filter(|it| it.id == commit) else {
            return;
        };
        latest.unsettled.retain(|share| share.number != number);
        let record = (&outcomes.lanes[&commit.lane], outcomes.recorded(self.table, commit.lane));
        layout::save(self.table, Section::Outcomes, commit.lane, &record);
    }

    pub(super) fn forget_outcomes(&mut self, through: u64) {
        let outcomes = &mut self.state.outcomes;
        outcomes.forgotten_through = outcomes.forgotten_through.max(through);
        layout::save(self.table, Section::Forgotten, (), &outcomes.forgotten_through);
        for lane in Vec::from_iter(outcomes.forgettable(through).take(FORGOTTEN_PER_ENTRY)) {
            probe::hit("cell: an outcome was forgotten");
            outcomes.large_bytes -= outcomes.lanes.remove(&lane).map_or(0, |it| it.large_bytes);
            layout::remove(self.table, Section::Outcomes, lane);
        }
    }
}
