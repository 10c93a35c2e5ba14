//! What is checked once the load has stopped.

use std::thread::sleep;
use std::time::{Duration, Instant};

use huddle_launch::Process;

use super::{COME_BACK_WAIT, Lab, owners};
use crate::Audit;
use crate::clients::Session;
use crate::report::Promise;
use crate::status::Status;

/// What a server logs when it finds a disk damaged.
const DISK_GIVEN_UP: &str = "giving a disk up";

impl Lab {
    /// Restarts every process first, so that the last reads come from the disks.
    pub fn conclude(&mut self, audit: &Audit) -> anyhow::Result<()> {
        if self.is_stuck {
            return Ok(());
        }
        self.kill_everything();
        self.mend(audit, false)?;
        if let Some(status) = self.wait_until_whole(audit) {
            check_that_moves_end(audit, &status);
            let (manifest, keys) = (&self.cluster.manifest, audit.history.keys());
            self.network.runtime.block_on(owners::check(audit, manifest, &status, keys));
        }
        self.check_that_sound_disks_were_kept(audit);
        Ok(())
    }

    /// Giving up a sound disk does no harm alone, and would go unseen until it happened to two.
    fn check_that_sound_disks_were_kept(&self, audit: &Audit) {
        for server in &self.cluster.manifest.servers {
            let log = std::fs::read_to_string(self.cluster.log_path(Process::Server(server.id)));
            let given_up = log.unwrap_or_default().matches(DISK_GIVEN_UP).count();
            audit.findings.count("disks_found_damaged", given_up as u64);
            if given_up > self.corruptions.get(&server.id).copied().unwrap_or(0) {
                audit.findings.breach(
                    Promise::ComesBack,
                    format!("server {} gave up a sound disk", server.id),
                );
            }
        }
    }
}

/// New moves may still begin, so each server need only be seen idle once.
fn check_that_moves_end(audit: &Audit, status: &Status) {
    let (mut session, deadline) = (Session::new(audit, 0), Instant::now() + COME_BACK_WAIT);
    let mut busy: Vec<u32> = status.servers.iter().map(|server| server.id).collect();
    while !busy.is_empty() {
        if Instant::now() > deadline {
            let evidence = format!("the servers {busy:?} keep open moves or staged bytes for ever");
            return audit.findings.breach(Promise::ComesBack, evidence);
        }
        let servers = Status::ask(&mut session)
            .into_iter()
            .filter(Status::is_whole)
            .flat_map(|status| status.servers);
        for idle in servers.filter(|server| server.staged_bytes == 0 && server.open_moves == 0) {
            busy.retain(|&id| id != idle.id);
        }
        sleep(Duration::from_millis(50));
    }
}
