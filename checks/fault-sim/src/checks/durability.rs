//! Promises 1 and 6: what is applied has been on two disks, and a replica that comes back has all
//! that was applied while it was last there before it takes part again.

use std::collections::BTreeMap;

use huddle_wire::Group;

use super::{Checked, Promise, ensure};
use crate::folder::Folder;

#[derive(Default)]
pub(crate) struct Durability {
    /// The highest index that each server's log has ever had on disk.
    synced: BTreeMap<(Group, usize), u64>,
    /// The highest index that each server has ever applied.
    applied: BTreeMap<(Group, usize), u64>,
}

impl Durability {
    pub fn note_disks(&mut self, server: usize, folder: &Folder) {
        for (&group, disk) in &folder.disks {
            let highest = self.synced.entry((group, server)).or_default();
            *highest = disk.last_synced_index().max(*highest);
        }
    }

    /// The highest index that any server has applied.
    pub fn applied(&self, group: Group) -> u64 {
        self.applied
            .range((group, 0)..=(group, usize::MAX))
            .map(|(_, &index)| index)
            .max()
            .unwrap_or(0)
    }

    /// The group goes on from an earlier state.
    pub fn forget(&mut self, group: Group) {
        self.applied.retain(|key, _| key.0 != group);
    }

    /// A second machine with the first's id must catch up with all that the first has applied.
    pub fn hand_over(&mut self, first: usize, second: usize) {
        self.applied.retain(|&(_, server), _| server != second);
        let own = self.applied.iter().filter(|((_, server), _)| *server == first);
        self.applied
            .extend(Vec::from_iter(own.map(|(&(group, _), &index)| ((group, second), index))));
    }

    pub(super) fn check_applied(&mut self, server: usize, group: Group, index: u64) -> Checked {
        let highest = self.applied.entry((group, server)).or_default();
        *highest = index.max(*highest);
        let logs = self.synced.range((group, 0)..=(group, usize::MAX));
        let disks = logs.filter(|&(_, &synced)| synced >= index).count();
        ensure(disks >= 2 || index == 0, Promise::Durable, || {
            format!("server {server} applied entry {index} of {group:?}, which is on {disks} disks")
        })
    }

    pub(super) fn check_return(
        &self,
        server: usize,
        group: Group,
        joined: bool,
        last_index: u64,
    ) -> Checked {
        let applied = self.applied.get(&(group, server)).copied().unwrap_or(0);
        ensure(!joined || last_index >= applied, Promise::ComingBack, || {
            format!(
                "server {server} takes part with {last_index} entries, but once applied {applied}"
            )
        })
    }
}
