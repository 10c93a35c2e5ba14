//! What a cluster's folder says about it. `layout.json` holds what must be the same when it is
//! resumed, and `cluster.json` describes the processes of this run, for outside scripts.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, ensure};
use huddle_server::SettingsArgs;
use serde::{Deserialize, Serialize};

use crate::Options;
use crate::ports::{Ports, loopback};

/// The memory for all servers' bundles, since they share one machine, and the least for each. Guessed.
const BUNDLE_MEBIBYTES: usize = 4096;
const SERVER_BUNDLE_MEBIBYTES_MIN: usize = 32;

const LAYOUT_FILE: &str = "layout.json";
const MANIFEST_FILE: &str = "cluster.json";
const FORMAT: u32 = 2;
/// How many servers a gateway is told about. Any one of them gives it the map.
const SEEDS_MAX: usize = 9;

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster's name.
    pub cluster: String,
    /// The servers that first hosted the coordinator.
    pub coordinators: Vec<u32>,
    /// The servers, indexed by id.
    pub servers: Vec<ServerEntry>,
    /// The gateways.
    pub gateways: Vec<GatewayEntry>,
}

/// One server's process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerEntry {
    /// Its id.
    pub id: u32,
    /// Its cell when the cluster was last found ready; none for a spare.
    pub cell: Option<u16>,
    /// Its data port.
    pub address: String,
    /// Its peer port.
    pub peer_address: String,
    /// Where it serves `/metrics`, `/health` and `/ready`.
    pub http: String,
    /// Its process id.
    pub pid: u32,
    /// Its data folder.
    pub dir: PathBuf,
    /// The command that starts it.
    pub command: Vec<String>,
}

/// One gateway's process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayEntry {
    /// Where Redis clients connect.
    pub address: String,
    /// Where it serves the dashboard and `/metrics`.
    pub http: String,
    /// Its process id.
    pub pid: u32,
    /// The command that starts it.
    pub command: Vec<String>,
}

impl Manifest {
    /// Reads `cluster.json` in a cluster's folder.
    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join(MANIFEST_FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| unreadable(&path))
    }

    pub(crate) fn save(&self, dir: &Path) -> anyhow::Result<()> {
        save(&dir.join(MANIFEST_FILE), self)
    }
}

/// The contents of `layout.json`.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    format: u32,
    cluster: String,
    founders: u32,
    /// Set once `init` has succeeded, so that servers with emptied folders are never founded anew.
    #[serde(default)]
    pub is_founded: bool,
    /// Known once it has first been ready. Until then its random name keeps gateways from any other.
    #[serde(default)]
    pub cluster_id: Option<String>,
    /// The settings that were last asked for.
    pub settings: SettingsArgs,
    /// Each server's data, peer and HTTP port.
    servers: Vec<[u16; 3]>,
    /// Each gateway's Redis and HTTP port.
    gateways: Vec<[u16; 2]>,
}

impl Layout {
    /// The layout in the folder, or else a new one, with all of its ports taken. Writes nothing.
    pub fn settle(options: &Options, ports: &mut Ports) -> anyhow::Result<Self> {
        let mut layout = Self::load(options)?.map_or_else(|| Self::new(options), Ok)?;
        for &port in layout.servers.iter().flatten() {
            ports.exactly(port).context("a port of this cluster is taken: is it still running?")?;
        }
        let earlier = std::mem::take(&mut layout.gateways);
        let mut asked = Vec::new();
        for index in (0..options.gateways).filter(|_| options.port != 0) {
            let port = options.port.checked_add(index).context("--port leaves too few ports")?;
            asked.push(ports.exactly(port)?);
        }
        for index in 0..usize::from(options.gateways) {
            let mut as_before = |which: usize| {
                let kept = earlier.get(index).and_then(|pair| ports.exactly(pair[which]).ok());
                kept.map_or_else(|| ports.any(), Ok)
            };
            let redis = asked.get(index).copied().map_or_else(|| as_before(0), Ok)?;
            layout.gateways.push([redis, as_before(1)?]);
        }
        while layout.servers.len() < options.servers as usize {
            layout.add_server(ports)?;
        }
        Ok(layout)
    }

