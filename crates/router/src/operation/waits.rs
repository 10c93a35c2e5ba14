//! What a query waited for, so that a slow one can be explained.

use huddle_base::Time;
use huddle_wire::{CellId, ServerId};

use crate::health::cluster::Cluster;
use crate::health::in_flight::SentRequest;
use crate::{LongestWait, Waits};

#[derive(Clone, Copy)]
struct Wait {
    cell: CellId,
    server: ServerId,
    sent_at: Time,
    ended_at: Time,
}

#[derive(Default)]
pub(super) struct WaitRecord {
    rounds: u32,
    /// When the latest round first had an outcome. A request sent after that is of the next round.
    round_ended_at: Time,
    longest: Option<Wait>,
    /// The oldest request that was found late, and hasn't ended.
    late: Option<Wait>,
}

impl WaitRecord {
    /// A request has been answered, refused or lost.
    pub fn note_ended(&mut self, now: Time, sent: &SentRequest) {
        let wait = self.note_outcome(now, sent);
        self.late.take_if(|late| (late.server, late.sent_at) == (sent.server, sent.sent_at));
        self.keep_longest(wait);
    }

    pub fn note_late(&mut self, now: Time, sent: &SentRequest) {
        let wait = self.note_outcome(now, sent);
        self.late.get_or_insert(wait);
    }

    pub fn end(&mut self, now: Time, cluster: &Cluster) -> Waits {
        if let Some(late) = self.late {
            self.keep_longest(Wait { ended_at: now, ..late });
        }
        let longest = self.longest.map(|Wait { cell, server, sent_at, ended_at }| {
            let leads = cluster.leader(cell) == Some(server);
            LongestWait { server, leads, duration: ended_at - sent_at }
        });
        Waits { rounds: self.rounds, longest }
    }

    fn note_outcome(&mut self, now: Time, sent: &SentRequest) -> Wait {
        if sent.sent_at >= self.round_ended_at {
            (self.rounds, self.round_ended_at) = (self.rounds + 1, now);
        }
        Wait { cell: sent.cell, server: sent.server, sent_at: sent.sent_at, ended_at: now }
    }

    fn keep_longest(&mut self, wait: Wait) {
        let duration = |wait: Wait| wait.ended_at - wait.sent_at;
        if self.longest.is_none_or(|longest| duration(longest) < duration(wait)) {
            self.longest = Some(wait);
        }
    }
}
