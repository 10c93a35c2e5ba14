//! Picks the one history of the cluster that the new generation goes on from.
//!
//! That is the newest map, if it has all that the others have. Otherwise the operator must choose.
//! Only the disks of servers in that history are used, or in a generation that it went on from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_wire::control::survey::{CellDisk, Enrolment, Survey};
use huddle_wire::generation::{Ancestry, Generation};
use huddle_wire::recovery::Losses;
use huddle_wire::seeding::SEED_TERM_GAP;
use huddle_wire::{CellId, Map, ServerId};

use crate::obstacle::Obstacle;

pub(crate) struct History {
    pub map: Arc<Map>,
    /// Every generation that the survey has met or heard of.
    pub met: BTreeSet<Generation>,
    /// Whether it goes on from an interrupted run, and not from the run that took its place.
    pub passes_over_rerun: bool,
}

impl History {
    /// The history that goes on from the maps of the servers in `keep`, or else from all.
    pub fn choose(surveys: &[Survey], keep: &[ServerId]) -> Result<Self, Obstacle> {
        let own = surveys.iter().filter_map(|it| Some((it.server.id, it.map.as_ref()?)));
        let map_of = |&server: &ServerId| {
            own.clone().find(|it| it.0 == server).ok_or(Obstacle::NothingToKeep(server))
        };
        let kept = keep.iter().map(map_of).collect::<Result<Vec<_>, _>>()?;
        let goes_on = |(_, map): &(_, &Arc<Map>)| kept.first().is_none_or(|it| map.continues(it.1));
        let newest =
            own.clone().filter(goes_on).max_by_key(|it| (it.1.generation().count, it.1.version));
        let (owner, map) = newest.ok_or(Obstacle::NoMap)?;

        let fork = match kept.is_empty() {
            true => surveys.iter().find(|it| !has_followed(map, it)).map(|it| it.server.id),
            false => kept.iter().find(|it| !map.continues(it.1)).map(|it| it.0),
        };
        if let Some(other) = fork {
            return Err(Obstacle::TwoHistories { cell: None, servers: [owner, other] });
        }
        let ancestries = surveys.iter().flat_map(maps_of).map(|map| &map.ancestry);
        let heard_of = ancestries.flat_map(|it| it.ancestors.iter().chain([&it.generation]));
        let met = heard_of.copied().chain(surveys.iter().map(|it| it.generation)).collect();
        let is_own = |it: Generation| it == map.generation() || map.ancestry.descends_from(it);
        let passes_over_rerun = surveys.iter().flat_map(maps_of).any(|other| {
            let Ancestry { generation, ancestors, .. } = &other.ancestry;
            let mut foreign = ancestors.iter().chain([generation]).filter(|&&it| !is_own(it));
            foreign.any(|rerun| ancestors.iter().any(|&it| it.count == rerun.count && is_own(it)))
        });
        Ok(Self { map: Arc::clone(map), met, passes_over_rerun })
    }

    /// Whether the server's disks belong to this history.
    pub fn includes(&self, survey: &Survey) -> bool {
        survey.generation == self.map.generation()
            && survey.map.as_ref().is_none_or(|its| self.map.continues(its))
    }

    /// The servers from whose disks a cell may be salvaged, by the count of the generation that wrote those.
    pub fn earlier<'a>(&self, surveys: &'a [Survey]) -> BTreeMap<u32, Vec<&'a Survey>> {
        let mut earlier = BTreeMap::<_, Vec<_>>::new();
        for survey in surveys {
            let is_safe = |it: &Origin| self.went_on_from(it) && !self.may_outdo_others(survey, it);
            if let Some(origin) = Origin::all_of(survey).into_iter().find(is_safe) {
                earlier.entry(origin.count).or_default().push(survey);
            }
        }
        earlier
    }

    /// A generation also descends from histories that it has passed over. None was, if each count since has
    /// added its own mend to the losses. Another ancestor with the same count must be an interrupted run that
    /// the earlier generation knew of.
    fn went_on_from(&self, earlier: &Origin) -> bool {
        let (ancestry, theirs) = (&self.map.ancestry, earlier.ancestry);
        let since = self.map.losses.cells.strip_prefix(earlier.losses);
        let mends = since.into_iter().flatten().filter(|&&it| it == Losses::SALVAGE).count();
        let mut alike = ancestry.ancestors.iter().filter(|it| it.count == earlier.count);
        let is_unbroken = earlier.count as usize + mends == ancestry.generation.count as usize
            && mends > 0
            && alike.all(|&it| it == theirs.generation || theirs.descends_from(it));
        ancestry.descends_from(theirs.generation) && (is_unbroken || earlier.count == 0)
    }

    /// A cell that has served from a salvaged disk since then may own items that it had given to one of
    /// these disks. Their older values would have the higher epochs.
    fn may_outdo_others(&self, survey: &Survey, earlier: &Origin) -> bool {
        let losses = &self.map.losses;
        self.map.ancestry.salvaged.iter().any(|(&cell, &serial)| {
            let has_served = losses.step.is_none() || serial < losses.serial();
            serial as usize > earlier.losses.len()
                && has_served
                && survey.disks.iter().any(|disk| disk.cell != cell)
        })
    }
}

/// A generation whose history a server's disks have.
struct Origin<'a> {
    count: u32,
    losses: &'a [CellId],
    /// That of the server's own map.
    ancestry: &'a Ancestry,
}

impl<'a> Origin<'a> {
    /// The server's own generation. The one before is another, if its disks have had no entry since.
    fn all_of(survey: &'a Survey) -> Vec<Self> {
        let Some(Map { ancestry, losses, .. }) = survey.map.as_deref() else { return Vec::new() };
        let (count, losses) = (ancestry.generation.count, &losses.cells[..]);
        let is_unused =
            |it: &CellDisk| it.log.last.term / SEED_TERM_GAP < it.log.term / SEED_TERM_GAP;
        let own_mend = losses.iter().rposition(|&it| it == Losses::SALVAGE);
        let before =
            count.checked_sub(1).zip(own_mend).filter(|_| survey.disks.iter().all(is_unused));
        let before = before.map(|(count, end)| Self { count, losses: &losses[..end], ancestry });
        [Self { count, losses, ancestry }].into_iter().chain(before).collect()
    }
}

/// The surveys, and what those with a disk that was set aside would have said before that.
pub(crate) fn with_disks_set_aside(surveys: &[Survey]) -> Vec<Survey> {
    let before = surveys.iter().filter_map(|survey| {
        let (disk, map) = survey.set_aside.clone()?;
        Some(Survey {
            generation: map.generation(),
            map: Some(map),
            disks: vec![disk],
            ..survey.clone()
        })
    });
    surveys.iter().cloned().chain(before).collect()
}

/// A server's own map, and that of the generation which has left it behind.
pub(crate) fn maps_of(survey: &Survey) -> impl Iterator<Item = &Arc<Map>> {
    let later = match &survey.enrolment {
        Enrolment::LeftBehind(map) => Some(map),
        _ => None,
    };
    survey.map.iter().chain(later)
}

/// Whether `map` comes after all that the server knows.
fn has_followed(map: &Map, survey: &Survey) -> bool {
    let descends = |generation| map.ancestry.descends_from(generation);
    (survey.generation == map.generation() || descends(survey.generation))
        && maps_of(survey).all(|its| map.continues(its) || descends(its.generation()))
}
