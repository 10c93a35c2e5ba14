//! Plays a plot's acts.

use huddle_base::probe;
use huddle_wire::coordination::Order;
use huddle_wire::replica::ExclusionStage;
use huddle_wire::{Group, ReadLimit, ServerId};
use rand::Rng;

use super::filters::{Effect, Kind};
use super::plots::{ALL, Act, Roles};
use crate::checks::Checked;
use crate::folder::Backup;
use crate::network::Process;
use crate::scenario::pick;
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// Long enough for an election, and for an order that waits for a seat to be vacated.
const WAIT_MAX: Micros = 4500 * MILLISECOND;
/// Long enough for a stand-in at another address to be heard, and to catch up.
const PAUSE: Micros = 5 * SECOND;
/// Long enough for a recovery to be committed, and often too short for its mend.
const STALL: Micros = 14 * SECOND;

impl World {
    pub(super) fn play(&mut self, act: Act) -> Checked {
        self.note(format_args!("act: {act:?}"));
        let group = self.cast().group;
        if let Act::Freeze(_, millis) | Act::FreezeRouter(millis) = act {
            self.wide_mut().thaws_at = self.wide().thaws_at.max(self.now + millis * MILLISECOND);
        }
        match act {
            Act::Kill(roles) => self.inject_at(roles, |world, server| {
                world.crash_server(server, MILLISECOND);
                world.servers[server].is_kept_down = true;
            }),
            Act::Start(roles) => self.let_start(roles),
            Act::Pause(roles) => self.inject_at(roles, |world, it| world.pause(it, PAUSE)),
            Act::Stall(roles) => self.inject_at(roles, |world, it| world.pause(it, STALL)),
            Act::Freeze(roles, millis) => {
                self.inject_at(roles, |world, it| world.pause(it, millis * MILLISECOND))
            }
            Act::FreezeRouter(millis) if self.has_freezes => {
                self.freeze(Process::Router(0), self.now + millis * MILLISECOND)
            }
            Act::FreezeRouter(millis) => {
                let until = self.now + millis * MILLISECOND;
                self.family(0).into_iter().for_each(|it| self.routers[it].paused_until = until);
            }
            Act::WithdrawRouter => {
                self.give_router(0, |router, now| router.withdraw(now));
                return self.run_router(0);
            }
            Act::AddCell => return self.give(Order::AddCell),
            Act::Move(roles) => return self.order_all_away(&self.players(roles)),
            Act::BackUp(roles) => self.players(roles).into_iter().for_each(|server| {
                let host = &mut self.servers[server];
                (host.backup, host.keeps_backup) = (Backup::of(&host.folder.borrow()), true);
            }),
            Act::Restore(roles) => self.inject_at(roles, |world, server| {
                world.spoil(server, world.servers[server].backup.clone(), 20 * MILLISECOND);
            }),
            Act::Empty(roles) => self.inject_at(roles, |world, server| {
                world.spoil(server, Backup::default(), 20 * MILLISECOND);
            }),
            Act::EmptyBoth(roles) => self.empty_both(&self.players(roles)),
            Act::RestoreBoth(roles) => self.restore_both(&self.players(roles)),
            Act::Destroy(roles) => self.destroy(&self.players(roles)),
            Act::Recover => return self.recover(),
            Act::Strand(roles) => {
                let (router, near) = (Process::Router(0), self.players(roles));
                for server in (0..self.servers.len()).filter(|it| !near.contains(it)) {
                    let server = Process::Server(server);
                    for link in [(router, server), (server, router)] {
                        self.network.cuts.insert(link, self.now + STALL);
                    }
                }
            }
            Act::Cut(some, others) => {
                self.add_filter(some, others, Kind::Any, Effect::Lose);
                self.add_filter(others, some, Kind::Any, Effect::Lose);
            }
            Act::Lose(from, to, kind) => self.add_filter(from, to, kind, Effect::Lose),
            Act::Hold(from, to, kind) => self.add_filter(from, to, kind, Effect::Hold),
            Act::Record(from, to, kind) => self.add_filter(from, to, kind, Effect::Record),
            Act::Heal => self.remove_filters(),
            Act::Release => self.release_messages(),
            Act::Replace(roles) => return self.replace(roles),
            Act::Drain => return self.drain(),
            Act::StartStandIn(roles) => self.inject_at(roles, Self::start_stand_in),
            Act::RestartRouters => (0..self.routers.len()).for_each(|it| self.crash_router(it)),
            Act::Write => return self.await_writes(),
            Act::Wait(millis) => return self.run_for(millis * MILLISECOND),
            Act::AwaitStage(stage) => {
                let span = self.scenario.timing.exclude_after.as_micros() as Micros + 2 * SECOND;
                return self.run_until(span, |world| {
                    let replicas = world.nodes().filter_map(|(it, _)| world.replica(it, group));
                    let records =
                        replicas.flat_map(|it| it.exclusions()).filter(|it| it.1 == stage);
                    records.count() >= if stage == ExclusionStage::Excluded { 2 } else { 1 }
                });
            }
            Act::AwaitJoin(roles) => {
                return self.await_all(roles, |world, server| {
                    world.replica(server, group).is_some_and(|it| it.joined())
                });
            }
            Act::AwaitNews(roles) => {
                let latest = self.newest_map().map(|map| map.version);
                return self.await_all(roles, |world, server| {
                    world.servers[server].folder.borrow().map.as_ref().map(|it| it.version)
                        >= latest
                });
            }
            Act::AwaitWaking(roles) => {
                return self
                    .await_all(roles, |world, it| world.servers[it].paused_until <= world.now);
            }
            Act::AwaitWhole => return self.run_until(WAIT_MAX, |world| world.is_whole(group)),
        }
        Ok(())
    }

