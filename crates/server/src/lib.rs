//! `huddle server`: sockets, timers and a data folder around one [`huddle_node::Node`].
//!
//! The node runs on one thread. Others sync the disks, fetch from them, and answer reads from a
//! frozen state of the node (`readers`). Nothing here decides anything about items, votes or
//! leases, so whatever the fault simulation shows of the node holds for the server.

mod admitted;
mod args;
mod arrivals;
mod cpu;
mod data_port;
mod disks;
mod event_loop;
mod fairness;
mod folder;
#[cfg(all(test, target_os = "linux"))]
mod folder_crash_test;
mod found_files;
mod inbound;
pub mod init;
mod metrics;
mod outbound;
mod ports;
mod privacy;
mod readers;
mod restart;
mod status_log;
mod unsent;
mod upgrading;
mod waits;

use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub use args::{Args, REPLACED_BY_RECOVER, SettingsArgs, default_threads};
use huddle_net::{Alarm, Password, Security, clock, http};
use huddle_node::Node;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::cpu::{CpuMeter, CpuScope};
use crate::disks::Disks;
use crate::event_loop::{Server, Shared};
use crate::folder::{Found, Locked};
use crate::ports::AcceptConfig;
use crate::readers::{Published, Readers};
use crate::upgrading::{Ports, wait_for_earlier_release};

/// How long a process that is stopping may still hold its ports and its folder. Derived: a graceful
/// stop takes at most five seconds and [`FLUSH_WAIT`], unless it waits for a follower.
const PREDECESSOR_WAIT: Duration = Duration::from_secs(7);
/// How long a server that is stopping waits for its last messages to be written. Guessed.
const FLUSH_WAIT: Duration = Duration::from_millis(500);
/// How often it checks what it waits for, when starting and stopping. Guessed.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Runs a server. SIGTERM or a roll makes it hand over and stop; SIGINT stops it at once.
pub fn run(args: Args) -> anyhow::Result<()> {
    // A limit on the size of files then fails a write, as a full disk does, instead of killing us.
    // SAFETY: no handler is installed.
    #[allow(unsafe_code, reason = "signals have no safe interface")]
    unsafe {
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN)
    };
    privacy::make_new_files_private();
    let runtime = runtime().build_local(Default::default())?;
    let result = runtime.block_on(serve(args));
    // Whatever was acknowledged is synced already, so a slow disk needn't hold up the exit.
    std::mem::forget(runtime);
    result
}

