//! Requests that have had no reply: hedging late reads, noticing silent leaders, and giving up.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::RequestId;
use huddle_wire::data::{Read, RequestBody};

use super::Router;
use crate::health::in_flight::Purpose;
use crate::health::silence::REPORTED_SILENCE;
use crate::operation::{Failure, Operation};
use crate::shared::Shared;
use crate::{Output, Port};

/// How long a write waits for a server that no longer leads. Derived: an election takes about 0.7
/// s, and a former leader that is well learns the outcome a few milliseconds after it.
const FORMER_LEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader that is silent this long over a write is asked for a sign of life. Derived: half of the
/// silence after which it hands over.
const ASK_AFTER: Duration = Duration::from_secs(1);
/// While queries wait for their turn, a hedge costs the budget this many requests. Measured
/// (`journal/overload.md`).
const CROWDED_HEDGE_PRICE: usize = 8;
/// The id with which a leader is asked for a sign of life. No request in flight has it.
pub(super) const SIGN_OF_LIFE: RequestId = RequestId(0);

impl Router {
    pub(super) fn hedge_late_requests(&mut self, now: Time) {
        let already_withheld = self.unhedged.len();
        self.note_late_requests(now);
        let newly_late = self.unhedged.len() - already_withheld;
        let price = if self.admission.is_crowded(now) { CROWDED_HEDGE_PRICE } else { 1 };
        let mut awaited = Vec::new();
        while let Some(&id) = self.unhedged.front() {
            if let Some(sent) = self.shared.in_flight.get(id)
                && let Some(operation) = self.operations.get_mut(&sent.ticket)
            {
                if let (Purpose::Read { borrows: true, .. }, Operation::Query(query)) =
                    (&sent.purpose, &*operation)
                    && query.waits_for_holder(now, sent, &self.shared.holders, &self.shared.cluster)
                {
                    awaited.extend(self.unhedged.pop_front());
                    continue;
                }
                if !self.shared.hedge_budget.try_spend(now, price) {
                    probe::hit("router: a hedge waits for the budget");
                    break;
                }
                operation.handle_late(now, id, sent);
            }
            self.unhedged.pop_front();
        }
        self.shared.counters.hedges_withheld += newly_late.min(self.unhedged.len()) as u64;
        self.unhedged.extend(awaited);
    }

    fn note_late_requests(&mut self, now: Time) {
        let Shared { cluster, in_flight, holders, .. } = &mut self.shared;
        let mut silent = Vec::new();
        for id in in_flight.newly_late(now, cluster) {
            let Some(sent) = in_flight.get(id) else { continue };
            probe::hit("router: a request was late");
            if cluster.server(sent.server).heard_at() <= sent.sent_at {
                // A healthy leader may be slow over a write, so only a slow read marks it as
                // stalled.
                if sent.is_read() {
                    cluster.server(sent.server).stall(now);
                    cluster.server(sent.server).missed_read.get_or_insert(sent.sent_at);
                    silent.extend(
                        matches!(sent.purpose, Purpose::Read { .. }).then_some(sent.server),
                    );
                }
                if cluster.leader(sent.cell) == Some(sent.server) {
                    cluster.suspect_leader(sent.cell);
                }
            }
            if matches!(sent.purpose, Purpose::Read { borrows: true, .. }) {
                holders.note_late(sent.server);
            }
            // Only a leader takes a write, and the guard repeats its own pings.
            if matches!(sent.purpose, Purpose::Read { .. } | Purpose::List) {
                self.unhedged.push_back(id);
            }
        }
        silent.into_iter().for_each(|server| self.doubt_domain_of(now, server));
    }

    /// A request that a former leader hasn't answered counts as lost now, and not at its deadline.
    pub(super) fn notice_silent_leaders(&mut self, now: Time) {
        let Shared { cluster, in_flight, .. } = &mut self.shared;
        let mut stranded = Vec::new();
        for (id, sent) in in_flight.older_than(now, REPORTED_SILENCE) {
            let (cell, server) = (sent.cell, sent.server);
            let leader = cluster.leader(cell);
            let silent_since = cluster.server(server).heard_at().max(sent.sent_at);
            let is_silent =
                now - silent_since >= REPORTED_SILENCE.max(2 * cluster.patience(now, cell));
            if leader == Some(server) && is_silent {
                cluster.silences.miss(now, cell, server, silent_since);
                cluster.suspect_leader(cell);
                let is_in_doubt = !sent.is_read() && now - silent_since >= ASK_AFTER;
                if is_in_doubt && cluster.server(server).begin_asking() {
                    // A write may wait long at a leader that is well. This is answered at once, so the
                    // silence goes on only if the leader can't be heard.
                    let (id, body) = (SIGN_OF_LIFE, RequestBody::Read(Read::sign_of_life()));
                    cluster.send(server, id, cell, body);
                }
            } else if leader.is_some_and(|leader| leader != server)
                && !sent.is_read()
                && now - sent.sent_at >= FORMER_LEADER_TIMEOUT
            {
                probe::hit("router: gave up a write to a former leader");
                stranded.push(id);
            }
        }
        stranded.into_iter().for_each(|id| self.fail(now, id, Failure::Lost));
    }

    /// Forgets requests that have outlived their deadline, and closes a connection that has been
    /// silent all that time.
    pub(super) fn abandon_old_requests(&mut self, now: Time) {
        let timeout = self.shared.options.deadline.max(Duration::from_secs(1));
        while let Some((id, sent)) = self.shared.in_flight.oldest()
            && now - sent.sent_at > timeout
        {
            let server = sent.server;
            if self.shared.cluster.server(server).heard_at() <= sent.sent_at {
                probe::hit("router: closed a silent connection");
                self.shared.cluster.outputs.push_back(Output::Close(server, Port::Data));
                self.handle_closed(now, server, Port::Data);
            } else {
                self.fail(now, id, Failure::Lost);
            }
        }
    }
}
