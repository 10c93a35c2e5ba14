//! The work for a transaction that publishes: first its turn, and after its commit its messages, many at a time.

use huddle_base::Time;
use huddle_wire::channels::{MESSAGE_BYTES_MAX, MESSAGES_MAX, Publication};

use super::Connection;
use super::cutting::GRACE_DIVISOR;
use crate::batch::Work;
use crate::request::{Request, Task, Turn};
use crate::table::TaskKind;
use crate::tasks::ChannelRequest;

impl Connection {
    /// Whether the transaction that was last given a turn still needs it.
    pub fn has_turn(&self) -> bool {
        matches!(self.queue.front().map(|it| &it.request), Some(Request::Unit(it)) if it.turn == Turn::Held)
    }

    /// However long its commit took, a transaction drops no message while the hub keeps answering.
    pub(super) fn keep_time_for_messages(&mut self, now: Time) {
        let deadline = self.bounds.deadline;
        let spent_max = deadline + deadline / GRACE_DIVISOR / 2;
        self.waiting_since = self.waiting_since.map(|it| it + (now - it).saturating_sub(spent_max));
    }

    /// The oldest request has got its turn, or lets it go. Once it has committed, it could get no other.
    pub(super) fn set_turn(&mut self, turn: Turn) {
        if let Request::Unit(unit) = &mut self.queue[0].request
            && unit.turn != Turn::Needless
            && unit.data.is_some()
        {
            unit.turn = turn;
        }
    }
}

impl Request {
    /// What it needs of the hub now.
    pub(super) fn work_for_hub(&self) -> Option<Work> {
        let Self::Unit(unit) = self else { return None };
        let Some(place) = unit.next_task() else {
            let turn = || Work::AwaitTurn {
                keys: self.touched_keys().cloned().collect(),
                is_on_all_keys: self.may_touch_any_key(),
            };
            return (unit.turn == Turn::Wanted).then(turn);
        };
        let (members, mut bytes) = (unit.members[place..].iter().map(|(_, it)| it), 0);
        let fits = |it: &Publication| {
            bytes += it.message.len();
            bytes <= MESSAGE_BYTES_MAX
        };
        let tasks = members.clone().filter_map(|it| it.task());
        let messages =
            Vec::from_iter(tasks.map_while(publication).take(MESSAGES_MAX).take_while(fits));
        let is_last = || members.filter(|it| it.publishes()).nth(messages.len()).is_none();
        (!messages.is_empty()).then(is_last).map(|is_last| Work::Publish { messages, is_last })
    }
}

fn publication(task: &Task) -> Option<Publication> {
    let TaskKind::Channels(verb) = task.kind else { return None };
    match ChannelRequest::parse(verb, &task.words) {
        Ok(ChannelRequest::Publish(publication)) => Some(publication),
        _ => None,
    }
}
