//! A background thread that takes all the jobs that have queued up at once: group commit.
//!
//! After one failure it does nothing more, since a retried sync can claim success for lost data.
//! The queue has no bound of its own: callers bound their unsynced bytes.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use crate::DiskError;
use crate::context::Context;

/// Dropping it waits for the queued jobs, so that the files can be opened again.
pub(crate) struct Worker<Job> {
    running: Option<(mpsc::Sender<Job>, JoinHandle<()>)>,
}

impl<Job: Send + 'static> Worker<Job> {
    pub fn start(
        name: &str,
        context: Arc<Context>,
        mut work: impl FnMut(Vec<Job>) -> Result<(), DiskError> + Send + 'static,
    ) -> Result<Self, DiskError> {
        let (sender, jobs) = mpsc::channel();
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            while let Ok(first) = jobs.recv() {
                if let Err(error) = work(std::iter::once(first).chain(jobs.try_iter()).collect()) {
                    return context.report(error);
                }
            }
        })?;
        Ok(Self { running: Some((sender, thread)) })
    }

    pub fn send(&self, job: Job) {
        if let Some((sender, _)) = &self.running {
            // A thread that has gone has reported why. The job's ticket is never reached.
            let _ = sender.send(job);
        }
    }
}

impl<Job> Drop for Worker<Job> {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.running.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}
