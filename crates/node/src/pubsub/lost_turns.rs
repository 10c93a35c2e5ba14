//! Whom to close again when the commit of a lost turn takes effect. `huddle_wire::channels` says why.
//!
//! Invariant: once such a commit has taken effect, the first report that has it closes the turn's audience, unless the
//! turn is lost only after that report. A report tells of the cell's whole past, so any may be lost or late.

use std::collections::{BTreeMap, VecDeque};

use huddle_base::planted::{self, Bug};
use huddle_wire::CellId;
use huddle_wire::channels::{Audience, Era};
use huddle_wire::coordination::Report;

/// Beyond this, the oldest are joined. Derived: they take about 16 MiB at most.
const AUDIENCES_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct LostTurns {
    /// That of the turns which are granted now.
    pub era: Era,
    /// Oldest first, each with the era that its loss ended.
    audiences: VecDeque<(Era, Audience)>,
    /// The last entry of each cell that a report has covered.
    heard: BTreeMap<CellId, u64>,
}

impl LostTurns {
    pub fn new(term: u64) -> Self {
        Self { era: Era { term, number: 0 }, ..Self::default() }
    }

    /// A commit for this audience may yet take effect without its messages.
    pub fn note(&mut self, audience: Audience) {
        self.audiences.push_back((self.era, audience));
        self.era.number += 1;
        if self.audiences.len() > AUDIENCES_MAX
            && let Some((_, oldest)) = self.audiences.pop_front()
        {
            self.audiences[0].1 = Audience::of_all([&oldest, &self.audiences[0].1].into_iter());
        }
    }

    /// Who must be closed. An era doesn't tell a lost turn from the others that were held beside it.
    pub fn judge(&mut self, report: &Report) -> Option<Audience> {
        let heard = self.heard.entry(report.cell).or_default();
        let earliest = report.landings.earliest_after(*heard);
        *heard = report.applied.max(*heard);
        let earliest = earliest.filter(|it| *it != self.era)?;
        if earliest.term != self.era.term {
            return (!planted::is_on(Bug::IgnoreEarlierHubsTurns)).then_some(Audience(None));
        }
        Some(Audience::of_all(self.audiences.iter().filter(|it| it.0 >= earliest).map(|it| &it.1)))
    }
}
