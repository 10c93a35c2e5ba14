//! The audit's own cluster, and the rounds in which it is broken and mended.
//!
//! A round causes a few faults at once, lets the load meet them, undoes them, and waits until the
//! cluster is whole. At most one disk goes bad in a round, which is what Huddle assumes.

mod aftermath;
mod disks;
mod drills;
mod faults;
mod network;
mod owners;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use clap::ValueEnum;
use huddle_launch::{Cluster, Options, Ports, Process, Signal};
use huddle_net::Port;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::SmallRng};

pub use self::faults::Fault;
use self::network::Network;
use crate::clients::{Load, Session};
use crate::observer::Observer;
use crate::report::Promise;
use crate::status::Status;
use crate::{Audit, LabArgs};

/// Far longer than coming back takes: this is about whether it ever does.
const COME_BACK_WAIT: Duration = Duration::from_secs(90);

/// The gateways' own counters that show which rare paths the load has reached.
const ROUTER_FIGURES: [&str; 4] = ["copy_hits", "copies_revoked", "hedges", "redirects"];

pub struct Lab {
    // Dropped in this order: the processes go before their ports and their folder.
    cluster: Cluster,
    network: Network,
    _ports: Ports,
    temporary: Option<tempfile::TempDir>,
    folder: PathBuf,
    fault_log: File,
    args: LabArgs,
    /// Those that the audit has ended, and not yet restarted.
    down: BTreeSet<Process>,
    drills: u32,
    /// The last reading of each of [`ROUTER_FIGURES`], by process id.
    router_counts: BTreeMap<(u32, &'static str), u64>,
    /// How often each server has had a file spoiled.
    corruptions: BTreeMap<u32, usize>,
    is_stuck: bool,
}

impl Lab {
    pub fn start(args: &LabArgs) -> anyhow::Result<Self> {
        let temporary = args
            .dir
            .is_none()
            .then(|| tempfile::Builder::new().prefix("huddle-audit-").tempdir())
            .transpose()?;
        let folder = args
            .dir
            .clone()
            .or(temporary.as_ref().map(|folder| folder.path().to_owned()))
            .expect("it is one of the two");
        ensure!(
            folder.read_dir().map_or(true, |mut files| files.next().is_none()),
            "{} isn't empty",
            folder.display()
        );

        let mut options = Options::new(args.servers, &folder);
        options.gateways = args.reads.len().try_into()?;
        options.copies = Some(args.copies);
        options.gateway_args.push("--threads=1".to_owned());
        options.gateway_args.extend(args.hint_bytes.map(|bytes| format!("--hint-bytes={bytes}")));
        options.settings.capacity = Some(args.capacity);
        options.settings.move_budget = Some(args.move_budget.into());
        let mut cluster = Cluster::prepare(&options)?;
        for (gateway, reads) in cluster.manifest.gateways.iter_mut().zip(&args.reads) {
            gateway.command.push(format!("--reads={reads}"));
        }
        let (network, mut ports) = (Network::new()?, Ports::default());
        put_behind_proxies(&mut cluster, &network, &mut ports)?;
        cluster.launch()?;
        cluster.wait_ready()?;

        let fault_log = File::create(folder.join("faults.log"))?;
        Ok(Self {
            cluster,
            network,
            _ports: ports,
            temporary,
            folder,
            fault_log,
            args: args.clone(),
            down: BTreeSet::new(),
            drills: 0,
            router_counts: BTreeMap::new(),
            corruptions: BTreeMap::new(),
            is_stuck: false,
        })
    }

    pub fn gateways(&self) -> Vec<String> {
        self.cluster.manifest.gateways.iter().map(|gateway| gateway.address.clone()).collect()
    }

    pub fn observer(&self) -> Arc<Observer> {
        self.network.observer.clone()
    }

    pub fn keep_folder(mut self) -> PathBuf {
        self.temporary.take().map_or(self.folder, tempfile::TempDir::keep)
    }

