//! A connection to a gateway that outlasts failures of servers, and restarts of the gateway.
//!
//! Invariants: it never talks to another cluster than the first; and it gives up once it has got
//! nowhere for `--retry-for` seconds.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use huddle_base::UnixMillis;
use huddle_launch::{Connection, Refused, Target, convert, error_code};
use redis::{Cmd, FromRedisValue, cmd};
use serde::de::DeserializeOwned;

use crate::clock::Clock;
use crate::evicting::{Evicting, Rooms};

/// The wait before another try. Guessed: well under an election.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long the first connection is tried. Guessed: longer than a gateway takes to restart, and
/// short enough for a mistyped address.
const FIRST_CONTACT_WAIT: Duration = Duration::from_secs(8);
/// An error is cut to this many characters, since it may name a thousand keys.
const ERROR_CHARACTERS_MAX: usize = 200;
/// How the last words begin on a connection that a gateway closes to make room.
const CLOSED_FOR_MEMORY: &str = "ERR the gateway is short of memory";
/// The cluster's time is asked for this often. Guessed.
const CLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// A reading that took longer is repeated, a few times. Guessed.
const CLOCK_DOUBT_USUAL: Duration = Duration::from_millis(50);
const CLOCK_READINGS_MAX: usize = 3;

/// Guessed: while a cell works for one connection, the others' pages are on their way.
const CONNECTIONS_PER_CELL: usize = 3;
const CONNECTIONS_MIN: usize = 8;
/// Derived: so many pages leave a quarter of a gateway's default buffers to its other clients.
const CONNECTIONS_PER_GATEWAY_MAX: usize = 48;

/// The options that all the commands share.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// Connections to use at once; fewer leave more of the cluster to its users [default: 3 for each
    /// cell, at least 8, and at most 48 for each gateway]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=512))]
    connections: Option<u16>,
    /// Give up on keys that can't be reached for this long. After a minute's outage, a restore or
    /// an import may fail even so, and leave keys missing: run it again with --only-missing
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    retry_for: u32,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
}

/// A cluster that has answered, and what all of one command's links to it share.
pub struct Cluster<'a> {
    options: &'a Options,
    pub id: String,
    /// Every recovery changes it.
    pub generation: String,
    pub connections: usize,
    /// How many have been opened. Each goes to the next gateway.
    turn: AtomicUsize,
    clock: Mutex<Option<Clock>>,
    pub evicting: Evicting,
    /// When a write last missed its deadline. For a while after that, each holds this while it is sent.
    pub jammed_at: Mutex<Option<Instant>>,
}

#[derive(serde::Deserialize)]
struct Identity {
    cluster_id: String,
    #[serde(default)]
    generation: String,
    #[serde(default)]
    cells: usize,
}

impl<'a> Cluster<'a> {
    /// It fails at once if the password is wrong, or something else than a gateway answers. If nothing
    /// does, it says so and waits a little, since the gateway may be restarting.
    pub fn find(options: &'a Options) -> anyhow::Result<Self> {
        huddle_net::allocator::keep_usual_buffers();
        let wait = FIRST_CONTACT_WAIT.min(Duration::from_secs(options.retry_for.into()));
        let (deadline, mut has_warned) = (Instant::now() + wait, false);
        let turn = AtomicUsize::new(0);
        let Identity { cluster_id: id, generation, cells } = loop {
            let error = match connect(options, turn.fetch_add(1, Relaxed)) {
                Ok((_, identity)) => break identity,
                Err(error) => error,
            };
            if error.is::<Refused>() || Instant::now() >= deadline {
                return Err(error);
            }
            if !std::mem::replace(&mut has_warned, true) {
                eprintln!("{error:#}; trying again for {} s", wait.as_secs());
            }
            std::thread::sleep(RETRY_PAUSE);
        };
        let most = CONNECTIONS_PER_GATEWAY_MAX * options.target.gateway_count();
        let usual = (CONNECTIONS_PER_CELL * cells).clamp(CONNECTIONS_MIN, most);
        let connections = options.connections.map_or(usual, usize::from);
        let (clock, evicting, jammed_at) = Default::default();
        Ok(Self { options, id, generation, connections, turn, clock, evicting, jammed_at })
    }