    fn new(options: &Options) -> anyhow::Result<Self> {
        ensure!(options.servers >= 3, "a cluster needs at least three servers");
        let number = getrandom::u32().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
        Ok(Self {
            format: FORMAT,
            cluster: format!("local-{number:08x}"),
            founders: options.servers,
            is_founded: false,
            cluster_id: None,
            settings: options.settings.clone(),
            servers: Vec::new(),
            gateways: Vec::new(),
        })
    }

    fn load(options: &Options) -> anyhow::Result<Option<Self>> {
        let path = options.dir.join(LAYOUT_FILE);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => Self::parse(&text.with_context(|| unreadable(&path))?, options).map(Some),
        }
    }

    /// Refuses a layout that is damaged, or that `options` can't resume.
    fn parse(text: &[u8], options: &Options) -> anyhow::Result<Self> {
        let unreadable = || unreadable(&options.dir.join(LAYOUT_FILE));
        let layout: Self = serde_json::from_slice(text).with_context(unreadable)?;
        let Self { format, founders, .. } = layout;
        let (dir, servers) = (options.dir.display(), layout.servers.len());
        ensure!(format == FORMAT, "{dir} is in format {format}, and this version reads {FORMAT}");
        ensure!((3..=servers).contains(&(founders as usize)), "{}: it is damaged", unreadable());
        ensure!(
            servers == options.servers as usize,
            "{dir} holds a cluster of {servers} servers, not {}",
            options.servers
        );
        let (asked, founded) = (&options.settings, layout.settings.settings());
        ensure!(
            asked.placement.is_none_or(|asked| asked == founded.placement)
                && asked.inbound_rate.is_none_or(|asked| asked == founded.inbound_bytes_per_second),
            "the cluster in {dir} was founded with another --placement or \
             --inbound-rate, and those can't change"
        );
        Ok(layout)
    }

    /// Takes ports for one more server.
    pub fn add_server(&mut self, ports: &mut Ports) -> anyhow::Result<()> {
        self.servers.push([ports.any()?, ports.any()?, ports.any()?]);
        Ok(())
    }

    /// Writes the layout durably: without it, the cluster couldn't be resumed.
    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        save(&dir.join(LAYOUT_FILE), self)?;
        Ok(File::open(dir)?.sync_all()?)
    }

    /// Describes every process. None has a process id or a cell yet.
    pub fn manifest(&self, options: &Options) -> anyhow::Result<Manifest> {
        let servers = (0..self.servers.len() as u32).map(|id| self.server(id, options));
        let gateways = (0..self.gateways.len()).map(|index| self.gateway(index, options));
        Ok(Manifest {
            cluster: self.cluster.clone(),
            coordinators: self.coordinators().into(),
            servers: servers.collect::<Result<_, _>>()?,
            gateways: gateways.collect::<Result<_, _>>()?,
        })
    }

    /// In different cells where there are enough, so that losing a cell spares the coordinator.
    fn coordinators(&self) -> [u32; 3] {
        match self.founders {
            7.. => [0, 3, 6],
            4.. => [0, 1, 3],
            _ => [0, 1, 2],
        }
    }

    /// Describes one server.
    pub fn server(&self, id: u32, options: &Options) -> anyhow::Result<ServerEntry> {
        let [address, peer_address, http] = self.servers[id as usize].map(loopback);
        let dir = options.dir.join(format!("server-{id}"));
        let host = |id: u32| format!("{id}={}", loopback(self.servers[id as usize][1]));
        let mut command = self.command("server", options)?;
        for (option, value) in [
            ("--id", id.to_string()),
            ("--dir", absolute(&dir)?),
            ("--listen", address.clone()),
            ("--peer-listen", peer_address.clone()),
            ("--http", http.clone()),
            ("--coordinators", self.coordinators().map(host).join(",")),
            ("--founders", self.founders.to_string()),
        ] {
            command.extend([option.to_owned(), value]);
        }
        if !options.server_args.iter().any(|word| word.starts_with("--bundle-memory")) {
            let share = (BUNDLE_MEBIBYTES / self.servers.len()).max(SERVER_BUNDLE_MEBIBYTES_MIN);
            command.extend(["--bundle-memory".into(), format!("{share}MiB")]);
        }
        if !options.server_args.iter().any(|word| word.starts_with("--threads")) {
            let share = || huddle_server::default_threads(self.servers.len());
            command.extend(["--threads".into(), options.threads.unwrap_or_else(share).to_string()]);
        }
        // A later server would refuse a capacity that an order has raised since.
        if id < self.founders {
            command.extend(self.settings.to_words());
        }
        command.extend_from_slice(&options.server_args);
        let dir = path::absolute(dir)?;
        Ok(ServerEntry { id, cell: None, address, peer_address, http, pid: 0, dir, command })
    }

    fn gateway(&self, index: usize, options: &Options) -> anyhow::Result<GatewayEntry> {
        let [address, http] = self.gateways[index].map(loopback);
        let seeds = self.servers.iter().step_by(self.servers.len().div_ceil(SEEDS_MAX));
        let seeds: Vec<_> = seeds.map(|ports| loopback(ports[1])).collect();
        let mut command = self.command("gateway", options)?;
        let mut add = |option: &str, value: String| command.extend([option.to_owned(), value]);
        add("--listen", address.clone());
        add("--http", http.clone());
        add("--seeds", seeds.join(","));
        if !options.gateway_args.iter().any(|word| word.starts_with("--cluster-id")) {
            add("--cluster-id", self.cluster_id.clone().unwrap_or_else(|| "any".into()));
        }
        if let Some(certs) = options.certs.as_ref().filter(|_| options.client_tls) {
            add("--tls-certificate", absolute(&certs.join(huddle_net::GATEWAY_CERTIFICATE_FILE))?);
            add("--tls-key", absolute(&certs.join(huddle_net::GATEWAY_KEY_FILE))?);
        }
        if !options.gateway_args.iter().any(|word| word.starts_with("--threads")) {
            // Half of the machine is left for the servers and the clients.
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            add("--threads", (cores / 2 / self.gateways.len()).clamp(1, 8).to_string());
        }
        command.extend_from_slice(&options.gateway_args);
        Ok(GatewayEntry { address, http, pid: 0, command })
    }

    /// What the commands of servers and gateways share.
    fn command(&self, role: &str, options: &Options) -> anyhow::Result<Vec<String>> {
        let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let mut command =
            vec![absolute(&program)?, role.into(), "--cluster".into(), self.cluster.clone()];
        let secrets = [("--password-file", &options.password_file), ("--certs", &options.certs)];
        for (option, path) in secrets {
            if let Some(path) = path {
                command.extend([option.to_owned(), absolute(path)?]);
            }
        }
        Ok(command)
    }
}

