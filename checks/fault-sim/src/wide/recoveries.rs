//! Disasters, and an operator who follows the guide: it reads the plan of `huddle recover`, does what
//! that asks, applies it, and runs it again if it was interrupted.
//!
//! The machines that are given up may be dead, paused or only cut off, and return with their folders.
//! The operator switches them off only if the plan says that it must.

use std::collections::BTreeSet;

use huddle_base::probe;
use huddle_recover::{Obstacle, Options, Outcome, Plan};
use huddle_wire::CellStage;
use huddle_wire::control::survey::{Charter, Enrolment, PlanHash};
use huddle_wire::coordination::Order;
use huddle_wire::recovery::RecoveryStep;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::plots::REST;
use crate::checks::Checked;
use crate::checks::survival::{groups, holders};
use crate::folder::Backup;
use crate::network::Process;
use crate::world::{Event, MILLISECOND, SECOND, World};

/// How often the operator runs the tool before it waits for better times.
const RUNS_MAX: u32 = 12;

#[derive(Default)]
pub(super) struct Operator {
    /// Whether disks were destroyed since the last recovery.
    has_lost_disks: bool,
    /// Whether it has raised the capacity since then.
    has_made_room: bool,
    /// The machines that it has vouched for. They stay off until it has emptied them.
    switched_off: BTreeSet<usize>,
}

impl World {
    /// Empties any number of folders at once, unless a disk of their groups is bad already. Some cell
    /// must keep a disk.
    pub(super) fn destroy(&mut self, servers: &[usize]) {
        let Some(map) = self.newest_map() else { return };
        let keeps_disk = |&holder: &usize| {
            let cell = self.servers[holder].node.as_ref().and_then(|it| it.cell());
            !servers.contains(&holder) && cell.is_some_and(|it| it.replica().applied() > 1)
        };
        let active = map.live_cells().filter(|(_, it)| it.stage == CellStage::Active);
        if self.may_spoil_all(servers)
            && active.flat_map(|it| holders(it.1.seats)).any(|it| keeps_disk(&it))
        {
            probe::hit("sim: disks were destroyed");
            self.wide_mut().operator.has_lost_disks = true;
            servers.iter().for_each(|&it| drop(self.replace_anyway(it, Backup::default())));
        }
    }

    /// Runs the tool until a plan has been applied.
    pub(super) fn recover(&mut self) -> Checked {
        if self.has_revival() || self.stand_in().is_some() {
            return Ok(());
        }
        let others = self.players(REST);
        let beside = others.choose(&mut self.random).copied().unwrap_or(0);
        for run in 0..RUNS_MAX {
            let survey = self.new_tool(beside, Options::default(), false);
            let outcome = self.run_tools(vec![survey])?.remove(0);
            self.note(format_args!("recover: {outcome:?}"));
            let is_applied = match outcome {
                Outcome::Planned(plan) if self.accepts(&plan) => {
                    // Two minorities could each become a cluster.
                    let is_most = 2 * plan.answering.len() > self.scenario.servers();
                    let hash = self.confirm(*plan);
                    self.apply(beside, hash, is_most && run < RUNS_MAX / 2)?
                }
                Outcome::Unfinished(charter) => self.apply(beside, charter.hash, false)?,
                Outcome::Refused(Obstacle::TooFewServers(_)) => {
                    self.add_empty_machine(beside);
                    false
                }
                _ => false,
            };
            if is_applied {
                break;
            }
            self.run_for(SECOND)?;
        }
        Ok(())
    }

    /// The plan shows its map. The operator knows the cluster's generation, and its cells.
    fn accepts(&self, plan: &Plan) -> bool {
        let has_cells = |map: &huddle_wire::Map| {
            let mut started = map.live_cells().filter(|(_, it)| it.stage != CellStage::New);
            started.all(|(cell, _)| plan.map.cell(cell).is_some())
        };
        let is_abandoned = || self.checks.losses.may_replace(plan);
        (plan.map.generation() == self.checks.losses.generation() || is_abandoned())
            && self.newest_map().is_some_and(|map| has_cells(&map))
    }

    fn confirm(&mut self, plan: Plan) -> PlanHash {
        let is_silent = |&it: &usize| plan.answering.iter().all(|id| id.0 as usize != it);
        if plan.needs_others_off {
            probe::hit("sim: the operator switched the silent servers off");
            for machine in (0..self.scenario.servers()).filter(is_silent) {
                self.crash_server(machine, MILLISECOND);
                self.wide_mut().operator.switched_off.insert(machine);
            }
        }
        self.checks.losses.note_printed(plan)
    }