    /// Runs rounds for `span`, or until the cluster fails to come back. Faults are dealt from a
    /// shuffled deck, so that even a short run has many kinds.
    pub fn torment(&mut self, audit: &Audit, load: &Load, span: Duration) -> anyhow::Result<()> {
        let kinds = if self.args.faults.is_empty() {
            Fault::value_variants().iter().copied().filter(|&it| it != Fault::StaleHints).collect()
        } else {
            self.args.faults.clone()
        };
        let companions: Vec<_> =
            kinds.iter().copied().filter(|fault| fault.may_accompany()).collect();
        let (mut random, mut deck, end) =
            (audit.random("faults", 0), Vec::new(), Instant::now() + span);
        loop {
            sleep(Duration::from_millis(random.random_range(200..1200)));
            let Some(status) = self.wait_until_whole(audit).filter(|_| Instant::now() < end) else {
                return Ok(());
            };
            self.network.runtime.block_on(owners::check(
                audit,
                &self.cluster.manifest,
                &status,
                load.busy_keys(),
            ));
            self.count_router_figures(audit);
            if deck.is_empty() {
                deck = kinds.clone();
                deck.shuffle(&mut random);
            }
            let fault = deck.pop().expect("there is at least one kind");
            let extra_count = if fault.is_drill() { 0 } else { random.random_range(0..3) };
            let extras = companions
                .choose_multiple(&mut random, extra_count)
                .copied()
                .filter(|&extra| extra != fault);
            self.round(
                audit,
                &status,
                std::iter::once(fault).chain(extras).collect(),
                &mut random,
            )?;
        }
    }

    fn round(
        &mut self,
        audit: &Audit,
        status: &Status,
        faults: Vec<Fault>,
        random: &mut SmallRng,
    ) -> anyhow::Result<()> {
        // Faults in one cell are harder on it than faults in several.
        let focus = status.cells.choose(random).expect("a cluster has cells");
        for &fault in &faults {
            if let Some(detail) = self.cause(fault, audit, status, focus, random)? {
                self.note(audit, &format!("{}: {detail}", fault.name()))?;
                audit.findings.fault(fault.name());
            }
            sleep(Duration::from_millis(random.random_range(0..300)));
        }
        if !faults[0].is_drill() {
            let hold_ms = if random.random_ratio(1, 12) { 4000..7000 } else { 0..2200 };
            sleep(Duration::from_millis(random.random_range(hold_ms)));
        }
        // Half of the time, servers come back into a network that is still broken.
        if random.random() && !self.down.is_empty() {
            self.restart_the_dead()?;
            sleep(Duration::from_millis(random.random_range(0..1500)));
        }
        self.mend(audit, random.random())
    }

    /// Undoes every fault but those of disks.
    fn mend(&mut self, audit: &Audit, breaks_held_connections: bool) -> anyhow::Result<()> {
        self.network.heal(breaks_held_connections);
        self.cluster.all().for_each(|process| self.cluster.signal(process, Signal::CONT));
        self.restart_the_dead()?;
        self.note(audit, "mended")
    }

    fn kill(&mut self, process: Process) {
        self.cluster.kill(process);
        self.down.insert(process);
    }

    fn kill_everything(&mut self) {
        self.cluster.all().for_each(|process| self.cluster.signal(process, Signal::KILL));
        self.cluster.all().for_each(|process| self.kill(process));
    }

    fn restart_the_dead(&mut self) -> anyhow::Result<()> {
        std::mem::take(&mut self.down)
            .into_iter()
            .try_for_each(|process| self.cluster.restart(process))
    }