    /// Undoes all that the plot has left in force.
    pub(super) fn end_plot(&mut self) -> Checked {
        self.remove_filters();
        self.release_messages();
        self.bring_folders_back();
        self.let_start(ALL);
        if self.wide().thaws_at > self.now {
            self.run_for(self.wide().thaws_at - self.now)?;
        }
        self.servers.iter_mut().for_each(|server| server.keeps_backup = false);
        if self.stand_in().is_some() {
            let span = self.fault_span();
            self.run_for(span)?;
            self.stop_one_of_two_machines();
        }
        self.wide_mut().cast = None;
        Ok(())
    }

    fn pause(&mut self, server: usize, span: Micros) {
        if self.has_freezes {
            self.freeze(Process::Server(server), self.now + span);
        }
        self.servers[server].paused_until = self.now + span;
    }

    fn inject_at(&mut self, roles: Roles, fault: impl Fn(&mut Self, usize)) {
        self.tally.faults += 1;
        self.players(roles).into_iter().for_each(|server| fault(self, server));
    }

    fn await_all(&mut self, roles: Roles, is_done: impl Fn(&Self, usize) -> bool) -> Checked {
        let players = self.players(roles);
        self.run_until(WAIT_MAX, |world| players.iter().all(|&it| is_done(world, it)))
    }

    fn let_start(&mut self, roles: Roles) {
        let span = pick(&mut self.random, &[1, 1, 100, 500]) * MILLISECOND;
        for server in self.players(roles) {
            self.servers[server].is_kept_down = false;
            self.schedule_within(span, Event::Start(Process::Server(server)));
        }
    }

    fn replace(&mut self, roles: Roles) -> Checked {
        let group = self.cast().group;
        let Some(before) = self.holders_of(group) else { return Ok(()) };
        let leaver = self.players(roles).into_iter().find(|it| before.contains(it));
        let Some(leaver) = leaver else { return Ok(()) };
        let has_moved = |world: &Self| world.holders_of(group) != Some(before);
        if self.random.random_bool(0.3) {
            // The successor copies the cell first, and the plot's filters wait until it has.
            let filters = std::mem::take(&mut self.wide_mut().filters);
            self.give(Order::Replace(ServerId(leaver as u32)))?;
            self.run_until(WAIT_MAX, |world| {
                let cell = world.servers[leaver].node.as_ref().and_then(|it| it.cell());
                cell.is_none_or(|it| it.replica().has_resigned())
            })?;
            self.wide_mut().filters = filters;
        }
        for _ in 0..2 {
            if !has_moved(self) {
                self.give(Order::ReplaceAtOnce(ServerId(leaver as u32)))?;
                self.run_until(WAIT_MAX, has_moved)?;
            }
        }
        let successor =
            self.holders_of(group).into_iter().flatten().find(|it| !before.contains(it));
        if successor.is_some() {
            probe::hit("sim: a plot had a seat moved");
            self.wide_mut().cast = Some(super::Cast { successor, ..self.cast() });
        }
        Ok(())
    }

    fn drain(&mut self) -> Checked {
        let holder = ServerId(self.cast().holders[0] as u32);
        match self.newest_map().and_then(|map| map.cell_of(holder)) {
            Some(cell) => self.give(Order::DrainCell(cell)),
            None => Ok(()),
        }
    }

    fn await_writes(&mut self) -> Checked {
        let group = self.cast().group;
        let goal = self.wide().entries.count(group) + self.random.random_range(1..=4);
        let is_done = |world: &Self| world.wide().entries.count(group) >= goal;
        let deadline = self.now + WAIT_MAX;
        while self.now < deadline && !is_done(self) {
            // Clients write nothing to the coordinator. No server gets near this limit.
            if group == Group::Coordinator {
                self.give(Order::SetReadLimit(ReadLimit::ItemsPerSecond(self.now)))?;
            }
            self.run_until(200 * MILLISECOND, is_done)?;
        }
        Ok(())
    }
}
