//! The simulated world: true time, the queue of events, and the loop that takes them in order.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::{CLOCK_DRIFT_PERCENT_MAX, Time};
use huddle_node::CutoffControl;
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::founding::Sender;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ConnectionId, Group};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxBuildHasher;

use crate::ambushes::Ambushes;
use crate::checks::{Checked, Checks, Promise, Violation};
use crate::clients::Clients;
use crate::commands::Commands;
use crate::daily::Daily;
use crate::death::Death;
use crate::flushes::{self, Flushes};
use crate::foreign::ForeignServer;
use crate::looks::Looks;
use crate::network::{Network, Process};
use crate::peer_ambushes::PeerAmbushes;
use crate::races::{self, Races};
use crate::rolling::Rolling;
use crate::routers::RouterHost;
use crate::scenario::Scenario;
use crate::servers::Server;
use crate::stale_exclusion::StaleExclusion;
use crate::stalls::Stalls;
use crate::stamps::Stamps;
use crate::surge::{SEEDS_PER_SURGE, Surge};
use crate::transactions::Transactions;
use crate::wide::Wide;
use crate::witnesses::Witnesses;
use crate::{Options, Tally, Workload};

/// True time, which no process can read.
pub(crate) type Micros = u64;
pub(crate) const MILLISECOND: Micros = 1000;
pub(crate) const SECOND: Micros = 1_000_000;

/// How long after the last fault everything must be quiescent.
const RECOVERY_PHASE_MAX: Micros = 90 * SECOND;
/// A run that takes more steps than this is spinning.
const STEPS_MAX: u64 = 5_000_000;

/// A process's clock. It runs at a steady rate, within the stated bound of every other, unless
/// its machine is frozen.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// What it read at the true time `since`.
    origin: Micros,
    since: Micros,
    parts_per_million: u64,
}

impl Clock {
    pub fn new(random: &mut SmallRng) -> Self {
        let spread = u64::from(CLOCK_DRIFT_PERCENT_MAX) * 10_000 * 49 / 100;
        let offset = [0, spread, 2 * spread][random.random_range(0..3)];
        let origin = random.random_range(0..1000 * SECOND);
        Self { origin, since: 0, parts_per_million: 1_000_000 - spread + offset }
    }

    /// The same machine's clock after a reboot, which began it again from zero `uptime` ago.
    pub fn rebooted(self, now: Micros, uptime: Micros) -> Self {
        Self { origin: uptime, since: now, ..self }
    }

    /// The same clock, if it stands still from `now` to `until`.
    pub fn stopped(self, now: Micros, until: Micros) -> Self {
        Self { origin: self.read(now).micros, since: until.max(self.since), ..self }
    }

    pub fn read(self, now: Micros) -> Time {
        Time {
            micros: self.origin
                + now.saturating_sub(self.since) * self.parts_per_million / 1_000_000,
        }
    }

    /// When the clock will have reached `time`, if that is within a day.
    pub fn when(self, time: Time) -> Option<Micros> {
        let ahead = time.micros.saturating_sub(self.origin);
        (ahead < 86_400 * SECOND)
            .then(|| self.since + (ahead * 1_000_000).div_ceil(self.parts_per_million))
    }
}

#[derive(Debug)]
pub(crate) enum Event {
    Peer {
        from: Sender,
        to: usize,
        message: Box<PeerMessage>,
    },
    /// The oldest thing on its way along a link reaches the server, or the router.
    AtServer(usize),
    AtRouter(usize),
    Wake(Process),
    Sync(usize),
    Start(Process),
    /// A step of a run of `init` that has this listening time.
    Init(Duration),
    InitOrder(usize, Box<Control>),
    /// A message of `huddle recover` reaches a machine.
    ToolOrder(usize, ConnectionId, Box<Control>),
    RemoveForeignFolder,
    Operation,
    /// A read of a key that has just been written or read, which is when a stale answer shows.
    FollowUpRead(usize),
    /// A router's first query after a freeze.
    ReadAll(usize),
    OperatorMove,
    OperatorBundle,
    OperatorOrder,
    Roll,
    CancelDrain(CellId),
    Fault,
    SeatMoveFault,
    /// Of a server of this group, or of any.
    Death(Option<Group>),
    StaleExclusion(StaleExclusion),
    Flush(flushes::Event),
}

