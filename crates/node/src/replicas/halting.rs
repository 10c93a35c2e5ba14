//! The replicas' part in a recovery: telling what the disks hold, halting, and starting from seeds.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_base::{Time, probe};
use huddle_cell::{survey_routers, survey_table};
use huddle_coordinator::write_rebuilt_state;
use huddle_replica::{Config, Replica};
use huddle_store::{Disk, Table};
use huddle_wire::control::survey::{CellDisk, Enrolment, Source, TableSurvey};
use huddle_wire::enrolment::Named;
use huddle_wire::generation::Generation;
use huddle_wire::seeding::{Condition, Seed};
use huddle_wire::{CellId, Group, Map};

use super::Replicas;
use crate::Storage;

impl Replicas {
    /// Whether a recovery has stopped this server in its generation.
    pub fn are_stopped(&self) -> bool {
        !self.enrolment.locks().is_empty() || matches!(self.enrolment, Enrolment::LeftBehind(_))
    }

    /// Stops every replica, and returns once no restart can undo that.
    pub fn stop(&mut self, now: Time, enrolment: Enrolment) {
        self.storage.sync_enrolment(&enrolment);
        self.enrolment = enrolment;
        self.surveyed.retain(|_, found| found.is_some());
        drop(self.coordinator.take().map(|it| it.into_replica(&mut self.last_words)));
        (self.former_host, self.former_seat) = (None, None);
        self.understudy = None;
        // It stays open, since opening a large table takes long.
        if let Some(seat) = self.seat.take() {
            self.halted.insert((seat.id, seat.cell.into_replica(&mut self.last_words))).1.halt(now);
        }
    }

    /// Lets a halted replica finish its writes, and says whether it has.
    pub fn come_to_rest(&mut self, now: Time) -> bool {
        let Some((_, replica)) = &mut self.halted else { return true };
        replica.advance(now);
        while replica.poll_event().is_some() {}
        replica.is_at_rest()
    }

    /// Whether it has a disk of any cell.
    pub fn has_cell_disks(&self) -> bool {
        self.disks.iter().any(|&group| group != Group::Coordinator)
    }

    /// What its disks of cells hold. `map` is its own, or the one that a folder without an identity has.
    pub fn survey(&mut self, map: Option<&Map>) -> Vec<CellDisk> {
        let generation = map.map_or(self.storage.generation(), Map::generation);
        let mut all = Vec::new();
        for group in self.disks.clone() {
            let Group::Cell(cell) = group else { continue };
            let current = match self.open_replica(cell) {
                Some(replica) => {
                    let log = replica.survey();
                    let table = survey_table(cell, replica.table(), generation, log.term);
                    Some(CellDisk { cell, source: Source::Current, log, table })
                }
                None => self.survey_closed(cell, Source::Current, generation),
            };
            // A replacement that has caught up is the better of the two.
            let is_replaced = current.is_some_and(|it| it.log.condition == Condition::Sound);
            all.extend(current);
            if !is_replaced {
                all.extend(self.survey_closed(cell, Source::Damaged, generation));
            }
        }
        all
    }

    /// Who is enrolled on the current ones. Call it after [`Self::survey`].
    pub fn survey_rosters(&self, map: Option<&Map>) -> BTreeMap<CellId, Named> {
        let generation = map.map_or(self.storage.generation(), Map::generation);
        let roster = |&group: &Group| {
            let Group::Cell(cell) = group else { return None };
            let open = self.open_replica(cell);
            let open = open.map(|it| survey_routers(it.table(), it.unapplied(0), generation));
            Some((cell, open.or_else(|| self.surveyed_rosters.get(&cell).cloned())?))
        };
        self.disks.iter().filter_map(roster).collect()
    }

    /// A disk of one of the cells of `map` that it set aside as it entered that generation, and its map before.
    pub fn survey_set_aside(&mut self, map: &Map) -> Option<(CellDisk, Arc<Map>)> {
        map.live_cells().find_map(|(cell, _)| {
            let before = self.storage.map_before(cell)?;
            let disk = self.survey_closed(cell, Source::SetAside, before.generation())?;
            (disk.log.last.index > 0).then(|| (disk, Arc::new(before)))
        })
    }