    fn wait_until_whole(&mut self, audit: &Audit) -> Option<Status> {
        let (mut session, deadline) = (Session::new(audit, 0), Instant::now() + COME_BACK_WAIT);
        loop {
            for (process, ending) in self.cluster.reap() {
                let log =
                    std::fs::read_to_string(self.cluster.log_path(process)).unwrap_or_default();
                let panic: Vec<_> = log
                    .rfind("panicked at")
                    .iter()
                    .flat_map(|&at| log[at..].lines().take(2))
                    .collect();
                audit.findings.breach(
                    Promise::ComesBack,
                    format!("{process} ended by itself ({ending}) {}", panic.join(" ")),
                );
                self.cluster.restart(process).ok()?;
            }
            let unready: Vec<_> =
                self.cluster.all().filter(|&process| !self.cluster.is_ready(process)).collect();
            match Status::ask(&mut session) {
                Ok(status)
                    if unready.is_empty() && status.is_whole() && self.all_have_map(&status) =>
                {
                    return Some(status);
                }
                status if Instant::now() > deadline => {
                    let _ = self.note(audit, &format!("{status:?}"));
                    audit.findings.breach(Promise::ComesBack, format!("the cluster isn't whole after {COME_BACK_WAIT:?}; not ready: {unready:?}"));
                    self.is_stuck = true;
                    return None;
                }
                _ => sleep(Duration::from_millis(100)),
            }
        }
    }

    fn count_router_figures(&mut self, audit: &Audit) {
        for gateway in &self.cluster.manifest.gateways {
            let (_, text) =
                huddle_launch::http_get(&gateway.http, "/metrics", None).unwrap_or_default();
            for figure in ROUTER_FIGURES {
                let name = format!("_{figure}_total ");
                if let Some(count) =
                    text.lines().find_map(|line| line.split_once(&name)?.1.parse::<u64>().ok())
                {
                    let before =
                        self.router_counts.insert((gateway.pid, figure), count).unwrap_or(0);
                    audit.findings.count(figure, count.saturating_sub(before));
                }
            }
        }
    }

    /// A spare that has yet to hear of its new seat looks ready, but its disk is as good as wiped.
    fn all_have_map(&self, status: &Status) -> bool {
        let line = format!("huddle_server_map_version {}\n", status.map_version);
        let has_it = |http: &str| {
            huddle_launch::http_get(http, "/metrics", None)
                .is_ok_and(|(_, text)| text.contains(&line))
        };
        self.cluster.manifest.servers.iter().all(|server| has_it(&server.http))
    }

    /// Writes the audit's clock, which histories use, beside the time of day, which logs use.
    fn note(&mut self, audit: &Audit, event: &str) -> anyhow::Result<()> {
        let ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
        let time_of_day = format!(
            "{:02}:{:02}:{:02}.{:03}",
            ms / 3_600_000 % 24,
            ms / 60_000 % 60,
            ms / 1000 % 60,
            ms % 1000
        );
        Ok(writeln!(
            self.fault_log,
            "{:9.3} s  {time_of_day}  {event}",
            audit.now_micros() as f64 / 1e6
        )?)
    }
}

/// Makes every server advertise proxies, and every process call only those.
fn put_behind_proxies(
    cluster: &mut Cluster,
    network: &Network,
    ports: &mut Ports,
) -> anyhow::Result<()> {
    let manifest = &mut cluster.manifest;
    let mut peer_proxies = Vec::new();
    for server in &mut manifest.servers {
        let (data, peer) =
            (format!("127.0.0.1:{}", ports.any()?), format!("127.0.0.1:{}", ports.any()?));
        network.proxy(&data, server.id, Port::Data, &server.address)?;
        network.proxy(&peer, server.id, Port::Peer, &server.peer_address)?;
        server.command.extend([format!("--advertise={data}"), format!("--peer-advertise={peer}")]);
        peer_proxies.push((server.peer_address.clone(), peer));
    }
    let servers = manifest.servers.iter_mut().map(|server| &mut server.command);
    for command in servers.chain(manifest.gateways.iter_mut().map(|gateway| &mut gateway.command)) {
        if let Some(option) =
            command.iter().position(|word| word == "--coordinators" || word == "--seeds")
        {
            for (direct, proxy) in &peer_proxies {
                command[option + 1] = command[option + 1].replace(direct, proxy);
            }
        }
    }
    Ok(())
}
