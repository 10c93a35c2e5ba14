//! A large cluster under full load, on one machine: production's nodes and routers in virtual time.
//!
//! The fault simulation asks whether a few servers are right. This asks what hundreds can carry, so
//! every message is encoded, waits in queues and costs time, as on the machines of
//! `journal/runs/0.7-scale.md`. Time is charged by `hardware`'s prices and never measured. So a run
//! depends on its options alone, and shows changes in the number and size of messages, but not faster code.
//!
//! A run founds the cluster, loads the items that will be used, and plays a workload from a cold start.
//!
//! | module | what it does |
//! |---|---|
//! | `options`, `traffic` | what is offered, and when |
//! | `hardware`, `machine`, `engine` | what work costs, how packets travel, and the threads that run it all |
//! | `server`, `gateway` | the shells around a node and a router |
//! | `clients`, `operator` | the load; the founding and ordered moves |
//! | `checker` | judges every answer |
//! | `timeline`, `delays`, `busiest`, `hot` | what is printed |
//!
//! `journal/large-run.md` says what it leaves out, and how near it comes to real machines.

mod busiest;
mod checker;
mod clients;
mod delays;
mod engine;
mod gateway;
mod hardware;
mod hot;
mod machine;
mod operator;
mod options;
mod server;
mod shedding;
mod timeline;
mod traffic;

use std::sync::Mutex;
use std::time::Duration;

use huddle_base::Time;

use crate::checker::Checker;
use crate::gateway::Gateway;
pub use crate::hot::HotLoad;
use crate::machine::{Layout, Machine, Process};
pub use crate::options::Options;
use crate::server::Server;
pub use crate::timeline::Row;
use crate::timeline::Timeline;
use crate::traffic::Traffic;

/// The cluster is founded and loaded before this, which is the timeline's second 0.
const START: Time = Time { micros: 20_000_000 };
/// A later answer counts as a failure, and a failure as this wait, as in `huddle bench`.
const PATIENCE: Duration = Duration::from_secs(5);

/// What all machines share.
struct Run<'a> {
    options: &'a Options,
    layout: Layout,
    traffic: &'a Traffic,
    checker: Checker<'a>,
    timeline: Mutex<Timeline>,
    /// The second that has just ended, with `--busiest`.
    seconds: Mutex<Vec<busiest::Second>>,
}

impl Run<'_> {
    fn timeline(&self) -> std::sync::MutexGuard<'_, Timeline> {
        self.timeline.lock().expect("no thread has panicked")
    }

    fn machine(&self, number: usize) -> Machine<'_> {
        let core = hardware::Core::of_machine(self.options.seed, number);
        let process = |address| -> Box<dyn Process> {
            match address < self.layout.servers {
                true => Box::new(Server::new(self, address, core.clone())),
                false => Box::new(Gateway::new(self, address, core.clone())),
            }
        };
        let processes = self.layout.addresses_on(number).map(process).collect();
        Machine::new(number, self.layout, self.options, core, processes)
    }
}

/// Plays the run, and hands `show` each line of its report as soon as that is known.
///
/// It fails on options that can't be played and on a wrong answer, but not on a slow or failed one.
pub fn run(options: &Options, show: &(dyn Fn(&str) + Sync)) -> Result<Vec<Row>, String> {
    options.check()?;
    let traffic = &Traffic::draw(options)?;
    let run = Run {
        options,
        layout: Layout { servers: options.servers, gateways: options.gateways },
        traffic,
        checker: Checker::new(traffic, options.value_bytes.into()),
        timeline: Mutex::new(Timeline::new(options, traffic)),
        seconds: Mutex::default(),
    };
    show(timeline::HEADING);
    let end = START + Duration::from_secs(options.seconds()) + PATIENCE;
    let machines = (0..run.layout.machines()).map(|it| run.machine(it)).collect();
    engine::run(options.threads(), machines, end, &|now| {
        let servers = std::mem::take(&mut *run.seconds.lock().expect("no thread has panicked"));
        if options.busiest && now > START {
            show(&format!("until {:?}:\n{}", now - START, busiest::describe(servers)));
        }
        run.timeline().close_rows(now).iter().for_each(|row| show(&row.to_string()));
    });
    let mut timeline = run.timeline();
    timeline.summary().iter().for_each(|line| show(line));
    timeline.finish()
}
