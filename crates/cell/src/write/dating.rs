//! Requests that depend on the time of day, and so wait until their leader has heard a peer.
//!
//! A machine may be frozen with both of its clocks, and nothing in it shows that. But every message between
//! replicas carries its sender's time. So once a read check has passed, the leader's time is no earlier than
//! when the request came, or else it is in doubt.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_commands::{is_blind, may_set_expiry};
use huddle_replica::READ_CHECK_TIMEOUT;
use huddle_state::{ItemKey, State, missing_records};
use huddle_store::HEADS_ONLY;
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::data::Refusal;
use huddle_wire::limits::WRITE_OVERHEAD_BYTES;

use super::Writing;
use crate::log::proposal::Requester;
use crate::write::backlog::Waiting;

/// After this long a request is refused. Derived: a lease.
const WAIT_MAX: Duration = Duration::from_millis(600);
/// So long it waits for the end of a doubt that its check has raised. Derived: clocks are then compared twice.
const DOUBT_WAIT: Duration = Duration::from_millis(100);
/// The most memory that waiting requests take. Guessed: the windows of eight routers.
const WAITING_BYTES_MAX: usize = 32 << 20;

impl Writing<'_> {
    /// Takes a router's request, at once or after a check.
    pub fn receive(&mut self, now: Time, requester: Requester, request: CommitRequest) {
        let Some(bytes) = self.admit(now).ok().and_then(|()| self.timed_bytes(&request)) else {
            return self.commit(now, requester, request);
        };
        let undated = &mut self.backlog.undated;
        if undated.bytes >= WAITING_BYTES_MAX {
            return self.context.refuse(requester, Refusal::Blocked);
        }
        let Some(check) = self.context.replica.request_read_check(now) else {
            return self.context.refuse(requester, Refusal::NotReady);
        };
        probe::hit("cell: a write waited for a peer's time of day");
        (undated.bytes, undated.retry_at) = (undated.bytes + bytes, now + READ_CHECK_TIMEOUT);
        let was_sure = self.context.clock.doubt_millis == 0;
        undated.waiting.push_back(Waiting {
            requester,
            request,
            bytes,
            check,
            since: now,
            was_sure,
        });
    }

    /// Goes on with the requests whose wait is over.
    pub(super) fn advance_undated(&mut self, now: Time) {
        while let Some(Waiting { requester, request, bytes, check, .. }) =
            self.backlog.undated.waiting.pop_front_if(|it| {
                let awaits_clocks = it.was_sure
                    && self.context.clock.doubt_millis > 0
                    && now - it.since < DOUBT_WAIT;
                self.context.replica.has_passed(it.check) && !awaits_clocks
                    || now - it.since >= WAIT_MAX
            })
        {
            self.backlog.undated.bytes -= bytes;
            match self.context.replica.has_passed(check) {
                true => self.commit(now, requester, request),
                false => self.context.refuse(requester, Refusal::NotReady),
            }
        }
        if self.backlog.undated.poll_timeout() <= now {
            // The question or its answers may have been lost, and a later check does as well.
            self.context.replica.request_read_check(now);
            self.backlog.undated.retry_at = now + READ_CHECK_TIMEOUT;
        }
    }

    /// What the request takes, if it must wait.
    fn timed_bytes(&self, request: &CommitRequest) -> Option<usize> {
        // Whoever has a lock has had a check since its command began, and others wait for it.
        let is_checked =
            |rank| self.committing.as_ref().is_some_and(|it| it.holders.has_turn(rank));
        match request {
            CommitRequest::Lock { keys, rank, hold, is_shared: false, .. }
                if !hold.is_zero() && !is_checked(*rank) =>
            {
                Some(
                    keys.iter().fold(size_of::<Waiting>(), |sum, it| {
                        sum + it.0.len() + WRITE_OVERHEAD_BYTES
                    }),
                )
            }
            CommitRequest::Decide { share, .. } | CommitRequest::Prepare { share, .. } => {
                let commit = &share.commit;
                // An item that has yet to be adopted may have an expiry too.
                let is_timed = || !share.proofs.is_empty() || self.may_depend_on_time(commit);
                (!commit.rank.is_some_and(is_checked) && is_timed())
                    .then(|| size_of::<Waiting>() + commit.size_bytes())
            }
            _ => None,
        }
    }

    /// Whether it may set an expiry, or rely on an item that has one.
    fn may_depend_on_time(&self, commit: &Commit) -> bool {
        let (state, table) = (&self.context.state, self.context.replica.table());
        let relied = (0..commit.len())
            .filter(|&at| !commit.steps.get(at).is_some_and(is_blind))
            .map(|at| &commit.key(at)[..]);
        let is_getting_expiry = |key: &[u8]| {
            self.pending.may_set_expiry(KeyHash::of(key)) || state.shares.sets_expiry(key)
        };
        if commit.steps.iter().any(may_set_expiry) || relied.clone().any(is_getting_expiry) {
            return true;
        }
        if !state.has_expiring_keys() {
            return false;
        }
        let has_expiry = |&key: &&[u8]| {
            let item = State::header(table, ItemKey::new(key)).and_then(|it| it.owned());
            item.is_some_and(|it| it.exists && it.expires_at.is_some())
        };
        // This thread mustn't wait for the disk.
        let relied = Vec::from_iter(relied);
        missing_records(table, relied.iter().copied(), HEADS_ONLY).is_some()
            || relied.iter().any(has_expiry)
    }
}