/// A runtime for one thread, with a pool of others that wait for the disk.
fn runtime() -> tokio::runtime::Builder {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(data_port::FETCHING_THREADS_MAX).thread_name("fetch");
    builder
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let seed = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
    let config = args.config(seed)?;
    // While this lives, a closed terminal or a rotation of logs ends nothing.
    let _hangups = signal(SignalKind::hangup())?;
    restart::prepare()?;
    let is_local = huddle_net::is_loopback(&args.listen)?;
    let scope = if is_local { CpuScope::Process } else { CpuScope::Machine };
    let guard = args.password_file.as_deref().filter(|_| !args.insecure);
    let security = Security::load(args.certs.as_deref(), guard)?;
    let reloaded = security.clone();
    huddle_net::reload_on_hangup(move || reloaded.reload())?;
    let password = args.password_file.as_deref().map(Password::load).transpose()?;

    let data_port = retry_while_held(|| Ok(huddle_net::listen(&args.listen)?)).await?;
    let peer_port = retry_while_held(|| Ok(huddle_net::listen(&args.peer_listen)?)).await?;
    let http_port = retry_while_held(|| {
        Ok(args.http.as_deref().map(|it| http::listen(it, None)).transpose()?)
    })
    .await?;
    let found =
        retry_while_held(|| Found::lock(&args.dir, &args.cluster, config.server.id)).await?;
    tracing::info!(server = args.id, cluster = args.cluster, listen = args.listen, "starting");

    let open_files_max = usize::try_from(huddle_net::raise_open_file_limit()).unwrap_or(usize::MAX);
    let (cluster, threads, totals) =
        (args.cluster.clone(), args.threads(), Arc::new(inbound::Totals::default()));
    let accept_config = AcceptConfig { cluster, security, open_files_max, threads, totals };
    let (mut data_port, mut peer_port) =
        (accept_config.listener(data_port)?, accept_config.listener(peer_port)?);
    let mut http_requests = metrics::take_requests(http_port);
    // Not sooner than need be, so that a signal can end a process whose disks hang as they open.
    let mut signals = None;
    if found.is_from_earlier_release() {
        let (terminate, interrupt) = signals.insert(stop_signals()?);
        let ports = Ports { data: &mut data_port, peer: &mut peer_port, http: &mut http_requests };
        tokio::select! {
            () = wait_for_earlier_release(found.map(), &config, &accept_config, ports) => {}
            _ = terminate.recv() => return Ok(()),
            _ = interrupt.recv() => return Ok(()),
        }
    }

    let folder = found.claim()?;

    let wakes = [(); 2].map(|()| Arc::new(Notify::new()));
    let wake = wakes[0].clone();
    let published = Published::default();
    let disks = Disks::new(folder, &config, args.own_limits(), wakes.clone(), published.clone());
    let node = Node::new(config, Box::new(disks), clock::now());
    // Only now, so that a fault in opening the disks ends the process instead of repeating.
    restart::on_memory_fault()?;
    let server = Server::new(node, &accept_config, wakes);
    if threads > 1 {
        let (readers, from_threads) = Readers::new(threads, accept_config.clone(), wake, published);
        server.borrow_mut().readers = Some(Rc::new(readers));
        spawn_local(event_loop::serve_readers(server.clone(), from_threads));
    }

    let (mut terminate, mut interrupt) = signals.map_or_else(stop_signals, Ok)?;
    spawn_local(ports::serve_data(accept_config.clone(), server.clone(), data_port));
    spawn_local(ports::serve_peers(accept_config, server.clone(), peer_port));
    spawn_local(metrics::serve(server.clone(), http_requests, password, args.dir.clone()));
    spawn_local(event_loop::drive(server.clone(), CpuMeter::new(threads, scope), Alarm::new()?));

    let stop_gracefully = async {
        let asked = server.borrow().stop.clone();
        tokio::select! {
            _ = terminate.recv() => {}
            () = asked.notified() => tracing::info!("stopping for a roll"),
        }
        hand_over(&server).await;
    };
    tokio::select! {
        () = stop_gracefully => {}
        _ = interrupt.recv() => {}
    }
    Ok(())
}

/// SIGTERM and SIGINT.
fn stop_signals() -> io::Result<(Signal, Signal)> {
    Ok((signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?))
}

/// Gives up leadership, answers what was taken on, and sends the last messages.
async fn hand_over(server: &Shared) {
    tracing::info!("handing over");
    server.borrow_mut().node.resign(clock::now());
    if server.borrow().node.waits_for_relief() {
        tracing::info!(
            "waiting for a follower of this cell to catch up, or for a peer to take the bundles; SIGINT stops at once"
        );
    }
    server.borrow().wake.notify_one();
    // The node gives up by itself if its peers don't respond.
    while !server.borrow().node.may_exit(clock::now()) {
        sleep(POLL_INTERVAL).await;
    }
    let readers = server.borrow().readers.clone();
    let flushed = async {
        while !server.borrow().is_flushed() {
            sleep(POLL_INTERVAL).await;
        }
        while let Some(readers) = &readers
            && !readers.are_flushed().await
        {
            sleep(POLL_INTERVAL).await;
        }
    };
    _ = tokio::time::timeout(FLUSH_WAIT, flushed).await;
    tracing::info!("stopped");
}

/// Takes a port or a folder, waiting for an earlier holder to let go.
async fn retry_while_held<T>(take: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let deadline = Instant::now() + PREDECESSOR_WAIT;
    let is_held = |error: &anyhow::Error| {
        let kind = error.downcast_ref().map(io::Error::kind);
        error.is::<Locked>() || kind == Some(ErrorKind::AddrInUse)
    };
    let mut has_waited = false;
    loop {
        match take() {
            Err(error) if is_held(&error) => {
                if Instant::now() >= deadline {
                    tracing::error!("stopping: {error:#}");
                    return Err(error);
                }
                if !std::mem::replace(&mut has_waited, true) {
                    tracing::info!("waiting for an earlier process to stop: {error:#}");
                }
                sleep(POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}
