//! Gives each cell its verdict, and picks the disks that it goes on from.

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_replica::{follows, judge};
use huddle_wire::control::survey::{CellDisk, Source, Survey, TableSurvey};
use huddle_wire::replica::Position;
use huddle_wire::seeding::{Condition, DiskSurvey};
use huddle_wire::{CellId, Map, Seats, ServerId};

use crate::obstacle::Obstacle;

/// What a recovery can save of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every write that it confirmed.
    Whole,
    /// What its latest disk has. Nobody can know what only the silent ones had.
    Salvaged {
        /// The server with that disk.
        from: ServerId,
        /// The disk has every write that was confirmed before then, if it knows.
        complete_at: Option<UnixMillis>,
        /// How many of the cell's three servers answer with a sound disk.
        sound_disks: usize,
    },
    /// Nothing.
    Lost,
}

impl Verdict {
    /// What plans call it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Whole => "whole",
            Self::Salvaged { .. } => "salvaged",
            Self::Lost => "lost",
        }
    }
}

/// A cell, as the surveys show it.
pub(crate) struct Judged {
    pub cell: CellId,
    pub verdict: Verdict,
    /// The latest seats that any map or disk has.
    pub seats: Seats,
    /// The disks that it goes on from. Their servers must get seats.
    pub kept: BTreeMap<ServerId, Source>,
    /// The end of the latest of their logs.
    pub floor: Position,
    /// What that disk's table says.
    pub table: TableSurvey,
}

type Disks = Vec<(ServerId, CellDisk)>;

/// Judges each cell of `map`, by the `surveys` of its history. A cell that has no disk among those goes on
/// from the last of the `earlier` generations that has one. No server's disks are kept for two cells.
pub(crate) fn judge_cells(
    map: &Map,
    surveys: &[&Survey],
    earlier: &BTreeMap<u32, Vec<&Survey>>,
    keep: &[ServerId],
) -> Result<Vec<Judged>, Obstacle> {
    let cells = Vec::from_iter(map.live_cells().map(|(cell, entry)| {
        let disks = disks_of(cell, map, surveys);
        let known = disks.iter().filter_map(|(_, disk)| disk.log.seats);
        let seats = known.chain([entry.seats]).max_by_key(|it| it.generation);
        (cell, seats.unwrap_or(entry.seats), disks)
    }));
    // A former holder's disk is used only if its server has none that its present cell needs.
    let mut claims = BTreeMap::new();
    for (cell, seats, disks) in &cells {
        let holders = disks.iter().filter(|(server, _)| seats.servers.contains(server));
        claims.extend(holders.map(|&(server, _)| (server, *cell)));
    }
    let answering = BTreeSet::from_iter(surveys.iter().map(|it| it.server.id));
    let mut judged = Vec::new();
    for (cell, seats, disks) in cells {
        let unclaimed = |mut disks: Disks| {
            disks.retain(|(server, _)| claims.get(server).is_none_or(|&it| it == cell));
            disks
        };
        let mut disks = unclaimed(disks);
        // No rule shows that a former holder's disk is the better one, but the operator may know.
        let is_wanted =
            |server: &ServerId| keep.contains(server) && !seats.servers.contains(server);
        if disks.iter().any(|(server, _)| is_wanted(server)) {
            disks.retain(|(server, _)| is_wanted(server));
        }
        let verdict = match keep_whole(cell, seats, &disks, &answering) {
            Some(whole) => whole,
            None => {
                let older = earlier.values().rev().map(|it| unclaimed(disks_of(cell, map, it)));
                // Their servers may have run on, unaware of what later generations confirmed.
                let older = older.map(|mut disks| {
                    disks.iter_mut().for_each(|(_, disk)| disk.log.complete_at = None);
                    disks
                });
                let latest = [disks].into_iter().chain(older).find(|it| !it.is_empty());
                salvage(cell, seats, &latest.unwrap_or_default(), keep)?
            }
        };
        claims.extend(verdict.kept.keys().map(|&server| (server, cell)));
        judged.push(verdict);
    }
    Ok(judged)
}

