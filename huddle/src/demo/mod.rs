//! `huddle demo`: a real cluster, a small shop whose access pattern changes, and the fan-out as it
//! happens.
//!
//! Everything shown is measured, through a gateway, by the benchmark's own checking clients. The
//! figure for hashing comes from the first scene, in which moves are paused.

mod screen;
mod shop;

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{bail, ensure};
use huddle_bench::{Endpoint, Fleet, Pace, Part, Phase, Report, Script, Target};
use huddle_launch::{Cluster, Options};

use self::screen::Screen;
use self::shop::{QUERIES_PER_SECOND, Scene};

/// The demo's sizes are chosen for show: enough cells for a clear effect on one machine.
const SERVERS: u32 = 30;
const CLIENTS: usize = 4;
const VALUE_BYTES: usize = 2048;

/// The options of `huddle demo`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// How long each of the shop's seasons lasts.
    #[arg(long, value_name = "S", default_value_t = 16)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=600))]
    season_seconds: u32,
}

/// Runs the demo. However it ends, its processes are stopped and its folder is removed.
pub fn run(args: Args) -> anyhow::Result<()> {
    let stop = huddle_launch::stop_signals()?;
    let folder = tempfile::Builder::new().prefix("huddle-demo-").tempdir()?;
    let outcome = run_on_cluster(&args, &Options::new(SERVERS, folder.path()), &stop);
    folder.close()?;
    screen::say("The cluster is stopped, and its files are removed.")?;
    outcome
}

fn run_on_cluster(args: &Args, options: &Options, stop: &Receiver<()>) -> anyhow::Result<()> {
    screen::say(&format!("Starting {SERVERS} servers, in {} cells of three.", SERVERS / 3))?;
    let mut cluster = Cluster::prepare(options)?;
    cluster.launch()?;
    cluster.wait_ready_while(|_| unless_stopped(stop))?;
    cluster.gateway(0)?.call(&["HUDDLE.ADMIN", "PAUSE"])?;

    let scenes = shop::scenes(args.season_seconds);
    let script = Arc::new(Script::new(shop::trace(&scenes), Part::WHOLE));
    let gateway = &cluster.manifest.gateways[0];
    let endpoint = Endpoint { address: gateway.address.clone(), password: None };
    let target = Target::Gateways(vec![endpoint]);
    let mut fleet = Fleet::connect(Arc::clone(&script), target, CLIENTS, VALUE_BYTES)?;
    fleet.load(script.all_items())?;
    screen::say(&shop::description())?;
    screen::say(&format!("The dashboard is at http://{}/", gateway.http))?;

    let mut screen = Screen::new(SERVERS / 3);
    let hashed = play(&scenes[0], &mut fleet, &mut screen, stop)?;
    cluster.gateway(0)?.call(&["HUDDLE.ADMIN", "RESUME"])?;
    let seasons = scenes[1..].iter().map(|scene| play(scene, &mut fleet, &mut screen, stop));
    let seasons = seasons.collect::<Result<Vec<_>, _>>()?;
    fleet.read_back(false)?;
    screen.sum_up(&hashed, &seasons, fleet.wrong_answers())?;
    ensure!(fleet.wrong_answers() == 0, "there were wrong answers");
    Ok(())
}

/// Returns a report for each second.
fn play(
    scene: &Scene,
    fleet: &mut Fleet,
    screen: &mut Screen,
    stop: &Receiver<()>,
) -> anyhow::Result<Vec<Report>> {
    screen.announce(scene.title)?;
    let phase = Phase::new(Pace::Open(f64::from(QUERIES_PER_SECOND)), Duration::from_secs(1));
    let play_second = |_| {
        let report = fleet.play(phase)?;
        unless_stopped(stop)?;
        screen.show_second(&report)?;
        Ok(report)
    };
    (0..scene.seconds).map(play_second).collect()
}

fn unless_stopped(stop: &Receiver<()>) -> anyhow::Result<()> {
    match stop.try_recv() {
        Ok(()) => bail!("interrupted"),
        Err(_) => Ok(()),
    }
}