    fn open_replica(&self, cell: CellId) -> Option<&Replica> {
        let seated = self.seat.iter().map(|seat| (seat.id, seat.cell.replica()));
        let others = self.former_seat.iter().chain(&self.halted).map(|(id, it)| (*id, it));
        let copy = self.understudy.iter().map(|(id, it)| (*id, it.replica()));
        seated.chain(others).chain(copy).find(|&(id, _)| id == cell).map(|(_, replica)| replica)
    }

    fn survey_closed(
        &mut self,
        cell: CellId,
        source: Source,
        generation: Generation,
    ) -> Option<CellDisk> {
        if let Some(&known) = self.surveyed.get(&(cell, source)) {
            return known;
        }
        // The plan names a damaged disk even if nothing of it can be read.
        let (is_damaged, (log, table)) = (source == Source::Damaged, Default::default());
        let mut found = (is_damaged && self.storage.has_kept_disk(Group::Cell(cell)))
            .then_some(CellDisk { cell, source, log, table });
        self.storage.inspect(cell, source, &mut |disk: &mut Disk| {
            let mut log = huddle_replica::survey(disk);
            // That time was saved with entries which may no longer be readable.
            log.complete_at.take_if(|_| is_damaged);
            // It is shown only once all of it has been checked.
            let table = survey_table(cell, &*disk.table, generation, log.term);
            let table = TableSurvey { is_unchecked: false, ..table };
            found = Some(CellDisk { cell, source, log, table });
            if source == Source::Current {
                let unapplied = huddle_replica::unapplied(disk);
                let roster = survey_routers(&*disk.table, unapplied.iter(), generation);
                self.surveyed_rosters.insert(cell, roster);
            }
        });
        if let Some(disk) = found.as_mut().filter(|_| is_damaged) {
            disk.table.lost_items = self.storage.lost_keys(cell).len() as u64;
        }
        self.surveyed.insert((cell, source), found);
        found
    }

    /// What the replica of `group` starts from, while its disk may still lack that.
    pub(super) fn charter_seed(&self, group: Group) -> Option<Seed> {
        let Enrolment::Entering(charter) = &self.enrolment else { return None };
        let me = self.config.server.id;
        charter.seeds.get(&group).filter(|seed| seed.seats.servers.contains(&me)).copied()
    }

    /// Opens a disk, and gives it `seed` unless it has that. The coordinator's starts from the map.
    pub(super) fn open_seeded(
        &mut self,
        now: Time,
        group: Group,
        config: Config,
        seed: &Seed,
    ) -> Replica {
        if let Some(charter) = self.enrolment.charter().filter(|_| group == Group::Coordinator) {
            let fill = |table: &mut dyn Table| write_rebuilt_state(charter.map.clone(), table);
            return Replica::from_seeded_table(config, self.storage.open(group), seed, now, fill);
        }
        let halted = self.halted.take().map(|(_, replica)| replica);
        let mut replica =
            halted.unwrap_or_else(|| Replica::new(config, self.storage.open(group), now));
        replica.seed(now, seed);
        replica.resume(now);
        replica
    }

    /// Forgets the seeds once they are synced. A disk that is emptied later must not pass for seeded.
    pub fn note_seeded(&mut self) {
        if let Enrolment::Entering(charter) = &self.enrolment
            && self.each().all(|(_, replica)| replica.is_at_rest())
        {
            self.enrolment = Enrolment::Entered(charter.clone());
            self.storage.sync_enrolment(&self.enrolment);
        }
    }
}

/// Takes a folder into the generation of `map`. It keeps the disk of one cell, if any, and sets those of
/// all others aside. After a crash it may be repeated, for as long as the folder has its old generation.
pub(crate) fn change_generation(
    storage: &mut dyn Storage,
    map: &Map,
    keeps: Option<(CellId, Source)>,
) {
    probe::hit("node: entered a generation");
    let returning =
        keeps.filter(|it| it.1 == Source::SetAside && storage.map_before(it.0).is_some());
    for group in storage.groups() {
        match (group, keeps) {
            (Group::Coordinator, _) => storage.discard(group),
            (Group::Cell(cell), Some((kept, Source::Damaged))) if cell == kept => {
                storage.salvage(cell)
            }
            (Group::Cell(cell), Some((kept, _))) if cell == kept && returning.is_none() => {}
            (Group::Cell(cell), _) => storage.set_aside(cell, map.generation()),
        }
    }
    returning.into_iter().for_each(|(cell, _)| storage.bring_back(cell));
    storage.save_generation(map.generation());
}
