//! Keeps the disks of a cell's abandoned start from the start that got the data.
//!
//! A new cell's seats move regardless, and its disks may be emptied, so it can start twice. An abandoned
//! start has no command, since the cell gets none while the map calls it new. But its terms may be the
//! same or later, so its log could pass for the other's, or win an election against it. Eras don't show
//! that if one server was in both starts.
//!
//! So a *blank* disk, which has entries and no command, stops as a fork wherever it may be of another
//! start, and the caller empties it. That loses nothing, even if it was sound.
//!
//! One whose log is behind the data's copies the table, since an entry that both logs seem to have proves
//! nothing. And a disk that has applied a command votes for no blank one.
//!
//! It leaves out a blank disk under an old program, whose last entry has a term and index of the other start.
//! And a sound one that restarts beside an unsaved command and an empty disk leaves the cell to the operator.

use huddle_base::probe;
use huddle_wire::Seats;
use huddle_wire::replica::{Position, ReplicaStatus};

use super::Replica;
use crate::Seat;
use crate::catch_up::rejoin::{Answers, Plan};

impl Replica {
    /// Call it when the seats have changed from `former`, before it rejoins.
    pub(super) fn doubt_blank_disk_after(&mut self, former: Seats) {
        let (seats, me) = (self.state.seats, self.config.me);
        let may_have_left =
            former.seat_of(me).is_none() || seats.generation > former.generation.saturating_add(1);
        if may_have_left && seats.seat_of(me).is_some() && self.may_be_of_another_start() {
            probe::hit("replica: its blank disk may have missed a start, and stops");
            self.state.is_forked = true;
        }
    }

    /// Whether a blank disk, perhaps a backup, keeps it from going on with `answers`, which suffice or have the override.
    /// That disk stops once it has such answers itself, unless it runs an old program.
    pub(super) fn waits_for_blank_disk(&mut self, answers: &Answers, own: ReplicaStatus) -> bool {
        let suspect = lone_blank_ahead_of_data(answers.with_former(own))
            .filter(|&it| !self.is_sound_though_blank(answers, it));
        if !own.trusted || !self.may_be_of_another_start() {
            return self.config.doubts_bootstrap && suspect.is_some_and(|it| !it.overrides);
        }
        // Not for less: a sound disk that is emptied beside an empty one leaves the cell to the operator.
        if suspect == Some(own) || answers.any(|it| it.leads && has_data(it) && it.last < own.last)
        {
            probe::hit("replica: its blank disk outruns the cell's data, and stops");
            self.state.is_forked = true;
            self.begin_incarnation();
        }
        self.state.is_forked || suspect.is_some_and(|it| !it.overrides)
    }

    /// A peer that has joined has passed these rules, and won't judge again. So the commands that it lacks
    /// were never saved, unless this replica has applied them.
    fn is_sound_though_blank(&self, answers: &Answers, blank: ReplicaStatus) -> bool {
        let is_sound = |peer| {
            answers.of_joined(peer) == Some(blank) && !self.runs_old_program(self.server(peer))
        };
        self.peers().into_iter().any(is_sound) && self.table_is_empty()
    }

    /// Whether it must drop its entries for the source's table. None of them has a command.
    pub(super) fn needs_table_for(&self, plan: &Plan) -> bool {
        self.is_blank_with_entries() && plan.source_has_data && plan.target >= self.last()
    }

    pub(super) fn note_blank_peer(&mut self, peer: Seat, status: ReplicaStatus) {
        // An empty disk may name the end of a log that it has yet to fetch.
        let is_blank = status.trusted && status.is_blank;
        let is_doubted = self.config.doubts_bootstrap && is_blank && !status.overrides;
        self.blank_logs[peer] = is_doubted.then_some(status.last);
    }

    /// Whether a candidate whose log ends at `last` lacks a command that this replica has applied.
    pub(super) fn is_blank_candidate(&self, peer: Seat, last: Position) -> bool {
        self.blank_logs[peer] == Some(last) && !self.table_is_empty()
    }

    /// A fork answers as an empty disk, which a seat's new holder may do only with a floor.
    pub(super) fn awaits_emptying(&self) -> bool {
        self.config.doubts_bootstrap && !self.state.trusted && self.is_blank_fork()
    }

    fn may_be_of_another_start(&self) -> bool {
        !self.config.trust_own_disk && self.is_blank_with_entries()
    }

    fn is_blank_with_entries(&self) -> bool {
        self.config.doubts_bootstrap && self.last_index() > 0 && self.status().is_blank
    }
}

fn has_data(status: ReplicaStatus) -> bool {
    status.trusted && !status.is_blank
}

/// The only blank disk whose log is later than all with data. Two would be a quorum, which shows that
/// those commands were never saved.
fn lone_blank_ahead_of_data(
    all: impl Iterator<Item = ReplicaStatus> + Clone,
) -> Option<ReplicaStatus> {
    let data = all.clone().filter(|&it| has_data(it)).map(|it| it.last).max()?;
    let mut ahead = all.filter(|it| it.trusted && it.last > data);
    ahead.next().filter(|_| ahead.next().is_none())
}
