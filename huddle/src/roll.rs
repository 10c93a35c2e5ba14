//! `huddle admin roll` and `huddle admin finalize`.
//!
//! A roll only chooses the waves, and waits. The coordinator says when each may stop, and when it is back.

use std::collections::BTreeMap;
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use huddle_gateway::status::{Server, Status};
use huddle_launch::{Refused, Target};
use huddle_wire::rolling::Mismatch;
use huddle_wire::{CellId, ServerId};

use crate::admin::status;

/// How often an order is repeated. Derived: well within the three seconds for which the coordinator keeps a wave.
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);
/// How often the status is read meanwhile. Guessed: it asks every server.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);
/// How often a wait is explained. Guessed: longer than a wave takes with little data.
const EXPLAIN_INTERVAL: Duration = Duration::from_secs(10);
/// It gives up on a wave after this, and `--replace-after` then counts again. Guessed: several times what the
/// largest server takes to start.
const WAIT_MAX: Duration = Duration::from_secs(3600);

/// A server is *stuck* once it hasn't been ready for this long. Guessed: longer than a disk or an election holds one up.
const STUCK_AFTER: Duration = Duration::from_secs(30);
/// The first seated server works for this long before another follows. Derived: three heartbeats, whose marks then
/// cover entries that the new program has applied.
const TRIAL_TIME: Duration = Duration::from_secs(3);

/// The options of `huddle admin roll`.
#[derive(clap::Args)]
pub struct Args {
    /// A shell command that restarts one server, such as by deleting its pod. It finds that in
    /// $SERVER_ID and $SERVER_HOST. Without it, each server stops cleanly, and something else must
    /// start it again
    #[arg(long, value_name = "COMMAND", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    exec: Option<String>,
    /// The most servers in one wave [default: one in a hundred]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    wave: Option<u16>,
}

/// A run of a server that is to end.
#[derive(Clone, Debug)]
struct Member {
    id: ServerId,
    incarnation: String,
    host: String,
    domain: String,
    cell: Option<CellId>,
    hosts_coordinator: bool,
    is_ready: bool,
    is_stuck: bool,
}

impl Member {
    /// Those that the coordinator hears.
    fn all(roll: &Roll<'_>) -> impl Iterator<Item = Self> {
        let status = &roll.status;
        status.servers.iter().filter_map(|server| {
            let program = server.program.as_ref()?;
            Some(Self {
                id: server.id,
                incarnation: program.incarnation.clone(),
                host: server.peer_address.rsplit_once(':')?.0.into(),
                domain: server.domain.clone(),
                cell: server.cell,
                hosts_coordinator: status.coordinator.servers.contains(&server.id),
                is_ready: program.ready,
                is_stuck: (roll.unready_since.get(&server.id))
                    .is_some_and(|&since| roll.status_at - since >= STUCK_AFTER),
            })
        })
    }

    fn is_seated(&self) -> bool {
        self.cell.is_some() || self.hosts_coordinator
    }

    fn shares_group(&self, other: &Self) -> bool {
        (self.cell.is_some() && self.cell == other.cell)
            || (self.hosts_coordinator && other.hosts_coordinator)
    }
}

/// The spares go first, and then each domain in turn. But those that aren't ready go before all, since a bad release
/// may be what holds them up. Each of those keeps the others' waves from being admitted, so the stuck ones go beyond
/// `seated_max`. No others do, or a hiccup would hand an untried release to a server of every cell.
fn next_wave(mut left: Vec<Member>, seated_max: usize) -> Vec<Member> {
    let turn = |it: &Member| {
        let is_working = it.is_ready && it.is_seated();
        (it.is_ready, is_working, is_working.then(|| it.domain.clone()))
    };
    let first = left.iter().map(turn).min();
    left.retain(|it| Some(turn(it)) == first);
    let mut wave = Vec::<Member>::new();
    for member in left {
        let seated = wave.iter().filter(|it| it.is_seated()).count();
        let has_room = seated < seated_max || !member.is_seated() || member.is_stuck;
        if has_room && !wave.iter().any(|it| it.shares_group(&member)) {
            wave.push(member);
        }
    }
    wave
}

/// Bounds a wait, and says now and then what it is for.
struct Wait {
    since: Instant,
    explained_at: Instant,
}

impl Wait {
    fn begin() -> Self {
        Self { since: Instant::now(), explained_at: Instant::now() }
    }

    fn go_on(&mut self, reason: &str) -> anyhow::Result<()> {
        ensure!(self.since.elapsed() < WAIT_MAX, "gave up after an hour: {reason}");
        if self.explained_at.elapsed() >= EXPLAIN_INTERVAL {
            eprintln!("waiting: {reason}");
            self.explained_at = Instant::now();
        }
        sleep(REPEAT_INTERVAL);
        Ok(())
    }
}

