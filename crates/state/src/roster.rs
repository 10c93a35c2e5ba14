//! The sessions that may hold copies of the cell's items, and the fences that it has saved.
//!
//! Invariant: no fence is ever taken back. `huddle-copies` says what they are for.

use std::collections::BTreeMap;

use huddle_copies::{Fences, Member, RosterChange};
use huddle_store::Table;
use huddle_wire::RouterId;
use huddle_wire::copies::Fence;
use huddle_wire::vouching::Naming;

use super::layout::{self, Section};

#[derive(Debug)]
pub struct Roster {
    members: BTreeMap<RouterId, Member>,
    /// Those of the servers among them.
    namings: BTreeMap<RouterId, Naming>,
    pub fences: Fences,
}

impl Roster {
    pub(super) fn load(table: &dyn Table) -> Self {
        let mut fences = Fences::default();
        for (counter, (number, _)) in layout::load_all::<_, (u32, u64)>(table, Section::Fences) {
            fences.add(Fence { counter, number });
        }
        Self {
            members: layout::load_all(table, Section::Roster),
            namings: layout::load_all(table, Section::Namings),
            fences,
        }
    }

    pub fn members(&self) -> impl Iterator<Item = (Member, Option<Naming>)> {
        self.members.iter().map(|(holder, &member)| (member, self.namings.get(holder).copied()))
    }

    pub(super) fn apply(&mut self, table: &mut dyn Table, index: u64, change: RosterChange) {
        if let Some(fence) = change.fence()
            && self.fences.add(fence)
        {
            layout::save(table, Section::Fences, fence.counter, &(fence.number, index));
        }
        if let RosterChange::Name(member, naming) = change {
            self.namings.insert(member.session.holder, naming);
            layout::save(table, Section::Namings, member.session.holder, &naming);
        }
        match change {
            RosterChange::Join(member) | RosterChange::Name(member, _) => {
                self.members.insert(member.session.holder, member);
                layout::save(table, Section::Roster, member.session.holder, &member);
            }
            RosterChange::Leave(session) | RosterChange::Expel(session)
                if self.members.get(&session.holder).is_some_and(|it| it.session == session) =>
            {
                self.members.remove(&session.holder);
                layout::remove(table, Section::Roster, session.holder);
                if self.namings.remove(&session.holder).is_some() {
                    layout::remove(table, Section::Namings, session.holder);
                }
            }
            _ => {}
        }
    }
}
