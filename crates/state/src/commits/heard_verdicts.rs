//! The verdicts that this cell has heard, and that other shares of the same commits may not have.
//!
//! If the deciding cell is lost or salvaged, the mend has this cell pass them on in its place.
//!
//! Invariant: one is kept until its other shares are known to be settled. Its lane is used again only then, so each
//! lane needs one record. Beyond [`SHARES_MAX`] none is added, since a Settle can't be refused.

use std::collections::BTreeMap;

use huddle_base::probe;
use huddle_store::Table;
use huddle_wire::CellId;
use huddle_wire::commit::shares::{CommitId, Lane, Prepared, ShareId, Verdict};
use serde::{Deserialize, Serialize};

use crate::Applier;
use crate::layout::{self, Section};

/// The most shares that all records name. Guessed: they take 16 MiB.
const SHARES_MAX: usize = 1 << 20;
/// One entry forgets this many. Guessed: it takes a few milliseconds.
const FORGOTTEN_PER_ENTRY: usize = 4096;

/// A deciding cell, and a lane there.
type Name = (CellId, Lane);

#[derive(Debug, Serialize, Deserialize)]
pub struct HeardVerdict {
    pub id: CommitId,
    /// This cell's entry that brought it.
    pub index: u64,
    /// The last mend that this cell had begun by then.
    pub serial: u32,
    verdict: Verdict,
    unsettled: Vec<Prepared>,
}

#[derive(Debug, Default)]
pub struct HeardVerdicts {
    records: BTreeMap<Name, HeardVerdict>,
    shares: usize,
}

impl HeardVerdict {
    /// What each of its other shares is to be told.
    pub fn verdicts(&self) -> impl Iterator<Item = (Prepared, ShareId, Verdict)> {
        self.unsettled.iter().map(|&share| {
            let mut verdict = self.verdict;
            if let Verdict::Commit { prepared_at, .. } = &mut verdict {
                *prepared_at = share.index;
            }
            (share, ShareId { commit: self.id, number: share.number }, verdict)
        })
    }

    fn is_decided_by(&self, index: u64) -> bool {
        matches!(self.verdict, Verdict::Commit { decided_at, .. } if decided_at <= index)
    }
}

impl HeardVerdicts {
    pub fn load(table: &dyn Table) -> Self {
        let records: BTreeMap<Name, HeardVerdict> = layout::load_all(table, Section::HeardVerdicts);
        Self { shares: records.values().map(|it| it.unsettled.len()).sum(), records }
    }

    pub fn count(&self) -> usize {
        self.records.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &HeardVerdict> {
        self.records.values()
    }

    /// Those that `decider` gave by its entry `through`.
    pub fn decided_by(&self, decider: CellId, through: u64) -> impl Iterator<Item = CommitId> {
        let its = self.iter().filter(move |it| it.id.decider == decider);
        its.filter(move |it| it.is_decided_by(through)).map(|it| it.id)
    }

    fn take(&mut self, id: CommitId) -> Option<HeardVerdict> {
        let record = self.records.remove(&(id.decider, id.lane))?;
        self.shares -= record.unsettled.len();
        Some(record)
    }

    fn number_in_lane_of(&self, id: CommitId) -> Option<u64> {
        self.records.get(&(id.decider, id.lane)).map(|it| it.id.number)
    }
}

impl Applier<'_> {
    pub(super) fn keep_verdict(&mut self, id: CommitId, verdict: Verdict, others: Vec<Prepared>) {
        let heard = &mut self.state.heard_verdicts;
        if heard.number_in_lane_of(id) < Some(id.number)
            && heard.shares + others.len() <= SHARES_MAX
        {
            heard.take(id);
            let (index, serial) = (self.index, self.state.totals.recovery.serial);
            self.put_verdict(HeardVerdict { id, index, serial, verdict, unsettled: others });
        }
    }

    pub(super) fn confirm_heard_verdict(&mut self, ShareId { commit, number }: ShareId) {
        let heard = &mut self.state.heard_verdicts;
        if heard.number_in_lane_of(commit) == Some(commit.number)
            && let Some(mut record) = heard.take(commit)
        {
            record.unsettled.retain(|share| share.number != number);
            self.put_verdict(record);
        }
    }

    pub(super) fn forget_heard_verdicts(&mut self, decider: CellId, through: u64) {
        let ended = self.state.heard_verdicts.decided_by(decider, through);
        for id in Vec::from_iter(ended.take(FORGOTTEN_PER_ENTRY)) {
            probe::hit("cell: a heard verdict was forgotten");
            self.state.heard_verdicts.take(id);
            layout::remove(self.table, Section::HeardVerdicts, (id.decider, id.lane));
        }
    }

    fn put_verdict(&mut self, record: HeardVerdict) {
        let name = (record.id.decider, record.id.lane);
        if record.unsettled.is_empty() {
            return layout::remove(self.table, Section::HeardVerdicts, name);
        }
        layout::save(self.table, Section::HeardVerdicts, name, &record);
        self.state.heard_verdicts.shares += record.unsettled.len();
        self.state.heard_verdicts.records.insert(name, record);
    }
}
