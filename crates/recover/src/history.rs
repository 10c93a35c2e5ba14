//! Picks the one history of the cluster that the new generation goes on from.
//!
//! That is the newest map, if it has all that the others have. Otherwise the operator must choose.
//! Only the disks of servers in that history are used.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_wire::control::survey::{Enrolment, Survey};
use huddle_wire::generation::Generation;
use huddle_wire::{Map, ServerId};

use crate::obstacle::Obstacle;

pub(crate) struct History {
    pub map: Arc<Map>,
    /// Every generation that the survey has met or heard of.
    pub met: BTreeSet<Generation>,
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
        let newest = own.clone().filter(goes_on).max_by_key(|it| (it.1.generation(), it.1.version));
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
        Ok(Self { map: Arc::clone(map), met })
    }

    /// Whether the server's disks belong to this history.
    pub fn includes(&self, survey: &Survey) -> bool {
        survey.generation == self.map.generation()
            && survey.map.as_ref().is_none_or(|its| self.map.continues(its))
    }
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