pub(crate) struct World {
    pub now: Micros,
    pub random: SmallRng,
    pub scenario: Scenario,
    pub servers: Vec<Server>,
    pub routers: Vec<RouterHost>,
    pub network: Network,
    pub clients: Clients,
    /// The clients of the workload of commands. They use only the keys of `clients`.
    pub commands: Option<Commands>,
    /// Those of the workload of transactions, likewise.
    pub transactions: Option<Transactions>,
    /// And those of the workload of flushes.
    pub flushes: Option<Flushes>,
    /// And of races.
    pub races: Option<Races>,
    pub checks: Checks,
    pub tally: Tally,
    pub is_fault_phase: bool,
    /// None until the surge begins.
    pub surge: Option<Surge>,
    pub ends_with_surge: bool,
    /// Whether every reply says that its server is fully busy.
    pub seems_busy: bool,
    pub has_reading_threads: bool,
    pub has_freezes: bool,
    has_bundles: bool,
    pub reads_items: bool,
    pub has_hot_keys: bool,
    pub looks: Option<Looks>,
    pub has_siblings: bool,
    pub ambushes: Option<Ambushes>,
    pub peer_ambushes: Option<PeerAmbushes>,
    pub witnesses: Option<Witnesses>,
    pub stalls: Option<Stalls>,
    pub stamps: Stamps,
    pub daily: Option<Daily>,
    pub death: Option<Death>,
    pub wide: Option<Wide>,
    pub rolling: Option<Rolling>,
    pub recording: Option<crate::Recording>,
    pub is_injecting_founding_faults: bool,
    pub foreign_folders: Rc<crate::foreign::Folders>,
    pub foreign_server: Option<ForeignServer>,
    queue: BTreeMap<(Micros, u64), Event>,
    /// Each machine's, if they have any.
    pub cutoffs: Vec<CutoffControl>,
    pub has_full_servers: bool,
    events_scheduled: u64,
    pub trace: bool,
}

impl World {
    pub fn new(seed: u64, options: Options) -> Self {
        let Options { workload, trace, .. } = options;
        let mut random = SmallRng::seed_from_u64(seed);
        let mut scenario = Scenario::choose(&mut random);
        if workload == Workload::Flushes {
            flushes::plan(&mut scenario, seed);
        }
        let races = (workload == Workload::Races).then(|| races::plan(&mut scenario));
        if options.freezes {
            crate::freezes::plan(&mut scenario);
        }
        let daily = options.daily.then(|| Daily::plan(&mut scenario, seed));
        let death = options.death.then(|| Death::plan(&mut scenario, &mut random));
        let wide = options.wide.then(|| Wide::plan(&mut scenario, &mut random, options));
        let rolling = options.rolling.then(|| Rolling::plan(&mut scenario, &mut random));
        let ambushes = options.ambushes.then(|| Ambushes::plan(&mut scenario));
        let witnesses = options.witnesses.then(|| Witnesses::plan(&mut scenario));
        // A wide run has one more machine, for a stand-in.
        let servers = scenario.servers() + usize::from(options.wide);
        if workload == Workload::Collections {
            Commands::make_room_for_collections(&mut scenario);
        }
        let transactions = matches!(
            workload,
            Workload::Transactions | Workload::Expiries | Workload::Clocks | Workload::Overwrites
        )
        .then(|| Transactions::plan(&mut scenario, workload, seed));
        if options.hot_keys {
            crate::hot_keys::plan(&mut scenario);
        }
        if options.siblings {
            crate::siblings::plan(&mut scenario);
        }
        // Few copies would be made otherwise.
        let has_bundles = options.bundles || seed % 5 < 2 && !options.daily;
        if has_bundles {
            crate::bundles::plan(&mut scenario, seed);
        }
        let looks = options.looks.then(|| Looks::plan(&mut scenario));
        let mut clients = Clients::new(seed, scenario.keys);
        if options.colliding_keys {
            clients.make_keys_collide(seed);
        }
        let flushes =
            (workload == Workload::Flushes).then(|| Flushes::new(seed, &mut clients.keys));
        let commands =
            matches!(workload, Workload::Commands | Workload::Scripts | Workload::Collections)
                .then(|| Commands::new(&mut random, servers, &mut clients.keys, options));
        let checks = Checks::new(&scenario);
        Self {
            now: 0,
            servers: (0..servers)
                .map(|at| Server::new(at, &scenario, Clock::new(&mut random)))
                .collect(),
            routers: scenario
                .routers
                .iter()
                .map(|_| RouterHost::new(Clock::new(&mut random)))
                .collect(),
            network: Network::default(),
            clients,
            commands,
            transactions,
            flushes,
            races,
            checks,
            tally: Tally::default(),
            is_fault_phase: true,
            surge: None,
            cutoffs: (0..servers).map(|_| CutoffControl::default()).collect(),
            has_full_servers: options.full_servers,
            seems_busy: seed % 8 == 5,
            ends_with_surge: options.surges
                || (seed.is_multiple_of(SEEDS_PER_SURGE) && !options.wide && !options.daily),
            has_reading_threads: options.reading_threads,
            has_freezes: options.freezes,
            has_bundles,
            reads_items: options.reads_items,
            has_hot_keys: options.hot_keys,
            has_siblings: options.siblings,
            ambushes,
            looks,
            peer_ambushes: options.peers.then(PeerAmbushes::default),
            witnesses,
            stalls: options.stalls.then(Stalls::default),
            stamps: Stamps::new(seed),
            daily,
            death,
            wide,
            rolling,
            recording: None,
            is_injecting_founding_faults: false,
            foreign_folders: Rc::default(),
            foreign_server: None,
            queue: BTreeMap::new(),
            events_scheduled: 0,
            random,
            scenario,
            trace,
        }
    }