fn unreadable(path: &Path) -> String {
    format!("can't read {}", path.display())
}

/// A command must work from any folder, and be written as JSON.
fn absolute(path: &Path) -> anyhow::Result<String> {
    let text = path::absolute(path)?.into_os_string().into_string().ok();
    text.with_context(|| format!("the path {} isn't UTF-8", path.display()))
}

/// Replaces a file in one step, so that a reader never sees half of it.
fn save(path: &Path, contents: &impl Serialize) -> anyhow::Result<()> {
    let write = || {
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(contents)?)?;
        file.sync_all()?;
        fs::rename(draft, path)
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn example(servers: u16) -> (Layout, Options) {
        let mut options = Options::new(servers.into(), "/shop");
        (options.program, options.settings.capacity) = (Some("/huddle".into()), Some(1 << 30));
        let mut layout = Layout::new(&options).unwrap();
        layout.cluster = "shop".into();
        layout.servers = (0..servers).map(|id| [100 + id, 200 + id, 300 + id]).collect();
        layout.gateways = vec![[6379, 8080]];
        // Otherwise each input would ask the system for its number of cores.
        options.gateway_args = vec!["--threads=1".into()];
        (layout, options)
    }

    /// Whatever is accepted as a layout is enough to describe every process.
    #[test]
    fn fuzz_layouts() {
        let (layout, options) = example(7);
        huddle_fuzz::fuzz("layout.json", &[serde_json::to_vec(&layout).unwrap()], |text| {
            let parsed = Layout::parse(text, &options).map_err(|error| format!("{error:#}"));
            let Ok(layout) = parsed else { return false };
            assert_eq!(layout.manifest(&options).unwrap().servers.len(), 7);
            true
        });
    }

    #[test]
    fn fuzz_manifests() {
        let (layout, options) = example(3);
        let example = serde_json::to_vec(&layout.manifest(&options).unwrap()).unwrap();
        huddle_fuzz::fuzz("cluster.json", &[example], |text| {
            serde_json::from_slice::<Manifest>(text).is_ok()
        });
    }
}
