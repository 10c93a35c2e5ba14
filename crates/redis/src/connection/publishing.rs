//! The work for a transaction that publishes: first its turn, and after its commit its messages, many at a time.

use huddle_base::Time;
use huddle_wire::channels::{Audience, MESSAGE_BYTES_MAX, MESSAGES_MAX, Publication};

use super::Connection;
use super::cutting::GRACE_DIVISOR;
use crate::batch::{TurnWish, Work};
use crate::request::{Request, Task};
use crate::table::TaskKind;
use crate::tasks::ChannelRequest;

impl Connection {
    /// Whether the oldest request is a transaction with an effect beside its commit, such as a message, still to come.
    /// A flush doesn't count, since it is to stop when its client leaves.
    pub fn has_side_effects(&self) -> bool {
        let acts = |it: &Task| !it.kind.only_looks() && !it.kind.is_flush();
        self.queue.front().is_some_and(|it| it.request.tasks_of_unit().any(acts))
    }

    /// Whether a part of such a transaction has taken effect. The rest must then follow, whatever becomes of the client.
    pub fn is_midway(&self) -> bool {
        let oldest = self.queue.front().map(|it| &it.request);
        matches!(oldest, Some(Request::Unit(it)) if it.has_acted || it.has_run)
            && self.has_side_effects()
    }

    /// However long its commit took, a transaction drops no message while the hub keeps answering.
    pub(super) fn keep_time_for_messages(&mut self, now: Time) {
        let deadline = self.bounds.deadline;
        let spent_max = deadline + deadline / GRACE_DIVISOR / 2;
        self.waiting_since = self.waiting_since.map(|it| it + (now - it).saturating_sub(spent_max));
    }
}

impl Request {
    fn tasks_of_unit(&self) -> impl Iterator<Item = &Task> {
        let members = if let Self::Unit(unit) = self { &unit.members[..] } else { &[] };
        members.iter().filter_map(|(_, it)| it.task())
    }

    /// Whether it is a transaction with a message still to send.
    pub(super) fn publishes(&self) -> bool {
        matches!(self, Self::Unit(unit) if unit.members.iter().any(|(_, it)| it.publishes()))
    }

    pub(super) fn wish_for_turn(&self, overtime_ends: Time) -> Option<Box<TurnWish>> {
        self.publishes().then(|| {
            let keys = self.touched_keys().cloned().collect();
            let audience =
                Audience::of(self.tasks_of_unit().filter_map(publication).map(|it| it.channel));
            Box::new(TurnWish {
                keys,
                audience,
                is_on_all_keys: self.may_touch_any_key(),
                overtime_ends,
            })
        })
    }

    /// The messages that it is to send now.
    pub(super) fn work_for_hub(&self) -> Option<Work> {
        let Self::Unit(unit) = self else { return None };
        let place = unit.next_task()?;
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