struct Roll<'a> {
    target: &'a Target,
    exec: Option<String>,
    /// Tells its waves from those of another roll.
    number: String,
    status: Status,
    status_at: Instant,
    unready_since: BTreeMap<ServerId, Instant>,
    /// A mismatch in one of these doesn't stop it.
    suspect_cells: Vec<CellId>,
}

/// Going back is a roll too, and begins beside the mismatch that it is to end. Any cell that has two releases may
/// then show another.
fn suspect_cells(status: &Status) -> Vec<CellId> {
    let Some(mismatch) = status.mismatch else { return Vec::new() };
    let is_mixed = |&cell: &CellId| {
        let servers = status.servers.iter().filter(|it| it.cell == Some(cell));
        let releases = servers.map(|it| it.program.as_ref().map(|it| &it.release));
        releases.clone().min() != releases.max()
    };
    status.cells.iter().map(|it| it.id).filter(is_mixed).chain([mismatch.cell]).collect()
}

/// The coordinator may be changing its leader, as when an interrupted roll has just stopped that.
fn status_with_coordinator(target: &Target) -> anyhow::Result<Status> {
    let mut wait = Wait::begin();
    loop {
        match status(target)? {
            status if status.coordinator.up => return Ok(status),
            _ => wait.go_on("the coordinator is down: see `huddle status`")?,
        }
    }
}

/// Restarts every server that runs.
pub fn run(Args { exec, wave }: Args, target: &Target) -> anyhow::Result<()> {
    let status = status_with_coordinator(target)?;
    let seated = status.servers.iter().filter(|it| it.cell.is_some()).count();
    let wave_max = wave.map_or(seated.div_ceil(100), usize::from);
    // One that restarts by itself stays among these, since it may have kept its program.
    let mut left = Vec::from_iter(status.servers.iter().map(|it| it.id));
    let suspect_cells = suspect_cells(&status);
    let number = getrandom::u32().map_err(|error| anyhow!("no randomness: {error}"))?.to_string();
    let (status_at, unready_since) = (Instant::now(), BTreeMap::new());
    let mut roll = Roll { target, exec, number, status, status_at, unready_since, suspect_cells };
    let (mut is_tried, mut wait, total) = (false, Wait::begin(), left.len());
    loop {
        let due = roll.follow(&mut left);
        if left.is_empty() {
            break;
        }
        let wave = next_wave(due, if is_tried { wave_max } else { 1 });
        let refusal = match roll.ask(&wave) {
            Ok(is_back) => is_back.then(|| anyhow!("the status is out of date")),
            Err(error) if error.is::<Refused>() => return Err(error),
            Err(error) => Some(error),
        };
        if let Some(reason) = refusal {
            wait.go_on(&format!("{reason:#}"))?;
            roll.read_status(STATUS_INTERVAL)?;
            continue;
        }
        let names = Vec::from_iter(wave.iter().map(|it| it.id.to_string())).join(", ");
        eprintln!("restarting {names}; {} of {total} are done", total - left.len());
        roll.restart(&wave, &names)?;
        left.retain(|id| wave.iter().all(|it| it.id != *id));
        if !is_tried && wave.iter().any(Member::is_seated) {
            sleep(TRIAL_TIME);
            roll.wait_until_back(&wave, &names, &mut [])?;
            is_tried = true;
        }
        wait = Wait::begin();
    }
    let newest =
        roll.status.servers.iter().filter_map(|it| Some(it.program.as_ref()?.format_version));
    match newest.min() > Some(roll.status.format_version) {
        true => println!("done. The earlier release can come back until `huddle admin finalize`"),
        false => println!("done"),
    }
    Ok(())
}

