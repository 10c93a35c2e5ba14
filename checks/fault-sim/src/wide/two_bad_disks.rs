//! Two disks of one group go bad at once, in the ways that can be noticed.

use huddle_base::probe;
use huddle_wire::Group;

use crate::checks::survival::groups;
use crate::folder::{Backup, Folder};
use crate::world::{MILLISECOND, World};

impl World {
    /// The group must then wait, and answer nothing wrongly.
    pub(super) fn empty_both(&mut self, servers: &[usize]) {
        if !self.may_spoil_two(servers) {
            return;
        }
        probe::hit("sim: two disks were emptied at once");
        for &server in servers {
            let folder = self.replace_anyway(server, Backup::default());
            self.wide_mut().bad_disks.set_aside.push((server, folder));
        }
    }

    /// The operator finds the two folders again, and takes from them the disks that are still needed.
    pub(super) fn bring_folders_back(&mut self) {
        for (server, mut found) in std::mem::take(&mut self.wide_mut().bad_disks.set_aside) {
            self.crash_server(server, 20 * MILLISECOND);
            found.disks.retain(|&group, _| self.went_bad(server, group));
            let mut folder = self.servers[server].folder.borrow_mut();
            if folder.synced_map.is_none() {
                *folder = found;
            } else {
                folder.format_version = folder.format_version.max(found.format_version);
                folder.disks.extend(found.disks);
            }
        }
    }

    /// Only if the third has all that they forget, and their backups have the present seats.
    pub(super) fn restore_both(&mut self, servers: &[usize]) {
        let Some(map) = self.newest_map().filter(|_| self.may_spoil_two(servers)) else { return };
        let has_same_seats = |&server: &usize| {
            let saved = self.servers[server].backup.map.as_ref();
            saved.is_some_and(|saved| groups(saved).eq(groups(&map)))
        };
        let third_of = |group| {
            let others = self.holders_of(group)?.into_iter().filter(|it| !servers.contains(it));
            <[usize; 1]>::try_from(Vec::from_iter(others)).ok().map(|[third]| (group, third))
        };
        let thirds = Vec::from_iter(groups(&map).filter_map(|(group, _)| third_of(group)));
        let has_everything = |&(group, third): &(Group, usize)| self.has_everything(third, group);
        if !(servers.iter().all(has_same_seats) && thirds.iter().all(has_everything)) {
            return;
        }
        probe::hit("sim: two disks were restored at once");
        for &server in servers {
            self.replace_anyway(server, self.servers[server].backup.clone());
            let thirds = thirds.iter().map(|&(group, third)| ((server, group), third));
            self.wide_mut().bad_disks.thirds.extend(thirds);
        }
    }

    pub(super) fn third_beside_two_old_disks(&self, server: usize, group: Group) -> Option<usize> {
        self.wide().bad_disks.thirds.get(&(server, group)).copied()
    }

    /// Whether the server's disk has every command that the group has applied.
    pub(super) fn has_everything(&self, server: usize, group: Group) -> bool {
        let applied = self.checks.durability.applied(group);
        // Only cells count what followers apply. That leaves the coordinator out.
        self.has_last_command(server, group)
            && (self.entry_on_disk(server, group, applied).is_some())
    }

    pub(super) fn has_last_command(&self, server: usize, group: Group) -> bool {
        let last = self.wide().entries.last(group);
        last.is_some_and(|it| self.entry_on_disk(server, group, it.index).as_ref() == Some(it))
    }

    fn may_spoil_two(&self, servers: &[usize]) -> bool {
        servers.len() == 2 && self.may_spoil_all(servers)
    }

    pub(super) fn may_spoil_all(&self, servers: &[usize]) -> bool {
        let mut affected =
            servers.iter().flat_map(|&it| self.groups_affected(it, &Backup::default()));
        let is_settled = |it| self.are_sound_but(it, &[]) && self.seat_in_transit(it).is_none();
        self.stand_in().is_none() && !self.has_revival() && affected.all(is_settled)
    }

    pub(super) fn replace_anyway(&mut self, server: usize, backup: Backup) -> Folder {
        let affected = self.groups_affected(server, &backup);
        self.wide_mut().bad_disks.spoilt.extend(affected.into_iter().map(|group| (server, group)));
        self.crash_server(server, 20 * MILLISECOND);
        self.servers[server].folder.replace(backup.restore())
    }
}