/// The disks of `cell` that have entries, except those of a history that the map has given up.
fn disks_of(cell: CellId, map: &Map, surveys: &[&Survey]) -> Disks {
    let all = surveys.iter().flat_map(|it| it.disks.iter().map(|&disk| (it.server.id, disk)));
    let counts = |(_, disk): &(_, CellDisk)| {
        disk.cell == cell
            && disk.log.last.index > 0
            && !map.losses.has_left_behind(cell, disk.log.term)
    };
    all.filter(counts).collect()
}

fn keep_whole(
    cell: CellId,
    seats: Seats,
    disks: &Disks,
    answering: &BTreeSet<ServerId>,
) -> Option<Judged> {
    let current = Vec::from_iter(disks.iter().filter(|(_, it)| it.source == Source::Current));
    let is_empty = |server: &ServerId| current.iter().all(|(other, _)| other != server);
    let empty = seats.servers.into_iter().filter(|it| answering.contains(it) && is_empty(it));
    let logs = current.iter().map(|(server, disk)| (*server, disk.log));
    let judgement = judge(&Vec::from_iter(logs.chain(empty.map(|it| (it, DiskSurvey::default())))));
    let is_careless = planted::is_on(Bug::WholeFromOneDisk);
    let &(chosen, latest) =
        current[judgement.latest.filter(|_| judgement.is_whole || is_careless)?];

    let sound = current.iter().filter(|(server, disk)| {
        seats.servers.contains(server) && disk.log.condition == Condition::Sound
    });
    let sound = Vec::from_iter(sound.map(|&&(server, _)| server));
    // Disks that have missed two changes of seats show nothing of what their successors did.
    if sound.len() < 2 && !is_careless {
        return None;
    }
    let kept = [chosen].into_iter().chain(sound.into_iter().filter(|&it| it != chosen)).take(3);
    let kept = kept.map(|server| (server, Source::Current)).collect();
    let (floor, table) = (latest.log.last, latest.table);
    Some(Judged { cell, verdict: Verdict::Whole, seats, kept, floor, table })
}

fn salvage(
    cell: CellId,
    seats: Seats,
    disks: &Disks,
    keep: &[ServerId],
) -> Result<Judged, Obstacle> {
    let judge = |disks: &Disks| judge(&Vec::from_iter(disks.iter().map(|it| (it.0, it.1.log))));
    let (mut disks, all) = (disks.clone(), disks);
    // No other disk could follow the log of one that has lost items, so that is the last resort.
    if disks.iter().any(|it| it.1.table.lost_items == 0) {
        disks.retain(|it| it.1.table.lost_items == 0);
    }
    let mut judgement = judge(&disks);
    if let Some((latest, &rival)) = judgement.latest.zip(judgement.rivals.first()) {
        let servers = [disks[latest].0, disks[rival].0];
        disks.retain(|(server, _)| keep.contains(server));
        judgement = judge(&disks);
        let is_named =
            |&rival: &usize| Some(disks[rival].0) == judgement.latest.map(|it| disks[it].0);
        if disks.is_empty() || !judgement.rivals.iter().all(is_named) {
            return Err(Obstacle::TwoHistories { cell: Some(cell), servers });
        }
    }
    let Some((from, disk)) = judgement.latest.map(|it| disks[it]) else {
        let (kept, floor, table) = Default::default();
        return Ok(Judged { cell, verdict: Verdict::Lost, seats, kept, floor, table });
    };
    let is_sound = |&holder: &ServerId| {
        all.iter().any(|&(server, CellDisk { source, log, .. })| {
            (server, source, log.condition) == (holder, Source::Current, Condition::Sound)
                && log.seats == Some(seats)
                && log.floor <= disk.log.last
        })
    };
    let sound_disks = seats.servers.into_iter().filter(is_sound).count();
    let verdict = Verdict::Salvaged { from, complete_at: disk.log.complete_at, sound_disks };
    // They are all that the cell has left, should the chosen disk fail before it has been copied.
    let behind = disks.iter().filter(|&&(server, it)| {
        it.source == Source::Current
            && seats.servers.contains(&server)
            && server != from
            && follows(&(server, it.log), &(from, disk.log))
    });
    let behind = behind.take(2).map(|&(server, it)| (server, it.source));
    let kept = behind.chain([(from, disk.source)]).collect();
    Ok(Judged { cell, verdict, seats, kept, floor: disk.log.last, table: disk.table })
}
