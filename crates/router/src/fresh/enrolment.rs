//! What the routers of one process may believe because cells have enrolled it (`huddle_wire::enrolment`).
//!
//! The process *stands* while half of the cells have enrolled it, in an epoch that is no lower than any floor that it
//! has seen. A recovery then waits for it to withdraw, so it may believe any one cell. `background::enrolling` talks to
//! the cells.
//!
//! Invariants: a reply's floor is noted before anything else in it is used. A ban is here before it is confirmed, and
//! before the standing and the lease that came with it.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_copies::Lock;
use huddle_wire::enrolment::{Ban, Floor, LEASE, Standing};
use huddle_wire::{CellId, ServerId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Enrolment {
    /// What half of the cells have: its epoch, and below that its cells.
    standing: AtomicU64,
    highest_floor: AtomicU32,
    has_withdrawn: AtomicBool,
    /// Half of the cells have answered calls that were sent then or later: one more than its microseconds, or zero.
    half_called_at: AtomicU64,
    owners: Lock<FxHashMap<CellId, Owner>>,
}

#[derive(Default)]
struct Owner {
    standing: Standing,
    /// Once its lease has run out, an operator may have had the cell forget this process.
    lease_ends_at: Time,
    bans: FxHashMap<ServerId, u64>,
}

/// The server that has lent copies, and the floor of its reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lender {
    pub cell: CellId,
    pub server: ServerId,
    pub floor: Floor,
}

/// The highest value that half of the cells have, given one for each.
pub(crate) fn reached_by_half<T: Copy + Ord>(values: impl Iterator<Item = Option<T>>) -> Option<T> {
    let mut values = Vec::from_iter(values.map(Reverse));
    let last = values.len().div_ceil(2).checked_sub(1)?;
    values.select_nth_unstable(last).1.0
}

impl Enrolment {
    /// Whether the answers that have come so far, from any of the first `mapped` cells, may be believed without the guard.
    pub fn stands(&self, mapped: usize) -> bool {
        let Standing { epoch, cells } = self.standing();
        let knows_cells =
            usize::from(cells) >= mapped || cells > 0 && planted::is_on(Bug::StandForAddedCell);
        knows_cells
            && (epoch >= self.highest_floor() || planted::is_on(Bug::StandBelowFloor))
            && (!self.has_withdrawn() || planted::is_on(Bug::StandAfterWithdrawing))
    }

    /// Says of each owner whether its copies may be used, which were lent in the session with that number.
    pub fn may_borrow(&self, now: Time, lender: Lender, session: u64) -> impl Fn(CellId) -> bool {
        let owners = self.owners.read();
        let may_use_any = (!lender.floor.is_sealed || planted::is_on(Bug::BorrowFromSealedCell))
            && (!self.has_withdrawn() || planted::is_on(Bug::StandAfterWithdrawing));
        move |owner| {
            let Some(Owner { standing, lease_ends_at, bans }) = owners.get(&owner) else {
                return planted::is_on(Bug::BorrowWithoutEnrolling);
            };
            may_use_any
                && (now < *lease_ends_at || planted::is_on(Bug::BorrowWithoutLease))
                && (lender.cell.0 < standing.cells || planted::is_on(Bug::StandForAddedCell))
                && (lender.floor.epoch <= standing.epoch || planted::is_on(Bug::StandBelowFloor))
                && (bans.get(&lender.server).is_none_or(|&through| through < session)
                    || planted::is_on(Bug::IgnoreBan))
        }
    }

    /// Says whether it is the highest so far.
    pub fn note_floor(&self, Floor { epoch, .. }: Floor) -> bool {
        self.highest_floor() < epoch && self.highest_floor.fetch_max(epoch, SeqCst) < epoch
    }

    pub fn highest_floor(&self) -> u32 {
        self.highest_floor.load(SeqCst)
    }

    pub fn note_enrolled(
        &self,
        cell: CellId,
        (standing, renewed_at): (Standing, Option<Time>),
        bans: Vec<Ban>,
    ) {
        let mut owners = self.owners.write();
        let owner = owners.entry(cell).or_default();
        for Ban { holder, through } in bans {
            let known = owner.bans.entry(holder).or_default();
            *known = through.max(*known);
        }
        owner.standing = standing;
        owner.lease_ends_at = renewed_at.map_or(Time::ZERO, |at| at + LEASE);
    }

    /// It has no cells until the process first stands.
    pub fn standing(&self) -> Standing {
        let packed = self.standing.load(SeqCst);
        Standing { epoch: (packed >> u16::BITS) as u32, cells: packed as u16 }
    }

    pub fn set_standing(&self, Standing { epoch, cells }: Standing) {
        self.standing.store(u64::from(epoch) << u16::BITS | u64::from(cells), SeqCst);
    }

    /// It is for good.
    pub fn withdraw(&self) {
        self.has_withdrawn.store(true, SeqCst);
    }

    pub fn has_withdrawn(&self) -> bool {
        self.has_withdrawn.load(SeqCst)
    }

    pub fn half_called_at(&self) -> Option<Time> {
        self.half_called_at.load(SeqCst).checked_sub(1).map(|micros| Time { micros })
    }

    pub fn set_half_called_at(&self, at: Option<Time>) {
        self.half_called_at.store(at.map_or(0, |it| it.micros + 1), SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether session 5 may be used, at each of five lenders. Only the first is sound.
    fn verdicts() -> [bool; 5] {
        let (enrolment, owner) = (Enrolment::default(), CellId(0));
        let bans =
            [(3, 4), (4, 5)].map(|(holder, through)| Ban { holder: ServerId(holder), through });
        enrolment.note_enrolled(
            owner,
            (Standing { epoch: 2, cells: 3 }, Some(Time::ZERO)),
            bans.into(),
        );
        let lenders = [
            (1, 3, 2, false),
            (1, 4, 2, false),
            (1, 3, 3, false),
            (3, 9, 2, false),
            (1, 3, 2, true),
        ];
        lenders.map(|(cell, server, epoch, is_sealed)| {
            let floor = Floor { epoch, is_sealed };
            let lender = Lender { cell: CellId(cell), server: ServerId(server), floor };
            enrolment.may_borrow(Time::ZERO, lender, 5)(owner)
        })
    }

    #[test]
    fn no_copy_is_used_from_a_banned_session_a_higher_floor_an_added_cell_or_a_drained_one() {
        assert_eq!(verdicts(), [true, false, false, false, false]);
    }

    #[test]
    #[cfg(debug_assertions)]
    fn each_planted_bug_lets_one_of_them_through() {
        let bugs = [Bug::StandBelowFloor, Bug::StandForAddedCell, Bug::BorrowFromSealedCell];
        for (lender, bug) in (2..).zip(bugs) {
            planted::plant(Some(bug));
            assert!(verdicts()[lender], "{bug:?}");
        }
    }
}
