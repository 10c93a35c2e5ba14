//! An operator who runs `huddle init` until it succeeds.

use std::time::Duration;

use huddle_node::init::{Step, next_step};
use huddle_wire::founding::ClusterId;
use rand::Rng;

use crate::checks::{Checked, Promise, Violation};
use crate::operator::CONNECTION;
use crate::world::{Event, MILLISECOND, World};

/// The servers that first host the coordinator.
pub(crate) const HOSTS: [usize; 3] = [0, 3, 5];

impl World {
    /// Takes one step of `init`, and schedules the next unless it has ended.
    pub fn step_init(&mut self) -> Checked {
        let awake =
            HOSTS.iter().map(|&at| &self.servers[at]).filter(|it| it.paused_until <= self.now);
        let statuses: Vec<_> = awake
            .filter_map(|it| Some(it.node.as_ref()?.founding_status(it.clock.read(self.now))))
            .collect();
        match next_step(&statuses, ClusterId(self.random.random()), Duration::ZERO) {
            Step::Done(_) => return Ok(()),
            Step::Refuse(obstacle) => {
                return Err(Violation::new(Promise::Rest, obstacle.to_string()));
            }
            Step::Wait(_) => {}
            Step::Send(orders) => {
                for (host, order) in orders {
                    self.step_server(host.0 as usize, |node, now| {
                        node.handle_control(now, CONNECTION, order)
                    })?;
                }
            }
        }
        self.schedule_within(50 * MILLISECOND, Event::Init);
        Ok(())
    }
}
