//! A plan in an operator's words.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, UNIX_EPOCH};

use huddle_base::UnixMillis;
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::{CellStage, ServerId};

use crate::plan::{CellPlan, Plan};
use crate::verdicts::Verdict;

/// The last second of the year 9999. A later time has no usual form.
const SECONDS_MAX: i64 = 253_402_300_799;

impl Display for Plan {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (answering, silent) = (self.answering.len(), self.silent.len());
        let generation = self.map.generation();
        write!(formatter, "{answering} of {} servers answer", answering + silent)?;
        writeln!(formatter, ". The cluster is in generation {generation}.")?;
        if silent > 0 {
            writeln!(formatter, "No answer from {}.", servers(&self.silent))?;
        }
        self.write_cells(formatter)?;
        self.write_servers(formatter)?;
        self.write_settings(formatter)
    }
}

impl Plan {
    fn write_cells(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (whole, damaged): (Vec<_>, Vec<_>) =
            self.cells.iter().partition(|it| it.verdict == Verdict::Whole);
        writeln!(formatter)?;
        if !whole.is_empty() {
            let cells = named("cell", whole.iter().map(|it| it.cell.0.into()));
            writeln!(formatter, "WHOLE     {cells}: nothing is lost.")?;
        }
        for cell in &damaged {
            let is_new = self.map.cell(cell.cell).is_some_and(|it| it.stage == CellStage::New);
            if is_new && cell.verdict == Verdict::Lost {
                writeln!(
                    formatter,
                    "LOST      cell {}: it was being added, and no server that answers has seen it start.",
                    cell.cell
                )?;
            } else {
                write_loss(formatter, cell)?;
            }
        }
        for CellPlan { cell, .. } in self.cells.iter().filter(|it| it.is_rolled_back) {
            writeln!(
                formatter,
                "OLD       the disks of cell {cell}: they have already lost its later writes. If later \
                 folders exist, start its servers on those instead."
            )?;
        }
        for (server, cell) in &self.damaged {
            writeln!(
                formatter,
                "DAMAGED   the disk of cell {cell} on server {server}: it may lack writes of any age."
            )?;
        }
        damaged.iter().try_for_each(|it| write_lost_keys(formatter, it))?;
        if !damaged.is_empty() {
            writeln!(
                formatter,
                "A transaction that had a key in a salvaged or lost cell may have taken effect only \
                 in part."
            )?;
        }
        let has = |word| damaged.iter().any(|it| it.verdict.word() == word);
        if has("salvaged") {
            writeln!(
                formatter,
                "A salvaged disk's last writes take effect, even if their clients were told that they had failed."
            )?;
        }
        if has("salvaged") && has("lost") {
            writeln!(
                formatter,
                "An item that had moved from a salvaged cell to a lost one may return with its older value."
            )?;
        }
        // It may have been removed unawares, and no change of the map has waited for it since.
        let is_drained = |it: &&CellPlan| {
            it.items == Some(0)
                && self.map.cell(it.cell).is_some_and(|it| it.stage == CellStage::Draining)
        };
        if whole.iter().all(is_drained) {
            let save = if whole.is_empty() { "" } else { " but what was drained" };
            writeln!(
                formatter,
                "No cell is whole{save}, so these servers' map may be old. Any cell that it lacks is lost too."
            )?;
        }
        let mend = match damaged.is_empty() {
            true => {
                "They serve again at once, while the cluster goes through all its keys. If a cell was \
                 restored from old disks, the keys that it has forgotten then become absent."
            }
            false => {
                "Whole cells serve again at once. The other keys wait until the cluster has gone \
                 through all its keys."
            }
        };
        writeln!(formatter, "{mend}")
    }

