//! Judges a group by what its disks tell a survey: which has the latest log, and whether that one
//! has every write that was confirmed.
//!
//! It has them all if the disks could form a quorum, or all three seats answer. Those are the two
//! ways in which a group goes on by itself, so a whole group assumes no more than a running one.

use huddle_store::{Disk, LogEntry};
use huddle_wire::ServerId;
use huddle_wire::replica::{ExclusionStage as Stage, Position};
use huddle_wire::seeding::{Condition, DiskSurvey};

use crate::lineage::Past;
use crate::log::recovery;

/// What a disk that no replica has open holds. Nothing is written to it.
pub fn survey(disk: &mut Disk) -> DiskSurvey {
    let stored = recovery::read(disk);
    let last = stored.log.last();
    match stored.state {
        Some(mut state) => {
            if stored.has_gap {
                state.hard.note_gap();
            }
            state.survey(last)
        }
        None if last == Position::default() => DiskSurvey::default(),
        None => DiskSurvey {
            term: last.term,
            last,
            condition: Condition::Partial,
            ..DiskSurvey::default()
        },
    }
}

/// The entries of such a disk that its table lacks.
pub fn unapplied(disk: &mut Disk) -> Vec<LogEntry> {
    let applied = recovery::last_applied(&*disk.table).index;
    let log = recovery::read(disk).log;
    log.after(applied.max(log.trimmed().index)).cloned().collect()
}

/// What a group's disks amount to. The numbers are indexes of what [`judge`] was given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Judgement {
    /// The disk with the latest log; none if all are empty.
    pub latest: Option<usize>,
    /// Whether that disk has every write that the group confirmed.
    pub is_whole: bool,
    /// The disks of another history than that one's. Each may have confirmed writes that it lacks.
    pub rivals: Vec<usize>,
}

/// Judges the disks of one group, each with its server. A holder that answers without a disk must
/// be among them, with an empty survey.
pub fn judge(disks: &[(ServerId, DiskSurvey)]) -> Judgement {
    let disk = |index: usize| &disks[index].1;
    let filled = || (0..disks.len()).filter(|&it| disk(it).condition != Condition::Empty);
    let has_strayed = |index: usize| {
        disk(index).condition == Condition::Stopped
            || filled().any(|other| has_forked(&disks[index], disk(other)))
    };
    let latest = filled().max_by_key(|&it| {
        let DiskSurvey { condition, last, .. } = *disk(it);
        (!has_strayed(it), condition == Condition::Disputed, last, condition == Condition::Sound)
    });
    let Some(chosen) = latest else { return Judgement { latest, is_whole: false, rivals: vec![] } };
    let is_rival = |&index: &usize| {
        index != chosen
            && disk(index).last != disk(chosen).last
            && (has_strayed(index) || disk(chosen).condition == Condition::Disputed)
    };
    let rivals = Vec::from_iter(filled().filter(is_rival));
    // A seeded disk is called sound before it has copied the one that was chosen.
    let is_covered = (have_quorum(disks) || have_all_seats(disks, disk(chosen)))
        && filled().all(|it| disk(it).floor <= disk(chosen).last);
    Judgement { latest, is_whole: is_covered && rivals.is_empty() && !has_strayed(chosen), rivals }
}

/// Whether `disk` could catch up from `chosen` in a running group: it is sound, and of that history.
pub fn follows(disk: &(ServerId, DiskSurvey), chosen: &(ServerId, DiskSurvey)) -> bool {
    disk.1.condition == Condition::Sound
        && matches!(chosen.1.condition, Condition::Sound | Condition::Partial)
        && disk.1.seats == chosen.1.seats
        && disk.1.last <= chosen.1.last
        && !has_forked(disk, &chosen.1)
        && !has_forked(chosen, &disk.1)
}

/// Whether `disk` took entries in a history that `other` shows not to be the group's.
fn has_forked((server, disk): &(ServerId, DiskSurvey), other: &DiskSurvey) -> bool {
    let seat = disk.seats.and_then(|it| it.seat_of(*server));
    let past =
        Past { seat, lineage: &disk.lineage, era: disk.written_era, records: disk.exclusions };
    let missed = (0..3).find(|&seat| past.has_missed_return(seat, other.exclusions));
    past.has_forked(missed, &other.lineage)
}

/// Whether two replicas have joined, count each other, and know of no later process in either seat.
fn have_quorum(disks: &[(ServerId, DiskSurvey)]) -> bool {
    let joined = || {
        let joined = disks.iter().filter(|(_, it)| it.has_joined);
        joined.filter_map(|(server, it)| Some((it.seats?.seat_of(*server)?, it)))
    };
    let is_counted = |seat: usize, own: &DiskSurvey| {
        disks.iter().all(|(_, other)| {
            other.lineage.lives[seat] <= own.lineage.lives[seat]
                && other.seats.is_none_or(|it| Some(it.generation) <= generation(own))
                && (!other.has_joined || other.exclusions[seat].stage == Stage::Included)
        })
    };
    let mut seats = joined().filter(|&(seat, own)| is_counted(seat, own)).map(|(seat, _)| seat);
    seats.next().is_some_and(|first| seats.any(|it| it != first))
}

/// Whether all three holders of the latest seats answer, and at most one of them with a bad disk.
fn have_all_seats(disks: &[(ServerId, DiskSurvey)], chosen: &DiskSurvey) -> bool {
    let known = disks.iter().filter(|(_, it)| it.condition != Condition::Empty);
    let latest = known.filter_map(|(_, it)| it.seats).max_by_key(|it| it.generation);
    let Some(seats) = latest.or(chosen.seats) else { return false };
    let of = |holder: ServerId| disks.iter().filter(move |it| it.0 == holder).map(|it| &it.1);
    let is_sound = |it: &DiskSurvey| it.condition == Condition::Sound && it.seats == Some(seats);
    let sound = seats.servers.into_iter().filter(|&it| of(it).any(is_sound)).count();
    // Until a successor has taken its seat up, the former holder's disk is one of the three.
    let is_settled = seats.change.is_none_or(|change| {
        disks.iter().any(|(_, it)| it.lineage.taken_up >= seats.generation)
            || of(change.former).any(|it| it.condition == Condition::Sound)
    });
    seats.servers.into_iter().all(|it| of(it).next().is_some()) && sound >= 2 && is_settled
}

fn generation(disk: &DiskSurvey) -> Option<u64> {
    disk.seats.map(|it| it.generation)
}
