//! Adding commands to a leader's log, at once or when the disk has rested.
//!
//! Every write of the log is a sync on three disks. An unhurried entry therefore *lingers* in
//! memory, unsent and unwritten, in the hope of sharing them. That only delays it.

use bytes::Bytes;
use huddle_wire::{Time, probe};

use crate::{Position, ProposeError, Replica};

impl Replica {
    /// Adds a command to the log. It took effect if and only if the entry that is applied at that
    /// index has that term.
    pub fn propose(&mut self, command: Bytes) -> Result<Position, ProposeError> {
        let position = self.append(command)?;
        self.linger_until = Time::ZERO;
        Ok(position)
    }

    /// Like [`Replica::propose`], for a command that no client waits on. It goes with the next
    /// ordinary one, or once the disk has rested: within a tenth of a second.
    pub fn propose_unhurried(&mut self, command: Bytes) -> Result<Position, ProposeError> {
        let is_alone = !self.log().is_dirty();
        let position = self.append(command)?;
        if is_alone {
            self.linger_until = self.saver.rested_at();
        }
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
        self.append_own(command);
        Ok(self.log().last())
    }
}
