//! The requests that wait for a peer's time of day. `writing::dating` says which do, and why.

use std::collections::VecDeque;

use huddle_base::Time;
use huddle_replica::ReadCheck;
use huddle_wire::ConnectionId;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::data::Refusal;

use crate::log::context::Context;
use crate::log::proposal::Requester;

/// Oldest first, and so in the order of their checks.
#[derive(Default)]
pub(crate) struct Undated {
    pub waiting: VecDeque<Waiting>,
    pub bytes: usize,
    /// When to ask the peers again.
    pub retry_at: Time,
}

pub(crate) struct Waiting {
    pub requester: Requester,
    pub request: CommitRequest,
    pub bytes: usize,
    pub check: ReadCheck,
    pub since: Time,
    /// Whether the time was in no doubt then.
    pub was_sure: bool,
}

impl Undated {
    pub fn poll_timeout(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.retry_at }
    }

    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.waiting.retain(|it| it.requester.connection != connection);
        self.bytes = self.waiting.iter().map(|it| it.bytes).sum();
    }

    /// This replica's time as leader has ended.
    pub fn refuse_waiting(&mut self, context: &mut Context) {
        for waiting in std::mem::take(self).waiting {
            context.refuse(waiting.requester, Refusal::NotLeader);
        }
    }
}
