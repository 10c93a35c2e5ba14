//! Drills for what happens every day in a large cluster: a restart, a crash, a slow disk and a power cut.
//!
//! Each seed plays one, beside the usual clients and checks, and requires that the cluster puts itself right.

use huddle_base::probe;
use huddle_node::Node;
use huddle_wire::control::{Control, Notice};
use huddle_wire::{CellId, ConnectionId, MoveBudget, Placement, RequestId, ServerId};
use rand::Rng;

use crate::checks::{Checked, Promise, ensure};
use crate::scenario::Scenario;
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// No link has this number.
pub(crate) const CONNECTION: ConnectionId = ConnectionId(u64::MAX - 1000);
const CELL: CellId = CellId(1);
const STEP: Micros = 50 * MILLISECOND;
/// Longer than the coordinator takes to find a slow server, and a spare to take its seat.
const CURE_MAX: Micros = 100 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Drill {
    /// A cell's servers stop and start in turn. Its bundles stay, and they and the lead end where they began.
    Roll,
    /// A leader stops, and its successor knows what it had counted.
    Handover,
    /// The first seat crashes, and gets the lead back only after a rest.
    Crash,
    /// A server's syncs stay slow, and a spare takes its seat.
    SlowDisk,
    /// But not if the only spare is in a peer's domain,
    SlowDiskWithoutSpare,
    /// nor while its peers are full.
    SlowDiskInOverload,
    /// Of ten cells, one gets only one server back after a power cut. The others serve.
    PowerCut,
}

pub(crate) struct Daily {
    drill: Drill,
    /// What ledgers have said since it was last emptied.
    pub notices: Vec<Notice>,
}

impl Daily {
    pub fn plan(scenario: &mut Scenario, seed: u64) -> Self {
        use Drill::*;
        let all =
            [Roll, Handover, Crash, SlowDisk, SlowDiskWithoutSpare, SlowDiskInOverload, PowerCut];
        let drill = all[seed as usize % all.len()];
        *scenario = Scenario {
            founders: if drill == PowerCut { 30 } else { 9 },
            spares: if drill == SlowDiskWithoutSpare { 1 } else { 3 },
            keys: 40,
            log_bytes_max: 1 << 20,
            operation_gap: 60 * MILLISECOND,
            move_gap: 10_000 * SECOND,
            faults: Vec::new(),
            move_crash_odds: 0.0,
            loss_odds: if drill == Handover { 0.0 } else { scenario.loss_odds.min(0.01) },
            long_delay_odds: 0.0,
            write_odds: if matches!(drill, Roll | Handover) { 0.0 } else { 0.7 },
            reshapes: false,
            replaces: false,
            has_zones: true,
            has_founding_faults: false,
            empties_first_hosts: false,
            ..scenario.clone()
        };
        scenario.settings.capacity_bytes = 1 << 20;
        scenario.settings.placement =
            if drill == Handover { Placement::Adaptive } else { Placement::Hash };
        scenario.settings.move_budget =
            MoveBudget::Items(if drill == Handover { 0 } else { 60_000 });
        Self { drill, notices: Vec::new() }
    }
}

impl World {
    pub fn play_daily_drill(&mut self) -> Checked {
        let drill = self.daily.as_ref().expect("there is one").drill;
        self.require_within(30 * SECOND, "the cluster is ready", |world| {
            let is_ready =
                |(at, node): (usize, &Node)| node.is_ready(world.servers[at].clock.read(world.now));
            world.newest_map().is_some()
                && world.nodes().filter(|&it| is_ready(it)).count() == world.servers.len()
                && world.leader() == Some(world.seats()[0])
        })?;
        self.run_for(5 * SECOND)?;
        match drill {
            Drill::Roll => self.roll_a_cell(),
            Drill::Handover => self.hand_a_ledger_over(),
            Drill::Crash => self.crash_the_first_seat(),
            Drill::PowerCut => self.cut_the_power(),
            _ => self.slow_a_disk(drill),
        }?;
        probe::hit("sim: a daily drill was passed");
        Ok(())
    }

    fn roll_a_cell(&mut self) -> Checked {
        self.write_all_keys()?;
        let (seats, keys) = (self.seats(), self.clients.keys.clone());
        let holder = seats[self.random.random_range(0..3)];
        let order = Control::Copy { id: RequestId(1), holder: ServerId(holder as u32), keys };
        for _ in 0..3 {
            self.tell_leaders(&order)?;
            self.run_for(2 * SECOND)?;
        }
        let copies = |world: &Self| {
            seats.map(|at| {
                let cell = world.servers[at].node.as_ref().and_then(Node::cell);
                cell.map_or(0, |it| {
                    it.status(world.servers[at].clock.read(world.now)).bundles.copies
                })
            })
        };
        let before = copies(self);
        ensure(before.iter().sum::<u64>() > 0, Promise::Rest, || "no bundle was made".into())?;
        for server in seats {
            self.stop_cleanly(server)?;
            let kept = copies(self);
            ensure(kept.iter().max() >= before.iter().max(), Promise::Rest, || {
                format!("a stop left {kept:?} of the copies {before:?}")
            })?;
            self.bring_back(server)?;
        }
        self.require_within(15 * SECOND, "the bundles return", |world| copies(world) == before)?;
        self.require_within(15 * SECOND, "the lead returns", |world| {
            world.leader() == Some(seats[0])
        })
    }