    pub fn run_fault_phase(&mut self) -> Checked {
        self.note(format_args!("{:?}", self.scenario));
        for process in self.processes() {
            self.schedule_within(100 * MILLISECOND, Event::Start(process));
        }
        self.begin_founding()?;
        for event in [Event::Operation, Event::OperatorMove, Event::OperatorOrder, Event::Fault] {
            self.schedule_within(2 * SECOND, event);
        }
        if self.has_bundles {
            self.schedule(self.now, Event::OperatorBundle);
        }
        if self.rolling.is_some() {
            self.schedule(self.now, Event::Roll);
        }
        self.aim_death_at_any_instant();
        if self.wide.is_some() {
            self.play_plots()
        } else if self.daily.is_some() {
            self.play_daily_drill()
        } else {
            self.run_for(self.scenario.fault_phase)
        }
    }

    pub fn run(&mut self) -> Checked {
        self.run_fault_phase()?;
        self.end_fault_phase();
        self.finish_recovery()?;
        self.check_survival()?;
        self.bring_dead_server_back();
        let mut rest = self.await_quiescence();
        if rest.as_ref().is_err_and(|it| it.promise == Promise::Rest)
            && self.recover_from_lasting_wait()?
        {
            self.await_quiescence()?;
            rest = Ok(());
        }
        match &rest {
            Ok(()) if self.has_revival() => return self.check_end_of_revival(),
            Err(it) if it.promise == Promise::Rest && self.is_in_lasting_wait() => {
                // The order of transactions is known only from the lists' last states.
                return if self.commands.is_some() {
                    self.check_command_histories()
                } else {
                    Ok(())
                };
            }
            _ => {}
        }
        rest?;
        self.await_drains()?;
        self.await_quiescence()?;
        self.await_spread()?;
        self.finish_roll()?;
        if self.commands.is_some() {
            return self.conclude_commands();
        }
        if self.transactions.is_some() {
            return self.conclude_transactions();
        }
        if self.flushes.is_some() {
            return self.conclude_flushes();
        }
        if self.races.is_some() {
            return self.conclude_races();
        }
        self.read_everything()?;
        if self.scenario.empties_first_hosts {
            self.empty_first_hosts()?;
        }
        self.check_histories()?;
        let surges = self.ends_with_surge && !self.scenario.empties_first_hosts;
        if surges { self.run_surge() } else { Ok(()) }
    }

    pub fn await_quiescence(&mut self) -> Checked {
        let mut deadline = self.now + RECOVERY_PHASE_MAX;
        loop {
            self.run_for(130 * MILLISECOND)?;
            self.empty_servers_left_behind();
            match self.why_not_quiescent() {
                None => return Ok(()),
                Some(_) if self.has_revival() => return Ok(()),
                Some(_) if self.now <= deadline => {}
                Some(_) if self.make_room_for_mend()? => deadline = self.now + RECOVERY_PHASE_MAX,
                Some(why) => return Err(Violation::new(Promise::Rest, why)),
            }
        }
    }

