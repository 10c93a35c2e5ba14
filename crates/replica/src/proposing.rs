//! Adding commands to a leader's log.

use bytes::Bytes;
use huddle_wire::probe;

use crate::{Position, ProposeError, Replica};

impl Replica {
    /// Adds a command to the log. It took effect if and only if the entry that is applied at that
    /// index has that term.
    pub fn propose(&mut self, command: Bytes) -> Result<Position, ProposeError> {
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
