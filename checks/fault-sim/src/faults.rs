//! What goes wrong. Any number of faults may overlap, except that a Raft group never has two bad
//! disks at once: that is the limit of the promises.

use huddle_base::probe;
use huddle_wire::{Group, ServerId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checks::{Checked, MoveEvent};
use crate::folder::{Backup, Folder};
use crate::network::Process;
use crate::scenario::pick;
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Crash,
    /// Every server loses power at once.
    Blackout,
    /// A server hands over, exits and starts again.
    Restart,
    Pause,
    /// A server loses the other servers, while routers still reach it and each other's requests.
    Isolate,
    /// Some pairs of processes lose one direction.
    CutLinks,
    StallDisk,
    WipeDisk,
    RestoreBackup,
    /// A server starts on its folder from an earlier cluster.
    ForeignDisk,
    /// An operator runs `init` again.
    InitAgain,
    /// See `stale_exclusion`.
    RestoreStaleExclusion,
    CrashRouter,
    PauseRouter,
    ResetConnections,
}

impl Fault {
    pub const ALL: [Self; 15] = [
        Self::Crash,
        Self::Blackout,
        Self::Restart,
        Self::Pause,
        Self::Isolate,
        Self::CutLinks,
        Self::StallDisk,
        Self::WipeDisk,
        Self::RestoreBackup,
        Self::ForeignDisk,
        Self::InitAgain,
        Self::RestoreStaleExclusion,
        Self::CrashRouter,
        Self::PauseRouter,
        Self::ResetConnections,
    ];

    pub fn replaces_disk(self) -> bool {
        matches!(
            self,
            Self::WipeDisk | Self::RestoreBackup | Self::ForeignDisk | Self::RestoreStaleExclusion
        )
    }
}

impl World {
    pub fn inject_fault(&mut self) -> Checked {
        self.take_a_backup();
        if self.has_freezes && self.random.random() {
            self.freeze_some();
            return Ok(());
        }
        let Some(&fault) = self.scenario.faults.choose(&mut self.random) else { return Ok(()) };
        let (server, router) = (self.victim(), self.random.random_range(0..self.routers.len()));
        let span = self.fault_span();
        let until = self.now + self.random.random_range(span / 2..=span);
        self.note(format_args!("{fault:?}: server {server} or router {router}, until {until}"));
        self.tally.faults += 1;
        match fault {
            Fault::Crash => self.crash_server(server, span),
            Fault::Blackout => (0..self.servers.len()).for_each(|at| {
                self.crash_server(at, span);
                self.servers[at].folder.borrow_mut().lose_unsynced_map();
            }),
            Fault::Restart if self.servers[server].paused_until <= self.now => {
                self.servers[server].is_stopping = true;
                return self.step_server(server, |node, now| node.resign(now));
            }
            Fault::Restart => {}
            Fault::Pause => self.servers[server].paused_until = until,
            Fault::Isolate => self.isolate(server, until),
            Fault::CutLinks => self.cut_links(until),
            Fault::StallDisk => self.servers[server].disk_stalled_until = until,
            Fault::WipeDisk => self.restore(server, Backup::default(), span),
            Fault::RestoreBackup => self.restore(server, self.servers[server].backup.clone(), span),
            Fault::ForeignDisk => self.install_foreign_folder(server, span),
            Fault::InitAgain => self.run_init_by_mistake(),
            Fault::RestoreStaleExclusion => self.begin_stale_exclusion(server),
            Fault::CrashRouter => self.crash_router(router),
            Fault::PauseRouter => self.routers[router].paused_until = until,
            Fault::ResetConnections => {
                let links = Vec::from_iter(self.routers[router].links.values().copied());
                links.into_iter().for_each(|link| self.reset_link(link));
            }
        }
        Ok(())
    }

    /// Crashes a server at the moment when it has applied a step of a move.
    pub fn crash_at_move_step(&mut self, server: usize, step: MoveEvent) {
        probe::hit(step.probe());
        self.tally.faults += 1;
        let span = self.fault_span();
        self.crash_server(server, span);
    }

    pub fn end_fault_phase(&mut self) {
        self.note(format_args!("the storm ends"));
        self.is_fault_phase = false;
        self.network.cuts.clear();
        self.give_in_to_finalizing();
        self.servers.iter_mut().for_each(|server| server.disk_stalled_until = 0);
        for process in self.processes() {
            self.schedule_within(100 * MILLISECOND, Event::Start(process));
        }
    }

    pub fn fault_span(&mut self) -> Micros {
        pick(
            &mut self.random,
            &[20 * MILLISECOND, 700 * MILLISECOND, 1500 * MILLISECOND, 5 * SECOND],
        )
    }