    /// With `has_mishaps`, a second operator may apply it too, and either run may die.
    fn apply(&mut self, beside: usize, hash: PlanHash, has_mishaps: bool) -> Checked<bool> {
        let others_are_off = self.checks.losses.needs_others_off(hash);
        // Such a word changes nothing but whether the plan is applied.
        let options =
            Options { apply: Some(hash), others_are_off, others_are_gone: true, keep: Vec::new() };
        let has_mishaps = has_mishaps && self.is_fault_phase;
        let count = if has_mishaps && self.random.random_bool(0.3) { 2 } else { 1 };
        if count == 2 {
            probe::hit("sim: two recoveries ran at once");
        }
        let tools =
            (0..count).map(|_| self.new_tool(beside, options.clone(), has_mishaps)).collect();
        let outcomes = self.run_tools(tools)?;
        Ok(outcomes.iter().any(|it| matches!(it, Outcome::Applied { .. })))
    }

    /// A new machine gets the id of one that is down or out of reach, which is gone with its disk.
    fn add_empty_machine(&mut self, beside: usize) {
        let is_lost = |&it: &usize| {
            let host = &self.servers[it];
            host.is_kept_down || host.paused_until > self.now + 5 * SECOND
        };
        let lost = (0..self.scenario.servers()).filter(is_lost).filter(|&it| it != beside);
        let Some(machine) = lost.into_iter().find(|&it| self.may_spoil_all(&[it])) else { return };
        probe::hit("sim: a recovery needed another machine");
        self.wide_mut().operator.has_lost_disks = true;
        self.replace_anyway(machine, Backup::default());
        self.servers[machine].is_kept_down = false;
    }

    pub fn is_switched_off(&self, machine: usize) -> bool {
        self.wide.as_ref().is_some_and(|it| it.operator.switched_off.contains(&machine))
    }

    /// The first server has entered under `charter`. No disk is sound until it has joined again.
    pub fn begin_generation(&mut self, charter: &Charter) {
        let seated = groups(&charter.map).flat_map(|(group, it)| holders(it).map(|it| (it, group)));
        self.wide_mut().bad_disks.begin_generation(seated);
        let operator = std::mem::take(&mut self.wide_mut().operator);
        let is_member = |&it: &usize| charter.members.keys().any(|id| id.0 as usize == it);
        for machine in operator.switched_off.into_iter().filter(|it| !is_member(it)) {
            self.servers[machine].folder.take();
            self.schedule_within(5 * SECOND, Event::Start(Process::Server(machine)));
        }
    }

    /// After the faults, the operator ends a recovery that was interrupted or is still needed.
    pub fn finish_recovery(&mut self) -> Checked {
        let Some(wide) = &mut self.wide else { return Ok(()) };
        // A commit that is still on its way relies on those machines being off.
        if !wide.operator.switched_off.is_empty() {
            self.run_for(4 * SECOND)?;
        }
        for machine in std::mem::take(&mut self.wide_mut().operator.switched_off) {
            self.schedule_within(MILLISECOND, Event::Start(Process::Server(machine)));
        }
        if self.wide().operator.has_lost_disks || self.checks.losses.has_printed() {
            self.run_for(4 * SECOND)?;
        }
        let is_locked =
            |machine: usize| !self.servers[machine].folder.borrow().enrolment.locks().is_empty();
        let is_due = self.wide().operator.has_lost_disks || (0..self.servers.len()).any(is_locked);
        if is_due { self.recover() } else { Ok(()) }
    }

    /// Ends a wait that the promises name. Says whether there was one. Only histories of strings can be
    /// judged after a loss.
    pub fn recover_from_lasting_wait(&mut self) -> Checked<bool> {
        let is_due =
            self.commands.is_none() && self.transactions.is_none() && self.is_in_lasting_wait();
        if is_due {
            probe::hit("sim: a recovery ends a lasting wait");
            self.recover()?;
        }
        Ok(is_due)
    }

    /// Undoes a lowering of the capacity, if a mend stays at a step for which the guide says so. Says whether it has.
    pub fn make_room_for_mend(&mut self) -> Checked<bool> {
        let capacity_bytes = self.scenario.settings.capacity_bytes;
        let lacks_room = self.newest_map().is_some_and(|map| {
            matches!(map.losses.step, Some(RecoveryStep::Settle | RecoveryStep::Rebuild))
                && map.promised.capacity_bytes < capacity_bytes
        });
        let is_due =
            lacks_room && !std::mem::replace(&mut self.wide_mut().operator.has_made_room, true);
        if is_due {
            probe::hit("sim: the operator raised the capacity for a mend");
            self.give(Order::SetCapacity(capacity_bytes))?;
        }
        Ok(is_due)
    }

    /// Empties each server that says that it was left behind, or is of a generation that was abandoned.
    pub fn empty_servers_left_behind(&mut self) {
        let Some(map) = self.newest_map().filter(|_| self.checks.losses.has_recovered()) else {
            return;
        };
        for machine in 0..self.scenario.servers() {
            let folder = self.servers[machine].folder.borrow();
            let is_related = folder.generation == map.generation()
                || map.ancestry.descends_from(folder.generation);
            if matches!(folder.enrolment, Enrolment::LeftBehind(_)) || !is_related {
                drop(folder);
                probe::hit("sim: a server that was left behind is emptied");
                self.replace_anyway(machine, Backup::default());
            }
        }
    }
}
