//! Countersigning in the format of 0.3, whose program knows no question about another cell.
//!
//! It takes two questions, each for half of the answer. A replica that gets a stranger's token sends it
//! back as stale, which shows *when* it spoke. A server greets whoever claims a later map, which
//! shows *which map* it has. One of 0.3 is heard in order, so a greeting that follows the token is no
//! older. If it names the asker's own map, the asker's cell wasn't written off there.
//!
//! A greeting also shows which program its sender runs. A later one is then asked properly.

use huddle_wire::founding::Sender;
use huddle_wire::peer::PeerMessage;
use huddle_wire::replica::{Body, Position, ReplicaMessage, Token};
use huddle_wire::version::FormatVersion;
use huddle_wire::{CellId, Group, ServerId};

use super::Node;
use crate::replicas::replica_message;

impl Node {
    pub(super) fn ask_beside_0_3(&mut self, to: ServerId, own: CellId, round: u64) {
        let Some(theirs) = self.map().and_then(|map| map.cell_of(to)) else { return };
        if theirs == own {
            return self.ask_for_greeting(to, round);
        }
        // No replica looks at the body of a stranger's message.
        let body = Body::Applied(Position::default());
        let message = ReplicaMessage::Linked { token: Token(round), term: 0, body };
        self.send(to, replica_message(Group::Cell(theirs), message));
    }

    /// Takes a token that a replica of another cell has sent back.
    pub(super) fn note_returned_token(&mut self, from: ServerId, Token(round): Token) {
        if self.cell().is_some_and(|it| it.countersigns().awaits(round)) {
            self.ask_for_greeting(from, round);
        }
    }

    fn ask_for_greeting(&mut self, to: ServerId, round: u64) {
        self.countersigning.awaited_greetings.insert(to, round);
        let server = self.membership.me().clone();
        self.send(to, PeerMessage::Greeting { server, map_version: u64::MAX });
    }

    pub(super) fn take_greeting_as_countersign(&mut self, sender: Sender, map_version: u64) {
        let from = sender.server;
        let Some(round) = self.countersigning.awaited_greetings.remove(&from) else { return };
        let Some((cell, map)) = self.cell().map(|it| it.id()).zip(self.map()) else { return };
        if map_version != map.version || self.uses(FormatVersion::is_at_least_0_4) {
            return;
        }
        if sender.versions.supported.newest.is_at_least_0_4() {
            self.send(from, self.roll_call_for_countersign(cell, round));
        } else if map.cell_of(from) != Some(cell) {
            self.handle_countersign(from, cell, round);
        }
    }
}
