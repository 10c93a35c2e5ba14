//! Keeps the transactions of routers before 0.5 from being applied in part.
//!
//! One of 0.3 sends a transaction as it does a pipeline, and so does one of 0.4 until it has heard that
//! the upgrade from 0.3 has ended. Only failing whole is right for both.

use huddle_wire::ConnectionId;
use huddle_wire::data::{Outcome, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::item::ItemError;

use super::Node;

impl Node {
    /// A connection to the data port is from a router before 0.5.
    pub fn handle_old_router(&mut self, connection: ConnectionId) {
        self.old_routers.insert(connection);
    }

    pub(super) fn adapt_request(&self, connection: ConnectionId, request: &mut Request) {
        if let RequestBody::Write(writes) = &mut request.body
            && self.old_routers.contains(&connection)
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
            && self.old_routers.contains(&connection)
        {
            outcomes.iter_mut().filter(is_undone).for_each(|outcome| *outcome = Outcome::Full);
        }
    }
}
