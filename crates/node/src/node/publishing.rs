//! Running the hub, while this server leads the coordinator.
//!
//! A leader that was paused or cut off may not know that another has subscribers. So nothing leaves the hub
//! until a peer has confirmed that this server still leads, in the term in which it was made.

use std::collections::{BTreeSet, VecDeque};

use huddle_base::Time;
use huddle_replica::{READ_CHECK_TIMEOUT, ReadCheck};
use huddle_wire::ConnectionId;
use huddle_wire::channels::{FromHub, ToHub};
use huddle_wire::control::Notice;
use huddle_wire::peer::Output;

use super::Node;
use crate::pubsub::hub::Hub;

/// With more than this waiting, the hub starts afresh. Derived: twice the events of one cell's turn.
const HELD_MAX: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Publishing {
    hub: Hub,
    /// Oldest first, each with the check that it waits for.
    held: VecDeque<(ReadCheck, ConnectionId, FromHub)>,
    ask_again_at: Time,
    /// The open connections that were told that this server doesn't lead, or that their gateways have left. Those take
    /// every unanswered request for void or past, so none may be served later.
    dismissed: BTreeSet<ConnectionId>,
}

impl Publishing {
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.hub.forget(connection);
        self.dismissed.remove(&connection);
    }
}

impl Node {
    pub(super) fn ask_hub(&mut self, now: Time, from: ConnectionId, request: ToHub) {
        let leads = self.with_hub(|_| {});
        match leads && !self.publishing.dismissed.contains(&from) {
            true => self.publishing.hub.handle(now, from, request),
            false => self.dismiss(from),
        }
        std::mem::take(&mut self.publishing.hub.ended).into_iter().for_each(|it| self.dismiss(it));
    }

    fn dismiss(&mut self, gateway: ConnectionId) {
        self.publishing.dismissed.insert(gateway);
        let notice = Notice::NotLeader { id: None, leader: None };
        self.outputs.push_back(Output::Notice(gateway, notice));
    }

    /// Does nothing, and says so, unless this server leads the coordinator.
    pub(super) fn with_hub(&mut self, work: impl FnOnce(&mut Hub)) -> bool {
        let replica = self.coordinator().filter(|it| it.leads()).map(|it| it.replica());
        let term = replica.filter(|it| it.leads()).map_or(0, |it| it.term());
        let Publishing { hub, held, .. } = &mut self.publishing;
        if hub.term != term || held.len() + hub.outputs.len() > HELD_MAX {
            let gateways = hub.start_afresh(term).chain(held.drain(..).map(|it| it.1));
            BTreeSet::from_iter(gateways).into_iter().for_each(|it| self.dismiss(it));
        }
        if term > 0 {
            work(&mut self.publishing.hub);
        }
        term > 0
    }

    /// A leader's pings are timer enough for asking again.
    pub(super) fn hold_hubs_outputs(&mut self, now: Time) {
        let Publishing { hub, held, ask_again_at, .. } = &mut self.publishing;
        if (!hub.outputs.is_empty() || !held.is_empty() && now >= *ask_again_at)
            && let Some(coordinator) = &mut self.replicas.coordinator
            && let Some(check) = coordinator.replica_mut().request_read_check(now)
        {
            held.extend(hub.outputs.drain(..).map(|(to, message)| (check, to, message)));
            *ask_again_at = now + READ_CHECK_TIMEOUT;
        }
    }

    pub(super) fn send_hubs_outputs(&mut self) {
        if self.with_hub(|_| {})
            && let Some(coordinator) = &self.replicas.coordinator
        {
            let (replica, held) = (coordinator.replica(), &mut self.publishing.held);
            while let Some((_, to, message)) =
                held.pop_front_if(|it| replica.has_confirmed_lead(it.0))
            {
                self.outputs.push_back(Output::Notice(to, Notice::Channels(message)));
            }
        }
    }
}
