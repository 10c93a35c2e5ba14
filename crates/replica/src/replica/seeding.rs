//! Halting a replica for a survey, and starting it from a [`Seed`].
//!
//! A seed replaces all that a disk knows of its group but the log, the table and the lives. It is one write of
//! the record beside the log, so a crash leaves all of it or none, and no answer is sent before it is
//! synced. The caller must keep replicas without the seed from being heard.
//!
//! A seeded disk is trusted even if it is empty. Until it first joins it names the seed's floor in
//! its answers, so that nobody joins without the log that was chosen.

use huddle_base::{Time, probe};
use huddle_store::{Disk, Table};
use huddle_wire::replica::{Exclusion, ExclusionStage as Stage, Lineage, Start};
use huddle_wire::seeding::{DiskSurvey, Seed};

use super::Replica;
use crate::exclusion::Exclusions;
use crate::log::checkpoints::Checkpoints;
use crate::log::recovery::{self, HardState};
use crate::{Config, Event};

/// A replica that takes no part until it is resumed.
#[derive(Clone, Copy)]
pub(super) struct Halt {
    had_joined: bool,
}

impl Replica {
    /// Starts a group anew from what `fill` puts into an empty table, as if that were a snapshot at
    /// the seed's floor. Every seat must get the same table. A disk that has it already is just opened.
    pub fn from_seeded_table(
        config: Config,
        mut disk: Disk,
        seed: &Seed,
        now: Time,
        fill: impl FnOnce(&mut dyn Table),
    ) -> Self {
        let is_empty = recovery::last_applied(&*disk.table).index == 0;
        if is_empty {
            fill(&mut *disk.table);
            disk.table.put(recovery::APPLIED_KEY, recovery::encode_applied(seed.floor));
        }
        let mut replica = Self::new(config, disk, now);
        if is_empty {
            replica.checkpoints = Checkpoints::new(0);
            replica.checkpoints.start(now, &mut *replica.table, replica.applied);
        }
        replica.seed(now, seed);
        replica
    }

    /// What its disk holds. Part of that may not be synced, unless it [is at rest](Replica::is_at_rest).
    pub fn survey(&self) -> DiskSurvey {
        let survey = self.state_to_save().survey(self.last());
        let has_joined = self.halt.map_or(self.joined(), |it| it.had_joined);
        DiskSurvey { has_joined, complete_at: self.completeness.latest(), ..survey }
    }

    /// Says, before each advance, whether an entry up to some index has left a write that a later one must
    /// settle. Only its [survey](Replica::survey) depends on that.
    pub fn note_unsettled(&mut self, has_any_through: impl FnOnce(u64) -> bool) {
        self.completeness.note_unsettled(has_any_through);
    }

    /// Leaves every quorum. It hears and sends nothing until it is resumed, and only finishes its writes.
    pub fn halt(&mut self, now: Time) {
        self.now = now;
        self.halt.get_or_insert(Halt { had_joined: self.joined() });
        self.state.complete_at = self.completeness.latest();
        self.begin_incarnation();
        // A leader may have put a sync off.
        self.advance_halted();
    }

    /// Ends a halt. It rejoins as after a start.
    pub fn resume(&mut self, now: Time) {
        self.now = now;
        if self.halt.take().is_some() {
            self.begin_incarnation();
        }
    }

    /// Whether it has taken over a seat, and has yet to catch up in it.
    pub fn is_new_holder(&self) -> bool {
        self.state.is_new_holder
    }

    /// Whether it is halted.
    pub fn is_halted(&self) -> bool {
        self.halt.is_some()
    }

    /// Whether a power cut would leave all that its [survey](Replica::survey) says.
    pub fn is_at_rest(&self) -> bool {
        self.writer.is_synced()
            && !self.has_unwritten()
            && !self.state.is_clearing
            && !self.receiver.is_swapping_table()
            && self.checkpoints.durable_index() >= self.log().trimmed().index
    }

    /// Starts again from `seed`, with the log and the table that it has. It does nothing if the disk
    /// [has that seed](Seed::is_on), so repeat it after every start until it has been at rest.
    pub fn seed(&mut self, now: Time, seed: &Seed) {
        self.now = now;
        if seed.is_on(&self.survey()) {
            return;
        }
        probe::hit("replica: it is seeded");
        let absent = seed.absent.and_then(|it| seed.seats.seat_of(it));
        // A claim that is forgotten could be made again, lower. A disk that knows the first would then show a stand-in.
        let (lives, taken_up) = (self.state.lineage.lives, seed.seats.generation);
        self.state = HardState {
            lineage: Lineage { lives, taken_up, ..Lineage::default() },
            term: seed.term,
            trusted: true,
            start: Some(Start { floor: seed.floor, absent: absent.map(|it| it as u8) }),
            complete_at: self.state.complete_at,
            is_clearing: self.state.is_clearing,
            ..HardState::empty(seed.seats)
        };
        let records = [0, 1, 2].map(|seat| {
            let stage = if absent == Some(seat) { Stage::Excluded } else { Stage::Included };
            Exclusion { readmissions: 0, stage }
        });
        self.exclusions = Exclusions::new(now, self.config.timing, records);
        // A leader that is given up may have applied more than the log that was chosen.
        self.leader_progress = Default::default();
        (self.farewells, self.is_too_old_to_tell) = Default::default();
        // The order for which it was vacating its seat has gone with the old coordinator.
        self.withdraw_resignation();
        self.halt.iter_mut().for_each(|it| it.had_joined = false);
        self.begin_incarnation();
        self.drop_messages();
    }

    pub(super) fn advance_halted(&mut self) {
        self.advance_receiver();
        if !self.receiver.is_swapping_table() {
            self.checkpoints.note_synced(&mut *self.table);
        }
        self.write_log();
        self.drop_messages();
    }

    fn drop_messages(&mut self) {
        self.writer.drop_held();
        self.events.retain(|event| !matches!(event, Event::Send(..)));
    }
}
