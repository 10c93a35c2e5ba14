//! One server dies for good: at any instant, or while a table is copied, a seat moves or a cell drains.
//!
//! Every other fault ends within seconds, so a group that needs its dead server back would go
//! unnoticed. This one stays dead until `checks::survival` has judged the groups. Only then does it
//! return, so that the usual checks of the recovery phase can follow.

use huddle_base::probe;
use huddle_wire::Group;
use huddle_wire::coordination::Order;
use huddle_wire::replica::{Body, ReplicaMessage};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::checks::survival::Survival;
use crate::faults::Fault;
use crate::network::Process;
use crate::scenario::{Scenario, pick};
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// What a death is aimed at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Moment {
    Any,
    Copy,
    SeatMove,
    Drain,
}

/// A run's one death.
pub(crate) struct Death {
    moment: Moment,
    /// None before the death, and after the server's return.
    pub server: Option<usize>,
    pub survival: Survival,
}

impl Death {
    /// Chooses the moment, and changes the scenario so that it is likely to come.
    pub fn plan(scenario: &mut Scenario, random: &mut SmallRng) -> Self {
        use Moment::{Any, Copy, Drain, SeatMove};
        let moment = pick(random, &[Any, Copy, Copy, SeatMove, SeatMove, Drain]);
        // Beside other faults, a group often has a right to wait.
        if random.random() {
            (scenario.faults, scenario.move_crash_odds) = (Vec::new(), 0.0);
        }
        match moment {
            Any => {}
            Copy => {
                scenario.faults.extend([Fault::Crash, Fault::WipeDisk]);
                scenario.log_bytes_max = 1 << 10;
            }
            SeatMove => scenario.replaces = true,
            Drain => scenario.reshapes = true,
        }
        scenario.spares = 3 * usize::from(scenario.reshapes) + 2 * usize::from(scenario.replaces);
        scenario.faults.retain(|fault| !(scenario.replaces && fault.replaces_disk()));
        Self { moment, server: None, survival: Survival::default() }
    }
}

impl World {
    pub fn dead_server(&self) -> Option<usize> {
        self.death.as_ref()?.server
    }

    /// Called as the fault phase begins.
    pub fn aim_death_at_any_instant(&mut self) {
        if self.awaits_death_at(Moment::Any) {
            self.schedule_within(self.scenario.fault_phase, Event::Death(None));
        }
    }

    pub fn aim_death_at_copy(&mut self, group: Group, message: &ReplicaMessage) {
        let is_copy = matches!(message, ReplicaMessage::Linked { body: Body::Pulled(_), .. });
        if is_copy && self.awaits_death_at(Moment::Copy) && self.should_inject(0.1) {
            self.schedule_within(self.scenario.latency_max, Event::Death(Some(group)));
        }
    }

    /// Called when the first server learns that a seat of `group` has moved.
    pub fn aim_death_at_seat_move(&mut self, group: Group) {
        let is_due = self.awaits_death_at(Moment::SeatMove) || self.awaits_death_at(Moment::Drain);
        if is_due && self.should_inject(0.6) {
            let round_trips = pick(&mut self.random, &[1, 4, 20]);
            let span = round_trips * (self.scenario.latency_max + self.scenario.sync_max);
            self.schedule_within(span, Event::Death(Some(group)));
        }
    }

    /// A server that dies just after an order may still count as running when its seats move.
    pub fn aim_death_at_order(&mut self, order: &Order) {
        let (moment, group, span): (_, _, Micros) = match *order {
            Order::Replace(server) | Order::ReplaceAtOnce(server) => {
                let cell = self.newest_map().and_then(|map| map.cell_of(server));
                (Moment::SeatMove, cell.map(Group::Cell), 2 * SECOND)
            }
            Order::DrainCell(_) => (Moment::Drain, None, 3 * SECOND),
            _ => return,
        };
        if self.awaits_death_at(moment) && self.should_inject(0.3) {
            self.schedule_within(span, Event::Death(group));
        }
    }

    /// Kills a server of `group`, or any, unless one is dead already.
    pub fn inject_death(&mut self, group: Option<Group>) {
        let Some(map) = self.newest_map().filter(|_| self.dead_server().is_none()) else { return };
        let seats = group.and_then(|group| map.seats(group));
        let suits = |&server: &usize| {
            seats.is_none_or(|it| it.servers.iter().any(|id| id.0 as usize == server))
        };
        let running = Vec::from_iter(self.nodes().map(|(server, _)| server).filter(suits));
        let Some(server) = running.into_iter().choose(&mut self.random) else { return };
        let death = self.death.as_mut().expect("only a planned death is scheduled");
        death.server = Some(server);
        probe::hit(match death.moment {
            Moment::Any => "sim: a death at any instant",
            Moment::Copy => "sim: a death during a copy",
            Moment::SeatMove => "sim: a death while a seat moves",
            Moment::Drain => "sim: a death during a drain",
        });
        self.note(format_args!("server {server} dies for good"));
        self.tally.faults += 1;
        self.crash_server(server, MILLISECOND);
    }

    pub fn bring_dead_server_back(&mut self) {
        if let Some(server) = self.death.take().and_then(|death| death.server) {
            self.schedule_within(MILLISECOND, Event::Start(Process::Server(server)));
        }
    }

    fn awaits_death_at(&self, moment: Moment) -> bool {
        self.death.as_ref().is_some_and(|death| death.moment == moment && death.server.is_none())
    }
}
