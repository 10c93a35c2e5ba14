//! Two old disks that say that the third is excluded can't tell that they are old. A server outside
//! the group can, if the group has told it of a later [`Milestone`]. The caller carries those.

use huddle_base::probe;
use huddle_wire::replica::{ExclusionStage as Stage, Milestone, Position};

use super::Replica;
use crate::Seat;
use crate::catch_up::rejoin::{Answers, Phase};

impl Replica {
    /// How far the group has got, if this replica leads and a seat was ever excluded.
    pub fn milestone(&self) -> Option<Milestone> {
        let records = self.exclusions.records();
        let is_of_use = records.iter().any(|it| it.readmissions > 0 || it.stage != Stage::Included);
        (self.leads() && is_of_use).then(|| Milestone {
            overrides: self.override_count(),
            generation: self.state.seats.generation,
            readmissions: self.readmissions(),
            // After an exclusion the readmission is proof enough, and witnesses need save no more.
            applied: if self.has_excluded_peer() { self.applied } else { Position::default() },
        })
    }

    /// How often each seat has been readmitted, as far as this replica knows.
    pub fn readmissions(&self) -> [u64; 3] {
        self.exclusions.records().map(|it| it.readmissions)
    }

    /// Whether it may go on without an excluded peer, or by the override, and should hear witnesses first.
    pub fn wants_milestone(&self) -> bool {
        matches!(self.phase, Phase::Asking(_))
            && (self.has_excluded_peer() || self.config.trust_own_disk)
    }

    /// An override is numbered above these, or witnesses would hold an earlier one's history against it.
    /// Later seats don't count: a coordinator's term must stay below that of one rebuilt in its place.
    pub(super) fn overrides_known(&self) -> u64 {
        let counts = self.witnessed.generation <= self.state.seats.generation;
        self.override_floor.max(if counts { self.witnessed.overrides } else { 0 })
    }

    /// Says that the group once reached `milestone`.
    pub fn set_milestone(&mut self, milestone: Milestone) {
        self.witnessed = milestone;
        let went_on_without = |seat: Seat| {
            let record = self.exclusions.records()[seat];
            let start = self.state.lineage.pair_starts[seat];
            record.stage == Stage::Excluded
                && start.is_some_and(|it| it.readmissions == record.readmissions)
        };
        let is_wrong = |seat| went_on_without(seat) && self.has_missed_return(seat, self.term());
        if self.joined() && self.peers().into_iter().any(is_wrong) {
            probe::hit("replica: a witness shows that it went on from an old disk");
            self.begin_incarnation();
        }
    }

    /// Whether the disks that have answered are too old to do without the excluded `seat`.
    pub(super) fn is_behind_milestone(&self, seat: Seat, answers: &Answers) -> bool {
        let plan = answers.plan(self.term());
        let reach = plan.target.max(self.last()).max(self.state.floor.unwrap_or_default());
        // While a seat is excluded, both of the others hold every committed entry.
        self.has_missed_return(seat, plan.term)
            || (!answers.is_any_joined()
                && overrides_in(plan.term) == self.witnessed.overrides
                && reach < self.witnessed.applied)
    }

    /// An override makes void all that was reached before it.
    fn has_missed_return(&self, seat: Seat, term: u64) -> bool {
        (overrides_in(term), self.exclusions.records()[seat].readmissions)
            < (self.witnessed.overrides, self.witnessed.readmissions[seat])
    }
}

fn overrides_in(term: u64) -> u64 {
    term / crate::catch_up::rejoin::OVERRIDE_TERM_GAP
}
