//! Adding commands to a leader's log, at once or when the disk has rested.
//!
//! Every write of the log is a sync on three disks. An entry that can wait therefore *lingers* in
//! memory, unsent and unwritten, in the hope of sharing them. That only delays it.

use std::time::Duration;

use bytes::Bytes;
use huddle_wire::{Time, probe};

use crate::{Position, ProposeError, Replica};

/// So much is worth a sync of its own, and more would hold up reads while it is sent.
const LINGERING_BYTES_MAX: usize = 64 << 10;

/// How soon an entry is wanted. One that lingers goes along with any later one that is more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A client waits for it.
    Now,
    /// Queries are dearer until it is applied.
    Soon,
    /// It only tidies up.
    Later,
}

impl Urgency {
    /// How long the disk is left alone after a write that took `write_span`.
    fn rest(self, write_span: Duration) -> Duration {
        match self {
            Self::Now => Duration::ZERO,
            Self::Soon => (write_span * 10).min(Duration::from_millis(80)),
            // Within the time after which a move's messages are repeated.
            Self::Later => (write_span * 200).min(Duration::from_millis(250)),
        }
    }
}

impl Replica {
    /// Adds a command to the log. It took effect if and only if the entry that is applied at that
    /// index has that term.
    pub fn propose(&mut self, command: Bytes) -> Result<Position, ProposeError> {
        self.propose_with(Urgency::Now, command)
    }

    /// Like [`Replica::propose`], but the entry may linger.
    pub fn propose_with(
        &mut self,
        urgency: Urgency,
        command: Bytes,
    ) -> Result<Position, ProposeError> {
        let others_due = if self.log().is_dirty() { self.linger_until } else { Time::NEVER };
        let position = self.append(command)?;
        let is_plenty = self.log().unwritten_bytes() >= LINGERING_BYTES_MAX;
        let urgency = if is_plenty { Urgency::Now } else { urgency };
        self.linger_until =
            others_due.min(self.saver.written_at + urgency.rest(self.saver.write_span));
        Ok(position)
    }

    pub(crate) fn is_lingering(&self) -> bool {
        self.leadership.is_some() && self.now < self.linger_until
    }

    fn append(&mut self, command: Bytes) -> Result<Position, ProposeError> {
        if !self.leadership.as_ref().is_some_and(|leadership| leadership.accepts(self.now)) {
            return Err(ProposeError::NotLeader);
        }
        if self.log().bytes_after(self.applied.index) >= self.config.unapplied_bytes_max() {
            probe::hit("replica: a proposal is refused as too much is unapplied");
            return Err(ProposeError::Busy);
        }
        if self.log().bytes_after(self.raft.raft_log.persisted)
            >= self.config.unsynced_log_bytes_max()
        {
            probe::hit("replica: a proposal is refused as the leader's disk is far behind");
            return Err(ProposeError::Busy);
        }
        if !self.pace(command.len()) {
            probe::hit("replica: a proposal is refused for a rebuilding peer's sake");
            return Err(ProposeError::Busy);
        }
        self.append_own(command);
        Ok(self.log().last())
    }
}
