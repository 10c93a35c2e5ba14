//! Clusters in scratch folders, and ways to wait for things.

use std::cell::Cell;
use std::io::{BufRead, BufReader};
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use huddle_launch::{Cluster, Manifest, Options, Process, Signal};
use redis::{Commands, Connection};
use rustix::process::{Pid, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_huddle");
/// Far longer than anything should take, even on a small and busy machine.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// Clusters run side by side only if each can have this many cores.
const CORES_PER_CLUSTER: usize = 3;

/// The right to run a cluster. A test may hold only one at a time, since a small machine has no more.
pub struct Turn;

static TURNS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

thread_local! {
    static HAS_TURN: Cell<bool> = const { Cell::new(false) };
}

impl Turn {
    pub fn take() -> Self {
        assert!(!HAS_TURN.replace(true), "on two cores, a second cluster would wait for ever");
        let most = std::thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER);
        *TURNS.1.wait_while(TURNS.0.lock().unwrap(), |taken| *taken >= most).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        HAS_TURN.set(false);
        *TURNS.0.lock().unwrap() -= 1;
        TURNS.1.notify_one();
    }
}

/// A cluster that is stopped and deleted when dropped. If the test has failed, it shows its logs.
pub struct TestCluster {
    cluster: Cluster,
    pub scratch: TempDir,
    _turn: Turn,
}

impl TestCluster {
    pub fn start(servers: u32) -> Self {
        Self::start_with(servers, |_, _| {})
    }

    /// Its servers have no room for bundles, so that only moves can gather a set.
    pub fn start_with_moves_alone(servers: u32) -> Self {
        Self::start_with(servers, |options, _| {
            options.server_args.push("--bundle-memory=0".into());
        })
    }

    /// `adjust` is given the options and a scratch folder.
    pub fn start_with(servers: u32, adjust: impl FnOnce(&mut Options, &Path)) -> Self {
        Self::start_adjusted(servers, adjust, |_| {})
    }

    /// The same, and `adjust_commands` may then change each process's command.
    pub fn start_adjusted(
        servers: u32,
        adjust: impl FnOnce(&mut Options, &Path),
        adjust_commands: impl FnOnce(&mut Manifest),
    ) -> Self {
        let mut this = Self::prepare(servers, adjust);
        adjust_commands(&mut this.manifest);
        this.launch().unwrap();
        this.wait_ready().unwrap();
        this
    }

    /// Takes the ports and the folder, and starts nothing.
    pub fn prepare(servers: u32, adjust: impl FnOnce(&mut Options, &Path)) -> Self {
        let (_turn, scratch) = (Turn::take(), tempfile::tempdir().unwrap());
        let mut options = Options::new(servers, scratch.path().join("cluster"));
        options.program = Some(PROGRAM.into());
        options.gateway_args.push("--threads=1".into());
        adjust(&mut options, scratch.path());
        Self { cluster: Cluster::prepare(&options).unwrap(), scratch, _turn }
    }

    /// Starts a process again. Only once a gateway has opened its ports can a test call it, so this
    /// waits for that, though not until it is ready.
    pub fn restart(&mut self, process: Process) -> anyhow::Result<()> {
        self.cluster.restart(process)?;
        if let Process::Gateway(index) = process {
            let http = &self.manifest.gateways[index].http;
            wait_until("the gateway listens", || std::net::TcpStream::connect(http).is_ok());
        }
        Ok(())
    }

    pub fn address(&self) -> &str {
        &self.manifest.gateways[0].address
    }

    pub fn redis(&self) -> Connection {
        redis(self.address())
    }

    /// Runs `huddle WORDS --gateway ...`.
    pub fn command(&self, words: &str) -> Output {
        huddle(&format!("{words} --gateway {}", self.address()))
    }

    /// Every server, as `huddle status` lists it.
    pub fn servers(&self) -> Vec<Value> {
        self.status()["servers"].as_array().unwrap().clone()
    }

    /// What `huddle status` prints, whether or not the cluster is sound.
    pub fn status_text(&self) -> String {
        let output = self.command("status");
        assert!(matches!(output.status.code(), Some(0 | 3 | 4)), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&succeeds(self.command("status --json"))).unwrap()
    }

    /// Runs `huddle recover WORDS` with every server as a seed.
    pub fn run_recover(&self, words: &str) -> Output {
        huddle(&self.recover_words(words))
    }

    /// The same with `--json`, up to its report. It may then still wait for the cells.
    pub fn start_recover(&self, words: &str) -> (Child, Value) {
        let mut command = Command::new(PROGRAM);
        command.args(self.recover_words(words).split_whitespace()).arg("--json");
        let mut tool = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let report = BufReader::new(tool.stdout.take().unwrap()).lines().next();
        (tool, serde_json::from_str(&report.unwrap().unwrap()).unwrap())
    }

