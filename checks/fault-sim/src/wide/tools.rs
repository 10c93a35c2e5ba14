//! Runs of `huddle recover`: the production decisions, over the simulated network.
//!
//! Several may run at once. One may die at any step, with only some of that step's messages sent, and
//! those may arrive long after.

use std::collections::BTreeMap;

use huddle_base::probe;
use huddle_recover::{Options, Outcome, Recovery, Step};
use huddle_wire::ConnectionId;
use huddle_wire::control::Control;
use huddle_wire::control::survey::Survey;
use rand::Rng;

use crate::checks::Checked;
use crate::network::Process;
use crate::servers::entry;
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// How long a run waits for a step's answers.
const ANSWER_WAIT: Micros = SECOND;
/// No link has so high a number.
const FIRST_CONNECTION: u64 = 1 << 60;

/// Every call that a run has made, and its answer once that has come.
#[derive(Default)]
pub(super) struct Calls(BTreeMap<ConnectionId, Option<Survey>>);

/// One run.
pub(super) struct Tool {
    recovery: Recovery,
    /// The machine whose view of the network it has.
    beside: usize,
    /// How many steps it takes in full, if it dies.
    steps_left: Option<u32>,
    calls: Vec<(String, ConnectionId)>,
    /// It takes its next step once all have answered, but not before the first and not after the second.
    due: (Micros, Micros),
    is_over: bool,
}

impl World {
    pub(super) fn new_tool(&mut self, beside: usize, options: Options, may_die: bool) -> Tool {
        let seeds = (0..self.scenario.servers()).map(|it| entry(it).peer_address).collect();
        let start = self.now + self.random.random_range(0..=4 * self.scenario.latency_max);
        Tool {
            recovery: Recovery::new(seeds, options, self.random.random()),
            beside,
            steps_left: (may_die && self.random.random()).then(|| self.random.random_range(0..4)),
            calls: Vec::new(),
            due: (start, start),
            is_over: false,
        }
    }

    /// Runs until all have ended or died, and returns how the former ended.
    pub(super) fn run_tools(&mut self, mut tools: Vec<Tool>) -> Checked<Vec<Outcome>> {
        let mut outcomes = Vec::new();
        while !tools.is_empty() {
            self.run_for(self.scenario.latency_max.max(MILLISECOND))?;
            for tool in &mut tools {
                let calls = &self.wide().calls.0;
                let is_answered = tool.calls.iter().all(|(_, it)| calls[it].is_some());
                if self.now >= if is_answered { tool.due.0 } else { tool.due.1 } {
                    outcomes.extend(self.step_tool(tool));
                }
            }
            tools.retain(|it| !it.is_over);
        }
        Ok(outcomes)
    }

    fn step_tool(&mut self, tool: &mut Tool) -> Option<Outcome> {
        let calls = &mut self.wide_mut().calls.0;
        let answers = tool.calls.drain(..);
        let answers =
            answers.filter_map(|(address, it)| Some((address, calls.get_mut(&it)?.take()?)));
        let mut orders = match tool.recovery.step(answers.collect()) {
            Step::Ask(orders) => orders,
            Step::Done(outcome) => {
                tool.is_over = true;
                return Some(outcome);
            }
        };
        if tool.steps_left == Some(0) {
            probe::hit(death_probe(&orders));
            orders.retain(|_| self.random.random());
            tool.is_over = true;
        }
        tool.steps_left = tool.steps_left.map(|it| it.saturating_sub(1));
        for (address, order) in orders {
            let connection = self.call(tool.beside, &address, order);
            tool.calls.push((address, connection));
        }
        // The operator's machine may be slow, which lets a second run overtake this one.
        let pause = if self.should_inject(0.2) { self.random.random_range(0..SECOND) } else { 0 };
        let pause = pause.max(tool.recovery.pause().as_micros() as Micros);
        tool.due = (self.now + pause, self.now + ANSWER_WAIT);
        None
    }

    fn call(&mut self, from: usize, address: &str, order: Control) -> ConnectionId {
        let calls = &mut self.wide_mut().calls.0;
        let connection = ConnectionId(FIRST_CONNECTION + calls.len() as u64);
        calls.insert(connection, None);
        let is_cut = |from, to| {
            self.loses_everything(from, to)
                || self.is_cut(Process::Server(from), Process::Server(to))
        };
        let machine = (0..self.scenario.servers())
            .find(|&it| entry(it).peer_address == address)
            .filter(|&it| it == from || !(is_cut(from, it) || is_cut(it, from)));
        if let Some(machine) = machine {
            let is_late = self.should_inject(self.scenario.long_delay_odds);
            let span = if is_late { 3 * SECOND } else { self.scenario.latency_max };
            self.schedule_within(span, Event::ToolOrder(machine, connection, Box::new(order)));
        }
        connection
    }

    pub fn deliver_tools_order(
        &mut self,
        machine: usize,
        connection: ConnectionId,
        order: Box<Control>,
    ) -> Checked {
        let paused_until = self.servers[machine].paused_until;
        if self.now < paused_until {
            self.schedule(paused_until, Event::ToolOrder(machine, connection, order));
            return Ok(());
        }
        self.note(format_args!("recover -> server {machine}: {order:?}"));
        self.step_server(machine, |node, now| node.handle_control(now, connection, *order))
    }

    pub fn answer_tool(&mut self, connection: ConnectionId, survey: Survey) {
        if !self.should_inject(self.scenario.loss_odds / 4.0) {
            self.wide_mut().calls.0.insert(connection, Some(survey));
        }
    }
}

fn death_probe(orders: &[(String, Control)]) -> &'static str {
    use huddle_wire::control::survey::RecoverRequest::{Commit, Lock};
    match orders.first() {
        Some((_, Control::Recover(Lock { .. }))) => "sim: a recovery died while it locked",
        Some((_, Control::Recover(Commit { .. }))) => "sim: a recovery died while it committed",
        _ => "sim: a recovery died while it surveyed",
    }
}
