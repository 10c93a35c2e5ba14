//! Connects a replica's [`Stamps`](crate::stamps::Stamps) to its log and the network.

use huddle_base::Time;
use huddle_state::Applied;
use huddle_wire::ServerId;
use huddle_wire::commit::shares::CommitId;
use huddle_wire::peer::PeerMessage;
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::stamps::{Issued, StampNews, StampedEntries};

use super::context::Context;
use super::pending::Pending;
use crate::Cell;
use crate::stamps::Recent;

impl Context {
    /// Forgets all stamps and changes, since a log may no longer have the entries that it had.
    pub fn forget_stamps(&mut self) {
        *self.stamps.recent.write() = Recent::new(self.config.history_bytes);
        self.state.written = Some(Vec::new());
    }

    /// Remembers the changes of the entry that has just been applied.
    pub fn remember_changes(
        &mut self,
        now: Time,
        (index, needed_stamp): (u64, bool),
        (settled, applied): (Option<CommitId>, &Applied),
    ) {
        if let Some(written) = &mut self.state.written {
            // It can only have deleted expired items. Queries would take a change without a stamp for the counter's silence.
            if !needed_stamp {
                return written.clear();
            }
            self.stamps.remember(
                now,
                (self.state.id, index),
                (settled, applied),
                written.drain(..),
            );
        }
    }

    /// A leader's word to apply entries carries their stamps. `news` is what it has just told its other follower.
    pub fn add_stamp_news(&mut self, message: &mut ReplicaMessage, news: &mut Option<StampNews>) {
        if let ReplicaMessage::Linked { body: Body::Applied(_, place), .. } = message {
            *place = Some(news.get_or_insert_with(|| self.stamps.take_news()).clone().into());
        }
    }

    /// Call it before entries are applied.
    pub fn advance_stamps(&mut self, now: Time, pending: &Pending) {
        let log = (&mut self.replica, |index| pending.needs_stamp(index));
        let terms = (&*self.map, self.config.seed);
        for (counter, request) in self.stamps.advance(now, terms, log) {
            self.send_to_server(counter, PeerMessage::AskStamps(request));
        }
    }
}

impl Cell {
    /// The stamps that this replica has taken last, the latest first.
    pub fn last_stamps(&self, count: usize) -> Vec<StampedEntries> {
        self.context.stamps.recent.read().entries.latest().take(count).collect()
    }

    /// Takes a counter's answer.
    pub fn handle_issued(&mut self, now: Time, from: ServerId, issued: Issued) {
        let Context { stamps, replica, .. } = &mut self.context;
        let followed =
            |it: StampedEntries| self.pending.reliances.followed(it.first_index..=it.last_index);
        stamps.handle_issued(now, (from, issued), replica, followed);
    }
}