    /// How long anything may stay out of reach.
    pub fn retry_for(&self) -> Duration {
        Duration::from_secs(self.options.retry_for.into())
    }

    pub fn link(&self) -> Link<'_> {
        Link { cluster: self, connection: None, first_gateway: None, is_abandoned: None }
    }

    /// Each link prefers its own gateway.
    pub fn link_to_each(&self) -> impl Iterator<Item = Link<'_>> {
        self.gateways().map(|it| Link { first_gateway: Some(it), ..self.link() })
    }

    fn gateways(&self) -> Range<usize> {
        0..self.options.target.gateway_count()
    }

    /// Runs `work`, which writes items, and fails unless they have all stayed.
    pub fn without_losses<T>(&self, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        self.evicting.check(&self.link().rooms()?)?;
        let result = work()?;
        self.evicting.check(&self.link().rooms()?)?;
        self.check_not_recovered().map(|()| result)
    }

    /// It speaks of one instant during the call, so it must be a tool's last question.
    pub fn check_not_recovered(&self) -> anyhow::Result<()> {
        ensure!(
            self.current_generation()? == self.generation,
            "the cluster was recovered meanwhile, so some items that it had may be lost"
        );
        Ok(())
    }

    /// As a cell has just confirmed it. Each try goes to the next gateway, since one may be cut off.
    pub fn current_generation(&self) -> anyhow::Result<String> {
        let started = Instant::now();
        loop {
            let mut link = self.link();
            match link.try_once(cmd("HUDDLE.CLUSTER").arg("GENERATION")).map_err(blame_release)? {
                Tried::Done(generation) => return Ok(generation),
                Tried::Unavailable(error) | Tried::Unknown(error) => link.pause(started, error)?,
            }
        }
    }

    /// Runs `work` on each of `--connections` threads. The first to fail stops the others' links,
    /// and its error is the result.
    pub fn in_parallel<T: Send>(
        &self,
        work: impl Fn(&mut Link) -> anyhow::Result<T> + Sync,
    ) -> anyhow::Result<Vec<T>> {
        let is_abandoned = AtomicBool::new(false);
        let work = || match work(&mut Link { is_abandoned: Some(&is_abandoned), ..self.link() }) {
            Err(_) if is_abandoned.swap(true, Relaxed) => None,
            result => Some(result),
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.connections).map(|_| scope.spawn(work)).collect();
            threads.into_iter().filter_map(|it| it.join().expect("no thread panics")).collect()
        })
    }
}

fn connect(options: &Options, first: usize) -> anyhow::Result<(Connection, Identity)> {
    let mut gateway = options.target.connect_from(first)?;
    let identity = serde_json::from_value(gateway.json(&["HUDDLE.CLUSTER"])?)?;
    Ok((gateway.into_connection(), identity))
}

/// For the error of `HUDDLE.CLUSTER` with a word.
fn blame_release(error: anyhow::Error) -> anyhow::Error {
    match ["ERR wrong number", "ERR syntax"].iter().any(|it| error.to_string().starts_with(it)) {
        true => anyhow!("the gateway is of an earlier release: use that release's program"),
        false => error,
    }
}

pub struct Link<'a> {
    pub cluster: &'a Cluster<'a>,
    connection: Option<Connection>,
    first_gateway: Option<usize>,
    is_abandoned: Option<&'a AtomicBool>,
}

/// Marks the error of a backup that must begin again.
#[derive(Debug)]
pub struct Lapsed;

impl std::fmt::Display for Lapsed {
    fn fmt(&self, output: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        output.write_str("the cells keep no instant for it")
    }
}

/// How one try ended, unless there is no point in another.
pub enum Tried<T> {
    Done(T),
    /// The command had no effect.
    Unavailable(anyhow::Error),
    /// The command may have an effect, now or later.
    Unknown(anyhow::Error),
}