    fn write_servers(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter)?;
        for &server in &self.given_up {
            let place = self.map.server(server).map_or("", |it| &it.peer_address);
            writeln!(formatter, "MUST STAY STOPPED  server {server} at {place}")?;
        }
        if !self.given_up.is_empty() {
            writeln!(
                formatter,
                "Start those again only on empty folders. If one of them can come back with its \
                 disk, start it now instead, and run this again: less may be lost."
            )?;
        }
        for name in self.silent_routers.values() {
            writeln!(formatter, "SILENT GATEWAY     {name}")?;
        }
        if !self.passed_over.is_empty() {
            writeln!(
                formatter,
                "The verdicts are about the history that is kept. Any key that was written or deleted in \
                 the other may return with an older value."
            )?;
            writeln!(
                formatter,
                "The disks of {} are of another history, and their writes are not used. To go on \
                 from that history instead, add --keep {}.",
                servers(&self.passed_over),
                self.passed_over[0]
            )?;
        }
        for cell in &self.cells {
            if let Some(new) = cell.servers.filter(|&it| it != cell.former_servers) {
                writeln!(formatter, "Cell {} will be on {}.", cell.cell, servers(&new))?;
            }
            if let Some(absent) = cell.absent {
                let cell = cell.cell;
                writeln!(
                    formatter,
                    "Cell {cell} has two copies until server {absent} is replaced."
                )?;
            }
        }
        for (server, cell) in &self.set_aside {
            writeln!(
                formatter,
                "Server {server} sets its disk of cell {cell} aside, and keeps it."
            )?;
        }
        writeln!(formatter, "The coordinator starts anew on {}.", servers(&self.hosts))
    }

    fn write_settings(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let settings = &self.map.settings;
        writeln!(
            formatter,
            "Settings: capacity {} bytes, move budget {}, move price {}, read limit {}, moves {}.",
            self.map.promised.capacity_bytes,
            settings.move_budget,
            settings.move_price,
            settings.read_limit,
            if settings.moves_paused { "paused" } else { "allowed after a minute" },
        )?;
        let service = &self.map.service;
        let removal = service.settings().map(|(name, value)| format!("{name} {value:?}"));
        writeln!(formatter, "Eviction: {}.", removal.join(", "))?;
        match Vec::from_iter(service.users.keys().map(String::as_str)).join(", ").as_str() {
            "" => write!(formatter, "No users are set."),
            names => write!(formatter, "Users: {names}."),
        }
    }
}

fn write_loss(formatter: &mut Formatter<'_>, plan: &CellPlan) -> fmt::Result {
    let CellPlan { cell, items, .. } = plan;
    let Verdict::Salvaged { from, complete_at, sound_disks } = plan.verdict else {
        let count = items.map_or(String::new(), |it| format!(", {it} at the last count"));
        return writeln!(
            formatter,
            "LOST      cell {cell}: no disk with its data answers. All its items are lost{count}, \
             with any that it was moving and that their target hasn't taken yet. Their keys become absent."
        );
    };
    let since = complete_at.map_or("that it lacks".into(), |it| format!("after {}", time(it)));
    write!(
        formatter,
        "SALVAGED  cell {cell}: it goes on from the disk of server {from}. Writes and deletes {since} \
         may be lost, and so may items that moved into the cell later. The disk had \
         {} items at its last checkpoint; those in its log are kept too, as far as that can be read.",
        items.unwrap_or(0)
    )?;
    if sound_disks >= 2 {
        write!(
            formatter,
            " Two of its disks answer, so nothing is lost unless one is an old copy."
        )?;
    }
    writeln!(formatter)
}

fn write_lost_keys(formatter: &mut Formatter<'_>, plan: &CellPlan) -> fmt::Result {
    let CellPlan { cell, lost_items, lost_keys, .. } = plan;
    for key in lost_keys {
        let (database, key) = (Database::of(key).number(), unqualified(key));
        let key = key.escape_ascii();
        writeln!(
            formatter,
            "LOST KEY  \"{key}\" of database {database}, in cell {cell}: its value is damaged, or its last writes relied on a lost key."
        )?;
    }
    let unnamed = lost_items.saturating_sub(lost_keys.len() as u64);
    if unnamed > 0 {
        writeln!(formatter, "So are {unnamed} more of cell {cell}, which its server's log names.")?;
    }
    if *lost_items > 0 {
        writeln!(formatter, "Such a key is deleted, or has an earlier value.")?;
    }
    Ok(())
}

fn time(time: UnixMillis) -> impl Display {
    let seconds = (time.0 / 1000).clamp(0, SECONDS_MAX).unsigned_abs();
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds))
}

fn servers(servers: &[ServerId]) -> String {
    named("server", servers.iter().map(|it| it.0))
}

/// Such as "cells 0-3, 5".
fn named(noun: &str, numbers: impl Iterator<Item = u32>) -> String {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    let runs = numbers.chunk_by(|one, next| next - one == 1).map(|run| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        _ => Vec::from_iter(run.iter().map(u32::to_string)).join(", "),
    });
    let plural = if numbers.len() == 1 { "" } else { "s" };
    format!("{noun}{plural} {}", Vec::from_iter(runs).join(", "))
}
