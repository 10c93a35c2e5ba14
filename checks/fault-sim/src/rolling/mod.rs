//! An operator who rolls the cluster to the made-up next release, goes back, and finalizes, beside all other faults.
//!
//! It installs a program on every machine, which each runs from its next start, whatever causes that. It asks for any
//! waves, also unsafe ones, and is sometimes too impatient for them. It may give the order to finalize at any time, and
//! go back just afterwards. Once the faults have ended, it must be able to finish by waves alone. `gates` has the checks.

mod gates;

use std::collections::BTreeMap;

use huddle_base::probe;
use huddle_wire::ConnectionId;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::founding::Sender;
use huddle_wire::generation::Generation;
use huddle_wire::rolling::{Run, Stop, Wave};
use huddle_wire::version::{Feature, FormatVersion, WIRE_VERSION, made_up};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use self::gates::Gates;
use crate::checks::{Checked, Promise, Violation, ensure};
use crate::scenario::{Scenario, pick};
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// No link has this number.
pub(crate) const CONNECTION: ConnectionId = ConnectionId(u64::MAX - 7);
/// The mean time between the operator's steps.
pub(crate) const STEP_GAP: Micros = 200 * MILLISECOND;
/// How long a whole roll and finalizing may take without faults.
const FINISH_WITHIN: Micros = 180 * SECOND;
const NEXT: FormatVersion = Feature::MadeUp.format();

pub(crate) struct Rolling {
    /// Whether the next release is the one that machines start.
    is_next_installed: bool,
    /// Whether each machine last started it.
    runs_next: BTreeMap<usize, bool>,
    /// The odds, at each step, of restarting a server without asking, and of installing the other release.
    impatience: f64,
    fickleness: f64,
    /// The one that it asks for, and since when.
    wave: Option<(Wave, Micros)>,
    is_admitted: bool,
    /// Whether it finalizes beside faults.
    is_bold: bool,
    is_finalized: bool,
    /// What each connection's handshake said of its sender's minimum. Finalizing breaks no connection.
    handshakes: BTreeMap<(usize, usize, Generation), FormatVersion>,
    gates: Gates,
}

impl Rolling {
    pub fn plan(scenario: &mut Scenario, random: &mut SmallRng) -> Self {
        scenario.fault_phase += 10 * SECOND;
        let founds_on_next = random.random_bool(0.05);
        Self {
            is_next_installed: founds_on_next,
            runs_next: BTreeMap::new(),
            impatience: pick(random, &[0.0, 0.3, 0.8]),
            fickleness: pick(random, &[0.0, 0.01, 0.04]),
            wave: None,
            is_admitted: false,
            is_bold: random.random_bool(0.7),
            is_finalized: false,
            handshakes: BTreeMap::new(),
            gates: Gates::new(founds_on_next),
        }
    }
}

impl World {
    fn rolling(&mut self) -> &mut Rolling {
        self.rolling.as_mut().expect("only the rolling mode gets here")
    }

    /// Chooses the program of a server that is about to start.
    pub fn choose_program(&mut self, server: usize) {
        let Some(rolling) = &mut self.rolling else { return };
        // The earlier release refuses such a folder, and the operator then gives in.
        let needs_next = self.servers[server].folder.borrow().format_version >= Some(NEXT);
        let runs_next = rolling.is_next_installed || needs_next;
        if rolling.runs_next.insert(server, runs_next) == Some(true) && !runs_next {
            probe::hit("sim: a server went back to the earlier release");
        }
        rolling.handshakes.retain(|&(from, to, _), _| from != server && to != server);
        made_up::act(runs_next);
    }

    /// Has this thread act as a server's program, or else as the latest, which tools and checks are.
    pub fn act_as(&self, server: Option<usize>) {
        if let Some(rolling) = &self.rolling {
            made_up::act(server.is_none_or(|it| rolling.runs_next.get(&it) == Some(&true)));
        }
    }