    fn hand_a_ledger_over(&mut self) -> Checked {
        self.write_all_keys()?;
        self.run_for(10 * SECOND)?;
        // Without clients, a successor can count nothing itself.
        self.is_fault_phase = false;
        self.run_for(2 * SECOND)?;
        let (first, before) = (self.seats()[0], self.keys_with_rent()?);
        self.stop_cleanly(first)?;
        self.run_for(SECOND)?;
        let after_stop = self.keys_with_rent()?;
        self.bring_back(first)?;
        self.require_within(15 * SECOND, "the lead returns", |world| {
            world.leader() == Some(first)
        })?;
        self.run_for(SECOND)?;
        let after_return = self.keys_with_rent()?;
        ensure(after_stop.min(after_return) >= before, Promise::Rest, || {
            format!("of {before} keys, {after_stop} and then {after_return} kept their rent")
        })
    }

    fn keys_with_rent(&mut self) -> Checked<usize> {
        let Some(leader) = self.leader() else { return Ok(0) };
        for key in self.clients.keys.clone() {
            let question = Control::Explain { id: RequestId(1), key };
            self.step_server(leader, |node, now| node.handle_control(now, CONNECTION, question))?;
        }
        self.run_for(STEP)?;
        let notices = self.daily.iter_mut().flat_map(|it| it.notices.drain(..));
        Ok(notices
            .filter(|it| matches!(it, Notice::Explained { rents, .. } if !rents.is_empty()))
            .count())
    }

    fn crash_the_first_seat(&mut self) -> Checked {
        let first = self.seats()[0];
        self.servers[first].is_kept_down = true;
        self.crash_server(first, SECOND);
        self.run_for(3 * SECOND)?;
        self.bring_back(first)?;
        let leads = |world: &Self| world.leader() == Some(first);
        let is_early = self.comes_true_within(40 * SECOND, leads)?;
        ensure(!is_early, Promise::Rest, || "a server that had crashed took no rest".into())?;
        self.require_within(30 * SECOND, "the lead returns", leads)
    }

    fn slow_a_disk(&mut self, drill: Drill) -> Checked {
        let seats = self.seats();
        let is_spared =
            |&at: &usize| self.scenario.domain(at) != self.scenario.domain(self.scenario.founders);
        let choices = Vec::from_iter(seats.into_iter().filter(is_spared));
        let slow = crate::scenario::pick(&mut self.random, &choices);
        let (sync_span, end) = (self.random.random_range(SECOND..3 * SECOND), self.now + CURE_MAX);
        while self.now < end && self.seats() == seats {
            // It finishes what it has, and then stalls again.
            self.sync_disk_fully(slow)?;
            self.servers[slow].disk_stalled_until = self.now + 2 * sync_span;
            for _ in 0..sync_span / (4 * STEP) {
                for peer in
                    seats.into_iter().filter(|&it| it != slow && drill == Drill::SlowDiskInOverload)
                {
                    self.step_server(peer, |node, now| node.note_full(now))?;
                }
                self.run_for(4 * STEP)?;
            }
        }
        let after = self.seats();
        let is_right = match drill {
            Drill::SlowDisk => {
                (0..3).all(|seat| (seats[seat] == slow) != (after[seat] == seats[seat]))
            }
            _ => after == seats,
        };
        ensure(is_right, Promise::Rest, || {
            format!("{drill:?} of {slow} turned {seats:?} into {after:?}")
        })
    }

    fn cut_the_power(&mut self) -> Checked {
        let seats = self.seats();
        seats[1..].iter().for_each(|&at| self.servers[at].is_kept_down = true);
        (0..self.servers.len()).for_each(|at| self.crash_server(at, SECOND));
        self.require_within(20 * SECOND, "the other cells serve", |world| {
            let serves = |&(at, node): &(usize, &Node)| {
                node.status(world.servers[at].clock.read(world.now)).cell.is_some_and(|it| it.ready)
            };
            world.nodes().filter(serves).count() == world.scenario.founders - 3
        })?;
        seats.iter().for_each(|&at| self.servers[at].is_kept_down = false);
        Ok(())
    }

    fn write_all_keys(&mut self) -> Checked {
        self.scenario.write_odds = 1.0;
        self.run_for(5 * SECOND)?;
        self.scenario.write_odds = 0.0;
        self.run_for(SECOND)
    }

    fn stop_cleanly(&mut self, server: usize) -> Checked {
        (self.servers[server].is_stopping, self.servers[server].is_kept_down) = (true, true);
        self.step_server(server, |node, now| node.resign(now))?;
        self.require_within(5 * SECOND, "a server stops", |world| {
            world.servers[server].node.is_none()
        })
    }

    fn bring_back(&mut self, server: usize) -> Checked {
        self.servers[server].is_kept_down = false;
        self.schedule_within(SECOND, Event::Start(crate::network::Process::Server(server)));
        self.require_within(10 * SECOND, "a server is ready again", |world| {
            let host = &world.servers[server];
            host.node.as_ref().is_some_and(|it| it.is_ready(host.clock.read(world.now)))
        })
    }

    fn seats(&self) -> [usize; 3] {
        let map = self.newest_map().expect("the cluster is founded");
        map.cells[usize::from(CELL.0)].seats.servers.map(|it| it.0 as usize)
    }

    fn leader(&self) -> Option<usize> {
        let leads =
            |node: &Node| node.cell().is_some_and(|it| it.id() == CELL && it.replica().leads());
        self.nodes().find(|it| leads(it.1)).map(|it| it.0)
    }

    fn comes_true_within(&mut self, span: Micros, holds: impl Fn(&Self) -> bool) -> Checked<bool> {
        let end = self.now + span;
        while !holds(self) && self.now < end {
            self.run_for(STEP)?;
        }
        Ok(holds(self))
    }

    fn require_within(
        &mut self,
        span: Micros,
        what: &str,
        holds: impl Fn(&Self) -> bool,
    ) -> Checked {
        let has_come = self.comes_true_within(span, holds)?;
        ensure(has_come, Promise::Rest, || format!("waited in vain until {what}"))
    }
}
