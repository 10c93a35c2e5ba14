//! The routers that are enrolled in the cell, and its bans (`huddle_wire::enrolment`).
//!
//! Invariants: the floor never falls. Within a generation, neither does a standing or a ban.

use std::collections::BTreeMap;

use huddle_base::planted::{self, Bug};
use huddle_store::Table;
use huddle_wire::enrolment::{Ban, Named, ROUTERS_MAX, Standing};
use huddle_wire::generation::Generation;
use huddle_wire::{RouterId, ServerId};
use serde::{Deserialize, Serialize};

use super::layout::{self, Section};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    pub standing: Standing,
    pub name: String,
}

/// One log entry. Its parts take effect in this order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoutersCommand {
    /// The leader's. No router or holder outlasts a generation.
    pub generation: Generation,
    pub floor: u32,
    pub bans: Vec<Ban>,
    pub enrols: BTreeMap<RouterId, Enrolled>,
    /// These have withdrawn, or an operator has said that they are off.
    pub removes: Vec<RouterId>,
    /// So many cells all have this epoch as their floor.
    pub reached: Standing,
}

#[derive(Debug, Default)]
pub struct Routers {
    header: Header,
    enrolled: BTreeMap<RouterId, Enrolled>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Header {
    generation: Generation,
    floor: u32,
    /// Each with the entry that logged it.
    bans: BTreeMap<ServerId, (u64, u64)>,
}

impl Enrolled {
    /// Whether no cell would let the router rely on this any more.
    pub fn is_dismissed_by(&self, reached: Standing) -> bool {
        self.standing.epoch < reached.epoch
            && (self.standing.cells <= reached.cells || planted::is_on(Bug::ForgetWithoutAddedCell))
    }
}

impl Routers {
    pub fn load(table: &dyn Table) -> Self {
        let header = layout::load(table, Section::Bans, ()).unwrap_or_default();
        Self { header, enrolled: layout::load_all(table, Section::Routers) }
    }

    pub fn floor(&self) -> u32 {
        self.header.floor
    }

    /// The roster of that generation.
    pub fn all(&self, generation: Generation) -> impl Iterator<Item = (RouterId, &Enrolled)> {
        let all = (self.header.generation == generation).then_some(&self.enrolled);
        all.into_iter().flatten().map(|(&router, it)| (router, it))
    }

    pub fn named(&self, generation: Generation) -> Named {
        self.all(generation).map(|(router, it)| (router, it.name.clone())).collect()
    }

    pub fn get(&self, generation: Generation, router: RouterId) -> Option<&Enrolled> {
        self.enrolled.get(&router).filter(|_| self.header.generation == generation)
    }

    /// The bans of that generation, each with the entry that logged it.
    pub fn bans(&self, generation: Generation) -> impl Iterator<Item = (Ban, u64)> {
        let all = (self.header.generation == generation).then_some(&self.header.bans);
        let ban = |(&holder, &(through, index))| (Ban { holder, through }, index);
        all.into_iter().flatten().map(ban)
    }

    /// The last session of `holder` that is banned, and the entry that logged that.
    pub fn ban_of(&self, generation: Generation, holder: ServerId) -> Option<(u64, u64)> {
        self.header.bans.get(&holder).copied().filter(|_| self.header.generation == generation)
    }

    pub(super) fn apply(&mut self, table: &mut dyn Table, index: u64, command: RoutersCommand) {
        let before = self.header.clone();
        for router in self.take(index, command) {
            match self.enrolled.get(&router) {
                Some(enrolled) => layout::save(table, Section::Routers, router, enrolled),
                None => layout::remove(table, Section::Routers, router),
            }
        }
        if self.header != before {
            layout::save(table, Section::Bans, (), &self.header);
        }
    }

    /// Applies an entry in memory only, and returns the routers that it may have changed.
    pub fn take(&mut self, index: u64, command: RoutersCommand) -> Vec<RouterId> {
        let RoutersCommand { generation, floor, bans, enrols, removes, reached } = command;
        let (header, mut changed) = (&mut self.header, Vec::new());
        if std::mem::replace(&mut header.generation, generation) != generation {
            header.bans.clear();
            changed.extend(std::mem::take(&mut self.enrolled).into_keys());
        }
        header.floor = header.floor.max(floor);
        for Ban { holder, through } in bans {
            if header.bans.get(&holder).is_none_or(|it| it.0 < through) {
                header.bans.insert(holder, (through, index));
            }
        }
        for (router, Enrolled { standing, name }) in enrols {
            let known = self.enrolled.get(&router).map(|it| it.standing);
            if known.is_some() || self.enrolled.len() < ROUTERS_MAX {
                let standing = standing.with(known.unwrap_or_default());
                self.enrolled.insert(router, Enrolled { standing, name });
                changed.push(router);
            }
        }
        changed.extend(removes.into_iter().filter(|it| self.enrolled.remove(it).is_some()));
        let dismissed = self.enrolled.extract_if(.., |_, it| it.is_dismissed_by(reached));
        changed.extend(dismissed.map(|it| it.0));
        changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enrolling(routers: &[(u64, u32, u16)]) -> RoutersCommand {
        let enrolled = |&(router, epoch, cells): &(u64, u32, u16)| {
            (
                RouterId(router),
                Enrolled { standing: Standing { epoch, cells }, name: String::new() },
            )
        };
        RoutersCommand { enrols: routers.iter().map(enrolled).collect(), ..Default::default() }
    }

    fn left_once_three_cells_have_a_floor() -> Vec<u64> {
        let mut routers = Routers::default();
        routers.take(1, enrolling(&[(1, 0, 3), (2, 0, 4), (3, 1, 3)]));
        routers.take(2, enrolling(&[(2, 0, 3), (3, 0, 3)]));
        let reached = Standing { epoch: 1, cells: 3 };
        routers.take(3, RoutersCommand { reached, ..Default::default() });
        routers.all(Generation::FIRST).map(|it| it.0.0).collect()
    }

    #[test]
    fn a_router_is_kept_until_all_the_cells_that_it_ever_named_have_passed_its_highest_epoch() {
        assert_eq!(left_once_three_cells_have_a_floor(), [2, 3]);
        planted::plant(Some(Bug::ForgetWithoutAddedCell));
        assert!(left_once_three_cells_have_a_floor() == [3] || !cfg!(debug_assertions));
    }

    #[test]
    fn a_generation_begins_with_the_floor_and_without_routers_or_bans() {
        let (mut routers, generation) = (Routers::default(), Generation { count: 1, id: 9 });
        let bans = vec![Ban { holder: ServerId(4), through: 7 }];
        routers.take(1, RoutersCommand { bans, floor: 2, ..enrolling(&[(1, 2, 3)]) });
        for command in [None, Some(RoutersCommand { generation, ..Default::default() })] {
            command.map(|it| routers.take(2, it));
            assert_eq!(routers.all(generation).count() + routers.bans(generation).count(), 0);
            assert_eq!(routers.floor(), 2);
        }
    }
}