impl Link<'_> {
    /// Sends a command that changes nothing, until it is answered.
    pub fn read<T: FromRedisValue>(&mut self, command: &Cmd) -> anyhow::Result<T> {
        let started = Instant::now();
        loop {
            match self.try_once(command)? {
                Tried::Done(value) => return Ok(value),
                Tried::Unavailable(error) | Tried::Unknown(error) => self.pause(started, error)?,
            }
        }
    }

    /// The parts of the cluster's status that `T` names.
    pub fn status<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        serde_json::from_str(&self.read::<String>(&cmd("HUDDLE.STATUS"))?).context("a bad status")
    }

    pub fn rooms(&mut self) -> anyhow::Result<Rooms> {
        self.ask_cluster("ROOM")
    }

    /// The cluster's time.
    pub fn clock(&mut self) -> anyhow::Result<Clock> {
        let latest = || self.cluster.clock.lock().expect("no thread panics");
        let known = *latest();
        if let Some(clock) = known.filter(|it| it.answered.elapsed() < CLOCK_INTERVAL) {
            return Ok(clock);
        }
        let (doubt, mut best) = (|it: &Clock| it.answered - it.asked, self.ask_time()?);
        for _ in 1..CLOCK_READINGS_MAX {
            if doubt(&best) > CLOCK_DOUBT_USUAL {
                best = std::cmp::min_by_key(best, self.ask_time()?, doubt);
            }
        }
        Ok(*latest().insert(best))
    }

    fn ask_time(&mut self) -> anyhow::Result<Clock> {
        let asked = Instant::now();
        Ok(Clock { time: UnixMillis(self.ask_cluster("TIME")?), asked, answered: Instant::now() })
    }

    fn ask_cluster<T: FromRedisValue>(&mut self, what: &str) -> anyhow::Result<T> {
        self.read(cmd("HUDDLE.CLUSTER").arg(what)).map_err(blame_release)
    }

    pub fn try_once<T: FromRedisValue>(&mut self, command: &Cmd) -> anyhow::Result<Tried<T>> {
        let is_abandoned = self.is_abandoned.is_some_and(|it| it.load(Relaxed));
        ensure!(!is_abandoned, "another connection has failed");
        let next_gateway = || self.cluster.turn.fetch_add(1, Relaxed);
        let first = || self.first_gateway.unwrap_or_else(next_gateway);
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => match connect(self.cluster.options, first()) {
                Ok((connection, it)) if it.cluster_id == self.cluster.id => connection,
                Ok((_, it)) => bail!("a gateway serves another cluster, {}", it.cluster_id),
                Err(error) => return Ok(Tried::Unavailable(error)),
            },
        };
        let reply = match connection.pipeline([command]) {
            Ok(mut replies) => replies.remove(0),
            Err(error) => return Ok(Tried::Unknown(error.context("lost the gateway"))),
        };
        self.connection = Some(connection);
        let code = error_code(&reply).map(str::to_owned);
        match (convert(reply), code.as_deref()) {
            (Err(error), Some("UNAVAILABLE")) => Ok(Tried::Unavailable(error)),
            (Err(error), Some("UNKNOWN")) => Ok(Tried::Unknown(error)),
            (Err(error), _) if error.to_string().starts_with(CLOSED_FOR_MEMORY) => {
                self.connection = None;
                Ok(Tried::Unknown(error))
            }
            (Err(error), Some("LAPSED")) => Err(error.context(Lapsed)),
            (result, _) => result.map(Tried::Done),
        }
    }

    /// Waits before another try, or fails with `error` if the last progress is too long ago.
    pub fn pause(&self, last_progress: Instant, error: anyhow::Error) -> anyhow::Result<()> {
        let seconds = self.cluster.options.retry_for;
        if last_progress.elapsed() >= Duration::from_secs(seconds.into()) {
            let reason: String = format!("{error:#}").chars().take(ERROR_CHARACTERS_MAX).collect();
            return Err(anyhow!("gave up after {seconds} s (--retry-for): {reason}"));
        }
        std::thread::sleep(RETRY_PAUSE);
        Ok(())
    }
}