impl Roll<'_> {
    /// Forgets the spares that are down or retired, and returns the other servers that are heard.
    fn follow(&self, left: &mut Vec<ServerId>) -> Vec<Member> {
        let Status { servers, coordinator, .. } = &self.status;
        let counts = |it: &Server| {
            it.up
                || it.program.is_some()
                || it.cell.is_some()
                || coordinator.servers.contains(&it.id)
        };
        left.retain(|&id| servers.iter().any(|it| it.id == id && counts(it)));
        Member::all(self).filter(|it| left.contains(&it.id)).collect()
    }

    /// Asks for a wave, and says whether it is back. An error means that it isn't admitted yet.
    fn ask(&self, wave: &[Member]) -> anyhow::Result<bool> {
        ensure!(!wave.is_empty(), "the servers that are left are down: see `huddle status`");
        let how = if self.exec.is_some() { "ADMIT" } else { "STOP" };
        let runs = wave.iter().flat_map(|it| [it.id.to_string(), it.incarnation.clone()]);
        let runs = Vec::from_iter(runs);
        let words = ["HUDDLE.ADMIN", "WAVE", how, &self.number]
            .into_iter()
            .chain(runs.iter().map(String::as_str));
        Ok(self.target.connect()?.call(&Vec::from_iter(words))? != "PENDING")
    }

    /// Sees an admitted wave through.
    fn restart(&mut self, wave: &[Member], names: &str) -> anyhow::Result<()> {
        let mut commands = Vec::new();
        for (exec, member) in self.exec.iter().cycle().zip(wave) {
            let mut command = Command::new("sh");
            command.args(["-c", exec]).env("SERVER_ID", member.id.to_string());
            let child = command.env("SERVER_HOST", &member.host).spawn();
            commands.push((member.id, child.context("can't run the command")?));
        }
        self.wait_until_back(wave, names, &mut commands)
    }

    fn wait_until_back(
        &mut self,
        wave: &[Member],
        names: &str,
        commands: &mut [(ServerId, Child)],
    ) -> anyhow::Result<()> {
        let mut wait = Wait::begin();
        loop {
            for (server, command) in &mut *commands {
                if let Some(ended) = command.try_wait()?.filter(|it| !it.success()) {
                    bail!(
                        "the roll has stopped: the command for server {server} ended with {ended}"
                    );
                }
            }
            match self.ask(wave) {
                Ok(true) => return self.read_status(Duration::ZERO),
                Ok(false) => wait.go_on(&format!(
                    "for {names} to start again and catch up. If one never will, replace and retire it"
                ))?,
                Err(reason) => wait.go_on(&format!("{reason:#}"))?,
            }
            self.read_status(STATUS_INTERVAL)?;
        }
    }

    /// Reads it again if it is as old as `age`. A gateway that is restarting, or a coordinator, leaves it as it was.
    fn read_status(&mut self, age: Duration) -> anyhow::Result<()> {
        if self.status_at.elapsed() >= age
            && let Some(status) = status(self.target).ok().filter(|it| it.coordinator.up)
        {
            (self.status, self.status_at) = (status, Instant::now());
            let since = |id| self.unready_since.get(&id).copied().unwrap_or(self.status_at);
            let unready = Member::all(self).filter(|it| !it.is_ready);
            self.unready_since = unready.map(|it| (it.id, since(it.id))).collect();
        }
        match self.status.mismatch.filter(|it| !self.suspect_cells.contains(&it.cell)) {
            Some(it) => bail!(
                "the roll has stopped: {}. Install the earlier release, and roll again",
                describe_mismatch(it)
            ),
            None => Ok(()),
        }
    }
}

/// As a clause.
pub fn describe_mismatch(Mismatch { cell, index, odd }: Mismatch) -> String {
    match odd {
        Some(odd) => format!("server {odd} differed from the rest of cell {cell} by entry {index}"),
        None => format!("all three servers of cell {cell} differed by entry {index}"),
    }
}

/// Returns once every cell uses the newest format.
pub fn finalize(target: &Target) -> anyhow::Result<()> {
    let give = || target.connect()?.call(&["HUDDLE.ADMIN", "FINALIZE"]);
    let (mut answer, mut wait) = (Ok(give()?), Wait::begin());
    while !answer.as_ref().is_ok_and(|it| it != "PENDING") {
        let reason =
            answer.map_or_else(|it| format!("{it:#}"), |_| "for every server and cell".into());
        wait.go_on(&format!("{reason}. Finalizing goes on even if you interrupt this"))?;
        answer = give();
    }
    println!("done: the cluster uses format version {}", status(target)?.format_version);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Servers 0 to 8 are three cells over three domains, 0, 3 and 8 host the coordinator, and 9 and 10 are spares.
    fn waves(unready: &[u32], are_stuck: bool, seated_max: usize) -> Vec<Vec<u32>> {
        let mut left = Vec::from_iter((0..11).map(|id| Member {
            id: ServerId(id),
            incarnation: String::new(),
            host: String::new(),
            domain: (id % 3).to_string(),
            cell: (id < 9).then_some(CellId(id as u16 / 3)),
            hosts_coordinator: [0, 3, 8].contains(&id),
            is_ready: !unready.contains(&id),
            is_stuck: are_stuck && unready.contains(&id),
        }));
        let next = || {
            let wave = Vec::from_iter(next_wave(left.clone(), seated_max).iter().map(|it| it.id.0));
            left.retain(|it| !wave.contains(&it.id.0));
            Some(wave).filter(|it| !it.is_empty())
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_wave_has_one_domain_and_one_server_of_each_group() {
        assert_eq!(waves(&[], false, 9), [&[9, 10][..], &[0, 6], &[3], &[1, 4, 7], &[2, 5, 8]]);
        assert_eq!(waves(&[], false, 1).len(), 10);
    }

    #[test]
    fn servers_that_are_stuck_go_first_and_together() {
        assert_eq!(waves(&[2, 4], true, 1)[..2], [[2, 4], [9, 10]]);
    }

    #[test]
    fn a_hiccup_makes_no_wave_larger() {
        assert_eq!(waves(&[2, 4, 9], false, 1)[..2], [&[2, 9][..], &[4]]);
    }
}
