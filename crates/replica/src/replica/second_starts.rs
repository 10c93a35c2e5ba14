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
//! It leaves out a backup of such a disk whose last entry has a term and index of the other start.

use huddle_wire::replica::ReplicaStatus;
use huddle_wire::{Seats, probe};

use super::Replica;
use crate::catch_up::rejoin::Answers;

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

    /// Whether a blank disk, perhaps a backup, keeps it from going on with `answers`, which suffice.
    /// That disk stops once it has such answers itself.
    pub(super) fn waits_for_blank_disk(&mut self, answers: &Answers, own: ReplicaStatus) -> bool {
        let has_data = |it: ReplicaStatus| it.trusted && !it.is_blank;
        if own.trusted && self.may_be_of_another_start() {
            // Only on proof: a sound disk that is emptied beside an empty one stops the cell for good.
            let is_outrun = |it: ReplicaStatus| has_data(it) && it.last < own.last;
            let outruns_both = self.peers().into_iter().all(|it| answers.has_answered(it))
                && !answers.any(|it| !is_outrun(it));
            if outruns_both || answers.any(|it| it.leads && is_outrun(it)) {
                probe::hit("replica: its blank disk outruns the cell's data, and stops");
                self.state.is_forked = true;
                self.begin_incarnation();
            }
            return self.state.is_forked;
        }
        let outruns_both = |blank: ReplicaStatus| {
            blank.last > own.last && answers.any(|it| has_data(it) && blank.last > it.last)
        };
        self.config.doubts_bootstrap
            && has_data(own)
            && answers.any(|it| it.trusted && it.is_blank && outruns_both(it))
    }

    /// A fork answers as an empty disk, which a seat's new holder may do only with a floor.
    pub(super) fn awaits_emptying(&self) -> bool {
        self.config.doubts_bootstrap && !self.state.trusted && self.is_blank_fork()
    }

    fn may_be_of_another_start(&self) -> bool {
        self.config.doubts_bootstrap
            && !self.config.trust_own_disk
            && self.last_index() > 0
            && self.status().is_blank
    }
}