    /// Any server, but as often as not a leader.
    pub fn victim(&mut self) -> usize {
        let leading = self.nodes().filter(|(_, node)| {
            node.cell().is_some_and(|cell| cell.replica().leads())
                || node.coordinator().is_some_and(|coordinator| coordinator.leads())
        });
        let leaders: Vec<_> = leading.map(|(server, _)| server).collect();
        let leader = leaders.choose(&mut self.random).filter(|_| self.random.random());
        leader.copied().unwrap_or_else(|| self.random.random_range(0..self.servers.len()))
    }

    fn isolate(&mut self, server: usize, until: Micros) {
        let (inward, outward) =
            pick(&mut self.random, &[(true, true), (true, false), (false, true)]);
        let victim = Process::Server(server);
        for other in (0..self.servers.len()).map(Process::Server) {
            self.network.cuts.extend(inward.then_some(((other, victim), until)));
            self.network.cuts.extend(outward.then_some(((victim, other), until)));
        }
        // A router that can't reach it moves on, and writes where the others can't yet see.
        let router = Process::Router(self.random.random_range(0..self.routers.len()));
        self.network.cuts.insert((router, victim), until);
    }

    fn cut_links(&mut self, until: Micros) {
        let (processes, odds) = (self.processes(), pick(&mut self.random, &[0.05, 0.2, 0.4]));
        for &from in &processes {
            for &to in &processes {
                if self.random.random_bool(odds) {
                    self.network.cuts.insert((from, to), until);
                }
            }
        }
    }

    fn take_a_backup(&mut self) {
        for server in 0..self.servers.len() {
            if self.random.random_bool(0.4)
                && !self.is_foreign(server)
                && !self.servers[server].keeps_backup
            {
                let host = &mut self.servers[server];
                host.backup = Backup::of(&host.folder.borrow());
            }
        }
    }

    pub fn restore(&mut self, server: usize, backup: Backup, down_for: Micros) {
        let name = if backup.images.is_empty() { "sim: an empty disk" } else { "sim: an old disk" };
        if self.replace_disk(server, backup, down_for).is_some() {
            probe::hit(name);
        }
    }

    /// Replaces a server's folder, if its groups' other disks are sound, and returns the old one.
    pub fn replace_disk(
        &mut self,
        server: usize,
        backup: Backup,
        down_for: Micros,
    ) -> Option<Folder> {
        if self.wide.is_some() {
            return self.spoil(server, backup, down_for);
        }
        let map = self.newest_map().filter(|_| !self.is_foreign(server))?;
        let me = ServerId(server as u32);
        let cells = map.live_cells().map(|(cell, entry)| (Group::Cell(cell), entry.seats));
        let groups = cells.chain([(Group::Coordinator, map.coordinator)]);
        let mut peers = Vec::new();
        for (group, seats) in groups.filter(|(_, seats)| seats.servers.contains(&me)) {
            peers.extend(
                seats.servers.iter().filter(|&&it| it != me).map(|it| (it.0 as usize, group)),
            );
        }
        let mut cell_peers = peers.iter().filter(|(_, group)| *group != Group::Coordinator);
        if !cell_peers.all(|peer| self.checks.current_disks.contains(peer))
            || !self.coordinator_can_spare_disk(map.coordinator, me)
            || self.would_be_second_old_disk_of_removed_cell(server, &backup)
        {
            return None;
        }
        self.note_lost_disk(map.coordinator, me);
        self.checks.current_disks.retain(|&(at, _)| at != server);
        self.crash_server(server, down_for);
        let replaced = self.servers[server].folder.replace(backup.restore());
        // Perhaps isolate a peer too. It then falls behind, and could win an election with the vote
        // of this server's old disk.
        if let Some(&(peer, _)) = peers.choose(&mut self.random).filter(|_| self.random.random()) {
            let until = self.now + self.fault_span();
            self.isolate(peer, until);
        }
        Some(replaced)
    }

    /// A removed cell has no seats in the map, but a backup can bring its replica back.
    fn would_be_second_old_disk_of_removed_cell(&self, server: usize, backup: &Backup) -> bool {
        let Some(map) = self.newest_map() else { return false };
        let is_removed = |group: &Group| {
            *group != Group::Coordinator && map.live_cells().all(|it| Group::Cell(it.0) != *group)
        };
        let has_old_disk = |other: usize, group: Group| {
            self.servers[other].folder.borrow().disks.contains_key(&group)
                && !self.checks.current_disks.contains(&(other, group))
        };
        let is_second = backup.images.keys().copied().filter(is_removed).any(|group| {
            (0..self.servers.len()).any(|other| other != server && has_old_disk(other, group))
        });
        if is_second {
            probe::hit("sim: a removed cell is spared a second old disk");
        }
        is_second
    }
}