    fn recover_words(&self, words: &str) -> String {
        let seeds = Vec::from_iter(self.manifest.servers.iter().map(|it| it.peer_address.as_str()));
        format!("recover --seeds {} {words}", seeds.join(","))
    }

    /// Applies a plan in which these servers take part, once there is one, and returns it. It doesn't
    /// wait for the cells, so that a test meets the mend.
    pub fn recover(&self, answering: impl IntoIterator<Item = u32>) -> Value {
        let answering = Value::from_iter(answering);
        let run = |words: &str| -> Value {
            let (mut tool, report) = self.start_recover(words);
            tool.kill().unwrap();
            tool.wait().unwrap();
            report
        };
        eventually("a plan is applied", || {
            let plan = Some(run("")).filter(|plan| plan["answering"] == answering)?;
            let word = if plan["needs_others_off"] == true { "--others-are-off" } else { "" };
            let more = if plan["needs_others_gone"] == true { "--others-are-gone" } else { "" };
            let done = run(&format!("--apply {} {word} {more}", plan["hash"].as_str()?));
            (done["applied"] == true).then_some(plan)
        })
    }

    /// The server that leads a cell, once one does.
    pub fn leader(&self, cell: u16) -> Process {
        eventually("the cell has a leader", || {
            let leads = |server: &Value| server["cell"] == cell && server["leads"] == true;
            Some(Process::Server(self.servers().into_iter().find(leads)?["id"].as_u64()? as u32))
        })
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for process in self.all().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.log_path(process)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let last = &lines[lines.len().saturating_sub(8)..];
            last.iter().for_each(|line| eprintln!("{process}: {line}"));
        }
    }
}

/// `huddle up`, as a process.
pub struct Up {
    child: Child,
    pub manifest: Manifest,
}

impl Up {
    /// Returns once it has printed `ready`.
    pub fn start(dir: &Path, options: &str) -> Self {
        let mut command = Command::new(PROGRAM);
        command.args(["up", "--port", "0", "--dir"]).arg(dir).args(options.split_whitespace());
        let child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut this = Self { child, manifest: Manifest::default() };
        let mut line = String::new();
        BufReader::new(this.child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("ready"), "{line:?}");
        this.manifest = Manifest::load(dir).unwrap();
        this
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
        self.child.wait().unwrap()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        if self.child.try_wait().unwrap().is_none() {
            self.stop(Signal::TERM);
        }
    }
}

/// What a plan of `huddle recover` says of each cell.
pub fn verdicts(plan: &Value) -> Vec<&str> {
    plan["cells"].as_array().unwrap().iter().map(|cell| cell["verdict"].as_str().unwrap()).collect()
}

pub fn redis(address: &str) -> Connection {
    redis::Client::open(format!("redis://{address}")).unwrap().get_connection().unwrap()
}

/// Runs the program to its end.
pub fn huddle(words: &str) -> Output {
    Command::new(PROGRAM).args(words.split_whitespace()).output().unwrap()
}

#[track_caller]
pub fn succeeds(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn fails_saying(output: Output, expected: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{}: {said}", output.status);
    assert!(said.contains(expected), "expected {expected:?} in {said:?}");
}

/// Tries until there is something to return.
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    eventually(what, || holds().then_some(()));
}

pub fn keys(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{prefix}:{number}")).collect()
}

/// Gives every key a value that can be told from the key.
pub fn fill(redis: &mut Connection, keys: &[String]) {
    let pairs: Vec<_> = keys.iter().map(|key| (key, value_of(key))).collect();
    redis.mset::<_, _, ()>(&pairs).unwrap();
}

/// Reads what [`fill`] wrote, checks it, and returns the number of servers read.
#[track_caller]
pub fn fetch(redis: &mut Connection, keys: &[String]) -> u32 {
    try_fetch(redis, keys).unwrap()
}

/// The same, but the read may fail. It may never be wrong.
#[track_caller]
pub fn try_fetch(redis: &mut Connection, keys: &[String]) -> redis::RedisResult<u32> {
    let reply = redis::cmd("HUDDLE.FETCH").arg(keys).query::<(u32, Vec<String>)>(redis);
    let (fanout, values) = reply.inspect_err(|error| assert_ne!(error.code(), Some("MISSING")))?;
    assert!(values.into_iter().eq(keys.iter().map(|key| value_of(key))), "a wrong answer");
    Ok(fanout)
}

fn value_of(key: &str) -> String {
    format!("<{key}>").repeat(20)
}

/// Every file under a folder.
pub fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut all: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    all.sort();
    all
}

/// The contents of every file under a folder.
pub fn contents(dir: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    files(dir).into_iter().map(|path| (std::fs::read(&path).unwrap(), path)).collect()
}
