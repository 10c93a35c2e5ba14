//! `huddle audit`: checks each promise on real processes, from the outside.
//!
//! The [`clients`] use a stock Redis library, and record all that they send and get. The [`lab`]
//! runs a cluster behind proxies, and breaks it in rounds. Afterwards every key is read once more,
//! and each key's [`history`] is checked. Whatever any part finds goes into one [`report`].
//!
//! A killed process leaves its writes in the kernel's cache, so a missing sync can't be seen here.
//! That takes the fault simulation, or `--gateway` against machines that really lose power.

mod args;
mod clients;
mod history;
mod keys;
mod lab;
mod limits;
mod observer;
mod report;
mod status;

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rand::{SeedableRng, rngs::SmallRng};

pub use args::{Args, LabArgs};
pub use lab::Fault;

use crate::history::History;
use crate::lab::Lab;
use crate::report::Findings;

/// What all parts of one audit share.
struct Audit {
    seed: u64,
    /// Starts every key, so that audits of one cluster never meet.
    prefix: String,
    gateways: Vec<String>,
    password: Option<Vec<u8>>,
    started: Instant,
    last_value: AtomicU64,
    stopped: AtomicBool,
    history: History,
    commands: clients::Commands,
    findings: Findings,
}

impl Audit {
    fn new(seed: u64, gateways: Vec<String>, password: Option<Vec<u8>>, is_ours: bool) -> Self {
        Self {
            seed,
            prefix: format!("audit-{:08x}", fresh_number() as u32),
            gateways,
            password,
            started: Instant::now(),
            last_value: AtomicU64::new(0),
            stopped: AtomicBool::new(false),
            history: History::default(),
            commands: clients::Commands::new(is_ours),
            findings: Findings::default(),
        }
    }

    fn now_micros(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    fn is_running(&self) -> bool {
        !self.stopped.load(Ordering::Relaxed)
    }

    fn random(&self, role: &str, number: u32) -> SmallRng {
        let role = role
            .bytes()
            .fold(u64::from(number), |sum, byte| sum.wrapping_mul(131) ^ u64::from(byte));
        SmallRng::seed_from_u64(self.seed ^ role.rotate_left(20))
    }

    /// Runs the clients for as long as `meanwhile` takes.
    fn under_load(
        &self,
        clients: u32,
        observer: Option<&observer::Observer>,
        meanwhile: impl FnOnce(&clients::Load) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        struct StopOnDrop<'a>(&'a AtomicBool);
        impl Drop for StopOnDrop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let load = clients::Load::new(self);
        std::thread::scope(|scope| {
            let _stop = StopOnDrop(&self.stopped);
            load.start(scope, clients, observer);
            scope.spawn(|| limits::watch(self));
            meanwhile(&load)
        })
    }
}

/// Runs one audit and prints its report. Fails if a promise was broken.
pub fn run(args: Args) -> anyhow::Result<()> {
    let seed = args.seed.unwrap_or_else(|| fresh_number() % 1_000_000);
    let span = Duration::from_secs(args.seconds);
    let (audit, mut lab) = if args.gateways.is_empty() {
        let lab = Lab::start(&args.lab).context("can't start a cluster")?;
        (Audit::new(seed, lab.gateways(), None, true), Some(lab))
    } else {
        let password = args.password_file.as_deref().map(huddle_net::read_password).transpose()?;
        (
            Audit::new(
                seed,
                args.gateways.clone(),
                password.map(|password| password.to_vec()),
                false,
            ),
            None,
        )
    };
    status::Status::ask(&mut clients::Session::new(&audit, 0))
        .context("can't get the cluster's status")?;

    eprintln!("loading the cluster for {} s, with seed {seed}", args.seconds);
    let observer = lab.as_ref().map(Lab::observer);
    audit.under_load(args.clients, observer.as_deref(), |load| match &mut lab {
        Some(lab) => lab.torment(&audit, load, span),
        None => {
            std::thread::sleep(span);
            Ok(())
        }
    })?;
    lab.as_mut().map(|lab| lab.conclude(&audit)).transpose()?;

    eprintln!("reading every key once more, and checking the histories");
    let last_reads_from = audit.now_micros();
    let held_bytes = clients::read_everything(&audit);
    limits::check_accounting(&audit, &held_bytes);
    audit.commands.check(&audit);
    audit.history.check(last_reads_from, &audit.findings);

    let report = audit.findings.take_report(seed);
    println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    if let Some(lab) = lab.filter(|_| !report.kept) {
        eprintln!(
            "the cluster's logs and the list of faults are in {}",
            lab.keep_folder().display()
        );
    }
    ensure!(report.kept, "a promise was broken");
    Ok(())
}

fn fresh_number() -> u64 {
    RandomState::new().hash_one(0)
}
