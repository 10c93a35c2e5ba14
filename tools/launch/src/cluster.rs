//! A running cluster. Nothing here restarts a process unless asked to.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use huddle_net::Security;
use huddle_server::init::{Init, Progress};
use rustix::process::Signal;

use crate::layout::{GatewayEntry, Layout};
use crate::processes::Processes;
use crate::{Gateway, Manifest, Options, Ports, Process, http_get};

const READY_WAIT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The processes of one cluster. Dropping it stops them.
pub struct Cluster {
    /// What `cluster.json` says. A command that is changed here is used from its next start.
    pub manifest: Manifest,
    // Dropped in this order: the ports and the folder are held until the processes have gone.
    processes: Processes,
    options: Options,
    layout: Layout,
    ports: Ports,
    _lock: File,
}

impl Cluster {
    /// Founds or resumes a cluster, and waits until it is ready.
    pub fn start(options: &Options) -> anyhow::Result<Self> {
        let mut cluster = Self::prepare(options)?;
        cluster.launch()?;
        cluster.wait_ready()?;
        cluster.apply_changed_settings()?;
        Ok(cluster)
    }

    /// Checks the options, locks the folder and takes the ports, but starts nothing.
    pub fn prepare(options: &Options) -> anyhow::Result<Self> {
        huddle_net::raise_open_file_limit();
        Security::load(options.certs.as_deref(), None)?;
        options.password_file.as_deref().map(huddle_net::read_password).transpose()?;
        // A folder is made only once everything else is known to be in order.
        let held = options.dir.exists().then(|| lock(&options.dir)).transpose()?;
        let mut ports = Ports::default();
        let layout = Layout::settle(options, &mut ports)?;
        let manifest = layout.manifest(options)?;
        let _lock = held.map_or_else(|| lock(&options.dir), Ok)?;
        layout.save(&options.dir)?;
        let processes = Processes::new(options.dir.join("logs"));
        Ok(Self { manifest, processes, options: options.clone(), layout, ports, _lock })
    }

    /// Starts every process, without waiting for any.
    pub fn launch(&mut self) -> anyhow::Result<()> {
        self.all().try_for_each(|process| self.restart(process))
    }

    /// Founds the cluster if it is new, waits until every process is ready, and writes
    /// `cluster.json`. Fails if a process has ended.
    pub fn wait_ready(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + READY_WAIT;
        self.wait_ready_while(|waiting_for| {
            ensure!(Instant::now() < deadline, "{waiting_for} wasn't ready in {READY_WAIT:?}");
            Ok(())
        })
    }

