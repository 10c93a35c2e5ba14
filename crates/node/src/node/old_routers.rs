//! Keeps the transactions of routers of 0.3 from being applied in part.
//!
//! Such a router sends a transaction as it does a pipeline. Only failing whole is right for both.

use huddle_wire::ConnectionId;
use huddle_wire::data::{Outcome, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::item::ItemError;

use super::Node;

impl Node {
    /// A connection to the data port is from a router of 0.3.
    pub fn handle_router_of_0_3(&mut self, connection: ConnectionId) {
        self.routers_of_0_3.insert(connection);
    }

    pub(super) fn adapt_request(&self, connection: ConnectionId, request: &mut Request) {
        if let RequestBody::Write(writes) = &mut request.body
            && self.routers_of_0_3.contains(&connection)
            && self.map().is_some_and(|map| map.format_version.is_at_least_0_4())
        {
            writes.iter_mut().for_each(|write| write.edit.make_transaction());
        }
    }

    /// Its gateway expects no error from a command such as `DEL`, and would report a result. It does
    /// know that nothing was done after [`Outcome::Full`].
    pub(super) fn adapt_reply(&self, connection: ConnectionId, reply: &mut Reply) {
        let is_undone = |outcome: &&mut Outcome| match outcome {
            Outcome::Ran(values) => values.len() > 1 && ItemError::undoing(values).is_some(),
            _ => false,
        };
        if let ReplyBody::Write(outcomes) = &mut reply.body
            && self.routers_of_0_3.contains(&connection)
        {
            outcomes.iter_mut().filter(is_undone).for_each(|outcome| *outcome = Outcome::Full);
        }
    }
}