    /// The sender as the handshake of its connection described it.
    pub fn as_in_handshake(&mut self, from: usize, to: usize, mut sender: Sender) -> Sender {
        // A connection with a program that lacks the minimum is ended.
        if let Some(rolling) =
            self.rolling.as_mut().filter(|it| it.runs_next.get(&to) == Some(&true))
            && let Some(minimum) = &mut sender.versions.minimum
        {
            *minimum = *rolling.handshakes.entry((from, to, sender.generation)).or_insert(*minimum);
        }
        sender
    }

    /// Does what a shell does for a node that is to stop. Says whether its process has ended.
    pub fn obey_stop(&mut self, server: usize) -> Checked<bool> {
        let is_beyond_promises = self.has_revival();
        let host = &mut self.servers[server];
        let Some(node) = &mut host.node else { return Ok(false) };
        match node.asked_stop() {
            Some(Stop::InWave) if !std::mem::replace(&mut host.is_stopping, true) => {
                node.resign(host.clock.read(self.now));
                self.wake_server_at(server, self.now + 10);
                return Ok(false);
            }
            Some(Stop::Odd(cell)) => ensure(is_beyond_promises, Promise::ComingBack, || {
                format!("server {server} was found to differ from the rest of cell {cell}")
            })?,
            _ if node.unsupported_version().is_some() => {
                probe::hit("sim: a server that went back too late has stopped");
                self.rolling().is_next_installed = true;
            }
            _ => return Ok(false),
        }
        self.crash_server(server, 500 * MILLISECOND);
        Ok(true)
    }

    /// One step beside faults.
    pub fn roll(&mut self) -> Checked {
        // A cluster that is founded on the next release is finalized from the start.
        if self.newest_map().is_none() {
            return Ok(());
        }
        let (impatience, fickleness) = (self.rolling().impatience, self.rolling().fickleness);
        let is_new = self.rolling().runs_next.values().all(|runs_next| !runs_next);
        if self.random.random_bool(if is_new { 0.3 } else { fickleness }) {
            let rolling = self.rolling();
            rolling.is_next_installed = is_new || !rolling.is_next_installed;
        }
        let others = self.servers_of_other_release();
        let is_due = others.is_empty() && self.rolling().is_next_installed;
        if self.rolling().is_bold && self.random.random_bool(if is_due { 0.3 } else { 0.02 }) {
            self.order_for_roll(Order::Finalize)?;
            if is_due && self.random.random_bool(0.1) {
                self.rolling().is_next_installed = false;
            }
        }
        let server = others.into_iter().choose(&mut self.random);
        if let Some(server) = server.filter(|_| self.random.random_bool(impatience)) {
            match self.random.random() && self.servers[server].paused_until <= self.now {
                true => {
                    self.servers[server].is_stopping = true;
                    self.step_server(server, |node, now| node.resign(now))?;
                }
                false => self.crash_server(server, 100 * MILLISECOND),
            }
        }
        // It gives up on a wave that isn't admitted, since it may have two servers of a group.
        if self.random.random_bool(if self.rolling.as_ref().is_some_and(|it| it.is_admitted) {
            0.01
        } else {
            0.1
        }) {
            self.rolling().wave = None;
        }
        let size = self.random.random_range(1..=3);
        self.ask_for_wave(size)
    }

    fn servers_of_other_release(&self) -> Vec<usize> {
        let Some(rolling) = &self.rolling else { return Vec::new() };
        let may_change = |&server: &usize| {
            rolling.runs_next[&server] != rolling.is_next_installed
                && self.servers[server].folder.borrow().format_version < Some(NEXT)
        };
        self.nodes().map(|(server, _)| server).filter(may_change).collect()
    }