    pub fn run_for(&mut self, span: Micros) -> Checked {
        let end = self.now + span;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, number), event) = next.remove_entry();
            self.now = at;
            self.tally.steps += 1;
            self.digest((at, number));
            if self.tally.steps > STEPS_MAX {
                return Err(Violation::new(Promise::Rest, format!("spinning on {event:?}")));
            }
            self.handle(event).map_err(|violation| violation.at(at))?;
        }
        self.now = end;
        Ok(())
    }

    fn handle(&mut self, event: Event) -> Checked {
        match event {
            Event::Peer { from, to, message } => return self.deliver_to_peer(from, to, message),
            Event::AtServer(link) => return self.deliver_to_server(link),
            Event::AtRouter(link) => return self.deliver_to_router(link),
            Event::Wake(Process::Server(server)) => return self.wake_server(server),
            Event::Wake(Process::Router(router)) => return self.wake_router(router),
            Event::Sync(server) => return self.sync_disk(server),
            Event::Start(Process::Server(server)) => return self.start_server(server),
            Event::Start(Process::Router(router)) => return self.start_router(router),
            Event::Init(listen_time) => return self.step_init(listen_time),
            Event::InitOrder(host, order) => return self.deliver_order(host, *order),
            Event::ToolOrder(to, call, order) => return self.deliver_tools_order(to, call, order),
            Event::RemoveForeignFolder => {
                self.remove_foreign_folder();
                return Ok(());
            }
            Event::Flush(event) => return self.handle_flush_event(event),
            _ if !self.is_fault_phase => return Ok(()),
            Event::FollowUpRead(_) | Event::ReadAll(_) if self.flushes.is_some() => {
                return self.operate_beside_flushes();
            }
            Event::FollowUpRead(key) if self.races.is_some() => return self.look_at(key),
            Event::ReadAll(_) if self.races.is_some() => return self.race(),
            Event::Operation if self.races.is_some() => self.race()?,
            Event::Operation if self.flushes.is_some() => self.operate_beside_flushes()?,
            Event::FollowUpRead(_) if self.transactions.is_some() => return self.transact(),
            Event::FollowUpRead(key) => return self.follow_up_read(key),
            Event::ReadAll(router) => return self.read_all_at(router),
            Event::CancelDrain(cell) => return self.give(Order::CancelDrain(cell)),
            Event::Operation if self.commands.is_some() => self.send_commands()?,
            Event::Operation if self.transactions.is_some() => self.transact()?,
            Event::SeatMoveFault => {
                if self.is_fault_phase {
                    self.inject_seat_move_fault();
                }
                return Ok(());
            }
            Event::Death(group) => {
                self.inject_death(group);
                return Ok(());
            }
            Event::StaleExclusion(fault) => {
                self.continue_stale_exclusion(fault);
                return Ok(());
            }
            Event::Operation => self.operate()?,
            Event::OperatorMove => self.order_move()?,
            Event::OperatorBundle => self.order_bundle()?,
            Event::OperatorOrder => self.order_change()?,
            Event::Roll => self.roll()?,
            Event::Fault => self.inject_fault()?,
        }
        let mean_gap = match event {
            Event::Operation => self.scenario.operation_gap,
            Event::OperatorMove => self.scenario.move_gap,
            Event::OperatorBundle => crate::bundles::ORDER_GAP,
            Event::Roll => crate::rolling::STEP_GAP,
            Event::Fault => self.scenario.fault_gap,
            _ => self.scenario.fault_phase / 6,
        };
        self.schedule_within(2 * mean_gap, event);
        Ok(())
    }

    pub fn schedule(&mut self, at: Micros, event: Event) {
        self.events_scheduled += 1;
        self.queue.insert((at.max(self.now), self.events_scheduled), event);
    }

    pub fn schedule_within(&mut self, span: Micros, event: Event) {
        let at = self.now + self.random.random_range(1..=span);
        self.schedule(at, event);
    }

    pub fn processes(&self) -> Vec<Process> {
        let servers = (0..self.servers.len()).map(Process::Server);
        servers.chain((0..self.routers.len()).map(Process::Router)).collect()
    }

    /// True only during the fault phase, and then with these odds.
    pub fn should_inject(&mut self, odds: f64) -> bool {
        self.is_fault_phase && odds > 0.0 && self.random.random_bool(odds)
    }

    pub fn digest(&mut self, what: impl std::hash::Hash) {
        self.tally.digest = FxBuildHasher.hash_one((self.tally.digest, what));
    }

    pub fn note(&self, what: std::fmt::Arguments<'_>) {
        if self.trace {
            println!("{:>4}.{:06} {what}", self.now / SECOND, self.now % SECOND);
        }
    }
}