    /// The same, for as long as `go_on` allows. It is told what is being waited for.
    pub fn wait_ready_while(
        &mut self,
        mut go_on: impl FnMut(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut pause = |cluster: &mut Self, waiting_for: &str| {
            go_on(waiting_for)?;
            std::thread::sleep(POLL_INTERVAL);
            cluster.all().try_for_each(|process| cluster.ensure_running(process))
        };
        if !self.layout.is_founded {
            let mut init = self.init()?;
            while let Progress::WaitingFor(awaited) = init.step()? {
                pause(self, &awaited)?;
            }
            self.layout.is_founded = true;
            self.layout.save(&self.options.dir)?;
        }
        for process in self.all() {
            while !self.is_ready(process) {
                pause(self, &process.to_string())?;
            }
        }
        while let Err(error) = self.learn_cells().and_then(|()| self.learn_id()) {
            pause(self, &format!("the cluster's status ({error})"))?;
        }
        self.manifest.save(&self.options.dir)
    }

    /// Whether a process says that it is ready.
    pub fn is_ready(&self, process: Process) -> bool {
        let http = match process {
            Process::Server(id) => &self.manifest.servers[id as usize].http,
            Process::Gateway(index) if self.options.client_tls => {
                return self.gateway(index).and_then(|mut it| it.call(&["HUDDLE.CLUSTER"])).is_ok();
            }
            Process::Gateway(index) => &self.manifest.gateways[index].http,
        };
        matches!(http_get(http, "/ready", None), Ok((200, _)))
    }

    /// Connects to a gateway.
    pub fn gateway(&self, index: usize) -> anyhow::Result<Gateway> {
        let address = &self.manifest.gateways[index].address;
        let certs = self.options.certs.as_ref().filter(|_| self.options.client_tls);
        let authority = certs.map(|certs| certs.join(huddle_net::AUTHORITY_FILE));
        Gateway::connect(address, self.options.password_file.as_deref(), authority.as_deref())
    }

    /// Runs a process's command again, without waiting for it. A running one is killed first.
    pub fn restart(&mut self, process: Process) -> anyhow::Result<()> {
        let (command, pid) = match process {
            Process::Server(id) => {
                let entry = &mut self.manifest.servers[id as usize];
                (&entry.command, &mut entry.pid)
            }
            Process::Gateway(index) => {
                let entry = &mut self.manifest.gateways[index];
                (&entry.command, &mut entry.pid)
            }
        };
        *pid = self.processes.start(process, command)?;
        Ok(())
    }

    /// Starts one more server, which becomes a spare, and returns its id.
    pub fn add_server(&mut self) -> anyhow::Result<u32> {
        let id = self.manifest.servers.len() as u32;
        self.layout.add_server(&mut self.ports)?;
        self.layout.save(&self.options.dir)?;
        self.manifest.servers.push(self.layout.server(id, &self.options)?);
        self.restart(Process::Server(id))?;
        Ok(id)
    }

    /// Signals a process, if it is running.
    pub fn signal(&self, process: Process, signal: Signal) {
        self.processes.signal(process, signal);
    }

    /// Kills a process with SIGKILL, and waits until it has gone.
    pub fn kill(&mut self, process: Process) {
        self.processes.kill(process);
    }

    /// Asks a process to stop with SIGTERM, and waits until it has. None if it wasn't running.
    pub fn terminate(&mut self, process: Process) -> Option<ExitStatus> {
        self.signal(process, Signal::TERM);
        self.signal(process, Signal::CONT);
        self.processes.wait(process)
    }

    /// Whether a process is running, or paused.
    pub fn is_running(&mut self, process: Process) -> bool {
        self.processes.is_running(process)
    }

    /// The processes that have ended by themselves since the last call.
    pub fn reap(&mut self) -> Vec<(Process, ExitStatus)> {
        self.processes.reap()
    }

    /// Where a process's output goes.
    pub fn log_path(&self, process: Process) -> PathBuf {
        self.processes.log_path(process)
    }

    /// Every process, servers first.
    pub fn all(&self) -> impl Iterator<Item = Process> + use<> {
        let servers = (0..self.manifest.servers.len() as u32).map(Process::Server);
        servers.chain((0..self.manifest.gateways.len()).map(Process::Gateway))
    }

    /// A resumed cluster has its own settings. Those asked for anew become orders.
    pub(crate) fn apply_changed_settings(&mut self) -> anyhow::Result<()> {
        let asked = self.options.settings.clone();
        let mut kept = self.layout.settings.clone();
        if let Some(bytes) = asked.capacity.filter(|_| asked.capacity != kept.capacity) {
            self.gateway(0)?.call(&["HUDDLE.ADMIN", "CAPACITY", &bytes.to_string()])?;
            kept.capacity = Some(bytes);
        }
        if let Some(budget) = asked.move_budget.filter(|_| asked.move_budget != kept.move_budget) {
            self.gateway(0)?.call(&["HUDDLE.ADMIN", "BUDGET", &budget.to_string()])?;
            kept.move_budget = Some(budget);
        }
        if let Some(limit) = asked.read_limit.filter(|_| asked.read_limit != kept.read_limit) {
            self.gateway(0)?.call(&["HUDDLE.ADMIN", "READ-LIMIT", &limit.to_string()])?;
            kept.read_limit = Some(limit);
        }
        if let Some(price) = asked.move_price.filter(|_| asked.move_price != kept.move_price) {
            self.gateway(0)?.call(&["HUDDLE.ADMIN", "MOVE-PRICE", &price.to_string()])?;
            kept.move_price = Some(price);
        }
        if let Some(bytes) =
            asked.evidence_bytes.filter(|_| asked.evidence_bytes != kept.evidence_bytes)
        {
            self.gateway(0)?.call(&["HUDDLE.ADMIN", "EVIDENCE-BYTES", &bytes.to_string()])?;
            kept.evidence_bytes = Some(bytes);
        }
        self.layout.settings = kept;
        self.layout.save(&self.options.dir)
    }

    /// It needn't listen for an existing cluster, since this one's name is random too.
    fn init(&self) -> anyhow::Result<Init> {
        let Manifest { cluster, coordinators, servers, .. } = &self.manifest;
        let seeds = coordinators.iter().map(|&id| servers[id as usize].peer_address.clone());
        let security =
            Security::load(self.options.certs.as_deref(), self.options.password_file.as_deref())?;
        Ok(Init::new(seeds.collect(), Some(cluster.clone()), security, Duration::ZERO))
    }

    /// Binds the gateways' later starts to the cluster that they have found.
    fn learn_id(&mut self) -> anyhow::Result<()> {
        if self.layout.cluster_id.is_some() {
            return Ok(());
        }
        let cluster = self.gateway(0)?.json(&["HUDDLE.CLUSTER"])?;
        let id = cluster["cluster_id"].as_str().context("it names no cluster id")?;
        for GatewayEntry { command, .. } in &mut self.manifest.gateways {
            if let Some(at) = command.windows(2).position(|it| it == ["--cluster-id", "any"]) {
                command[at + 1] = id.into();
            }
        }
        self.layout.cluster_id = Some(id.into());
        self.layout.save(&self.options.dir)
    }

    fn learn_cells(&mut self) -> anyhow::Result<()> {
        let status = self.gateway(0)?.json(&["HUDDLE.STATUS"])?;
        let listed = status["servers"].as_array().context("it lists no servers")?;
        for server in &mut self.manifest.servers {
            let entry = listed.iter().find(|entry| entry["id"] == server.id && entry["up"] == true);
            let entry = entry.with_context(|| format!("server {} isn't up", server.id))?;
            server.cell = serde_json::from_value(entry["cell"].clone())?;
        }
        Ok(())
    }

    fn ensure_running(&mut self, process: Process) -> anyhow::Result<()> {
        if self.is_running(process) {
            return Ok(());
        }
        let path = self.log_path(process);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let last = log.lines().rev().find(|line| line.to_lowercase().contains("error"));
        let last = last.or(log.lines().last()).unwrap_or("it said nothing");
        bail!(
            "{process} has stopped: {} (see {})",
            last.trim_start_matches("error: "),
            path.display()
        )
    }
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    let folder = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let folder = folder.with_context(|| format!("can't use the folder {}", dir.display()))?;
    // A process that was just killed, or a child between fork and exec, holds on for a moment.
    let locked = (0..20)
        .any(|_| folder.try_lock().inspect_err(|_| std::thread::sleep(POLL_INTERVAL)).is_ok());
    ensure!(locked, "the folder {} is locked: a cluster is running there", dir.display());
    Ok(folder)
}
