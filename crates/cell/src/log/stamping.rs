//! Connects a replica's [`Stamps`](crate::stamps::Stamps) to its log and the network.

use huddle_base::Time;
use huddle_state::Applied;
use huddle_wire::ServerId;
use huddle_wire::commit::shares::CommitId;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::stamps::{Issued, StampNews};

use super::context::Context;
use crate::Cell;
use crate::stamps::{Output, Recent};

impl Context {
    /// Forgets all stamps and changes, since a log may no longer have the entries that it had.
    pub fn forget_stamps(&mut self) {
        *self.stamps.recent.write() = Recent::default();
        self.state.written = Some(Vec::new());
    }

    /// Remembers the changes of the entry that has just been applied.
    pub fn remember_changes(
        &mut self,
        now: Time,
        (index, settled): (u64, Option<CommitId>),
        applied: &Applied,
    ) {
        let changes = self.state.written.iter_mut().flat_map(|it| it.drain(..));
        self.stamps.remember(now, (self.state.id, index), (settled, applied), changes);
    }

    pub fn handle_stamp_news(&mut self, news: StampNews) {
        self.stamps.handle_news(news, self.replica.term());
    }

    /// Call it before entries are applied.
    pub fn advance_stamps(&mut self, now: Time) {
        for output in self.stamps.advance(now, (&self.map, self.config.seed), &mut self.replica) {
            match output {
                Output::Ask(to, request) => {
                    self.send_to_server(to, PeerMessage::AskStamps(request))
                }
                Output::TellFollowers(news) => {
                    let (me, seats) = (self.config.me, self.replica.seats().servers);
                    for follower in seats.into_iter().filter(|&it| it != me) {
                        self.send(follower, CellMessage::Stamps(news.clone()));
                    }
                }
            }
        }
    }
}

impl Cell {
    /// Takes a counter's answer.
    pub fn handle_issued(&mut self, now: Time, from: ServerId, issued: Issued) {
        let Context { stamps, replica, .. } = &mut self.context;
        stamps.handle_issued(now, from, issued, replica);
    }
}
