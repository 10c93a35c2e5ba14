//! `huddle up`: a cluster in the foreground.

use std::io::Write;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio::signal::unix::{SignalKind, signal};

use crate::{Cluster, Options};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const REAP_INTERVAL: Duration = Duration::from_millis(100);

/// Runs a cluster until SIGINT or SIGTERM.
pub fn run(options: Options) -> anyhow::Result<()> {
    let stop = stop_signals()?;
    let mut cluster = Cluster::prepare(&options)?;
    cluster.launch()?;
    // No deadline: full disks take long to open, and whoever is watching can give up.
    let mut progress_at = Instant::now() + PROGRESS_INTERVAL;
    cluster.wait_ready_while(|waiting_for| {
        if Instant::now() > progress_at {
            eprintln!("waiting for {waiting_for}; logs are in {}/logs", options.dir.display());
            progress_at += PROGRESS_INTERVAL;
        }
        ensure!(stop.try_recv().is_err(), "stopped before the cluster was ready");
        Ok(())
    })?;
    cluster.apply_changed_settings()?;

    let gateway = &cluster.manifest.gateways[0];
    let scheme = if options.client_tls { "https" } else { "http" };
    writeln!(
        std::io::stdout(),
        "ready: {} servers; Redis clients connect to {}; the dashboard is at {scheme}://{}/",
        options.servers,
        gateway.address,
        gateway.http
    )?;
    while stop.recv_timeout(REAP_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        for (process, status) in cluster.reap() {
            tracing::warn!("{process} has ended ({status}); its command is in cluster.json");
        }
    }
    Ok(())
}

/// Catches the signals from now on, and reports the first.
pub fn stop_signals() -> anyhow::Result<Receiver<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut interrupt, mut terminate) = {
        let _inside = runtime.enter();
        // The handler stays, so a closed terminal doesn't end the cluster.
        drop(signal(SignalKind::hangup())?);
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    let (report, stop) = mpsc::channel();
    std::thread::spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        });
        report.send(())
    });
    Ok(stop)
}