    fn ask_for_wave(&mut self, size: usize) -> Checked {
        if self.rolling().wave.is_none() {
            let servers = self.servers_of_other_release().into_iter();
            let run = |server: usize| {
                let host = &self.servers[server];
                let status = host.node.as_ref()?.founding_status(host.clock.read(self.now));
                Some(Run { server: status.server, incarnation: status.incarnation })
            };
            let runs = Vec::from_iter(servers.filter_map(run));
            let runs = runs.into_iter().choose_multiple(&mut self.random, size);
            let wave =
                (!runs.is_empty()).then_some((Wave { runs, stops_them: true, roll: 0 }, self.now));
            (self.rolling().wave, self.rolling().is_admitted) = (wave, false);
        }
        let Some((wave, _)) = self.rolling().wave.clone() else { return Ok(()) };
        self.order_for_roll(Order::Restart(wave))
    }

    fn order_for_roll(&mut self, order: Order) -> Checked {
        let leads = |node: &huddle_node::Node| node.coordinator().is_some_and(|it| it.leads());
        let Some(server) = self.awake(leads).into_iter().choose(&mut self.random) else {
            return Ok(());
        };
        self.note(format_args!("operator -> server {server}: {order:?}"));
        let is_finalize = order == Order::Finalize;
        let id = self.rolling().gates.note_order(is_finalize);
        self.step_server(server, |node, now| {
            let ticket = node.issue_ticket().expect("it leads");
            node.handle_control(now, CONNECTION, Control::Order { id, ticket, order });
        })
    }

    /// Takes the answer to one of the operator's orders.
    pub fn hear_for_roll(&mut self, server: usize, notice: &Notice) -> Checked {
        let Notice::Ordered { id, result } = notice else { return Ok(()) };
        self.note(format_args!("server {server} -> operator: {result:?}"));
        let rolling = self.rolling();
        if rolling.gates.note_answer(*id, result.is_err()) {
            rolling.is_finalized = *result == Ok(Effect::Done);
        } else if rolling.gates.is_latest(*id) && *result == Ok(Effect::Done) {
            probe::hit("sim: a wave came back");
            rolling.wave = None;
        } else if rolling.gates.is_latest(*id)
            && result.is_ok()
            && !std::mem::replace(&mut rolling.is_admitted, true)
        {
            return self.check_admission(server);
        }
        Ok(())
    }

    /// No server may stay down for its program once the faults have ended.
    pub fn give_in_to_finalizing(&mut self) {
        let Some(rolling) = self.rolling.as_mut().filter(|it| it.gates.may_be_finalized()) else {
            return;
        };
        rolling.is_next_installed = true;
        for server in self.servers_of_other_release() {
            self.crash_server(server, 100 * MILLISECOND);
        }
    }

    /// Rolls a quiet cluster to either release, and finalizes that if it is the next.
    pub fn finish_roll(&mut self) -> Checked {
        let Some(rolling) = &mut self.rolling else { return Ok(()) };
        (rolling.wave, rolling.is_finalized) = (None, false);
        rolling.is_next_installed = rolling.gates.may_be_finalized() || self.random.random();
        let goal = if rolling.is_next_installed { NEXT } else { WIRE_VERSION };
        let deadline = self.now + FINISH_WITHIN;
        while !self.has_revival() {
            if self.rolling().wave.is_some() || !self.servers_of_other_release().is_empty() {
                self.ask_for_wave(1)?;
            } else if !self.rolling().is_finalized {
                self.order_for_roll(Order::Finalize)?;
            } else {
                let mut formats = self.nodes().filter_map(|(_, node)| Some(node.cell()?.format()));
                if formats.all(|it| it == goal) {
                    probe::hit(if goal == NEXT {
                        "sim: it ended finalized"
                    } else {
                        "sim: it ended rolled back"
                    });
                    break;
                }
            }
            if self.now > deadline {
                let wave = &self.rolling().wave;
                return Err(Violation::new(
                    Promise::Rest,
                    format!("the roll is stuck, at {wave:?}"),
                ));
            }
            self.run_for(2 * STEP_GAP)?;
        }
        self.await_quiescence()
    }
}
