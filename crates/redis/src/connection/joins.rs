//! Commands such as `SUNION`, which are worked out here from whole items.
//!
//! A batch works out only a little at once. Any other such command keeps its items and becomes a task, and the replies
//! behind it wait in the queue. So the items are still those of the batch's instant.
//!
//! A run whose items don't fit in memory together reads only their digests. Each task then fetches its own items,
//! and fails if any has changed.

use std::sync::Arc;

use huddle_base::{SeededSet, probe};
use huddle_commands::dump::{digest_call, record_call};
use huddle_commands::{Combine, Error, Join, KeyPlaces, Limit, Reply};
use huddle_router::Contact;
use huddle_wire::step::Action;

use super::Connection;
use crate::failure::aborted;
use crate::request::{Data, Member, Request, Task};
use crate::resp::encoded_bytes;
use crate::settings::Settings;
use crate::table::TaskKind;

/// So much is worked out for one batch, on the thread that serves connections. Guessed: it takes a few milliseconds.
pub(super) const LIGHT_JOIN_BYTES_MAX: usize = 256 << 10;

impl Member {
    /// What a command becomes once it has its steps' replies. `joined_bytes` counts its batch's work.
    pub(crate) fn of_replies(
        combine: &Combine,
        replies: impl Iterator<Item = Reply>,
        joined_bytes: &mut usize,
        settings: &Settings,
    ) -> Self {
        let Some(command) = combine.joint_command() else {
            return Self::Ready(combine.apply(replies));
        };
        let join = Join { command: command.clone(), items: replies.collect() };
        *joined_bytes += join.item_bytes();
        if *joined_bytes <= LIGHT_JOIN_BYTES_MAX && !join.has_only_digests() {
            return Self::Ready(join.run(usize::MAX));
        }
        let (words, settings) = (Vec::new(), settings.clone());
        let join = Some(Arc::new(join));
        let task = Task { kind: TaskKind::Join, spec: None, words, settings, join };
        Self::Task { task: task.into(), is_early: false }
    }
}

impl Connection {
    /// The oldest request has its values, but it or an earlier one of its batch is yet to be worked out.
    pub(super) fn set_oldest_aside(&mut self) {
        let mut entry = self.queue.pop_front().expect("only a request that it has is answered");
        if entry.reads {
            self.fanout.set_aside(entry.query);
        }
        (entry.run, entry.arrived_at) = (None, None);
        self.set_aside.push(entry);
    }

    /// Puts those back, and counts what the oldest `span` requests keep. An item counts for the last that has it.
    pub(super) fn keep_unjoined(&mut self, span: usize) {
        let span = span.max(self.set_aside.len());
        self.fanout.put_back();
        std::mem::take(&mut self.set_aside)
            .into_iter()
            .rev()
            .for_each(|it| self.queue.push_front(it));
        let (mut counted, mut room_bytes) = (SeededSet::default(), self.bounds.reply_bytes_max);
        for entry in self.queue.range_mut(..span).rev() {
            let records = entry.request.joins().flat_map(Join::records);
            let item_bytes: usize =
                records.filter(|it| counted.insert(it.as_ptr().addr())).map(|it| it.len()).sum();
            // No more was reserved for the batch.
            let bytes = (item_bytes + entry.request.reply_bytes()).min(room_bytes);
            room_bytes -= bytes;
            entry.held_bytes += bytes;
            self.queued.held_bytes += bytes;
        }
    }

    /// The join that is under way has read its items again, by these requests.
    pub fn note_joins_contacts(&mut self, contacts: &[Contact]) {
        if let Some(entry) = self.queue.front().filter(|it| it.reads) {
            let servers = Vec::from_iter(contacts.iter().map(|it| it.server));
            self.fanout.note_dropped(entry.query, &servers);
        }
    }

    /// Its items go on counting in the reply's place. A transaction that has done nothing fails whole at a limit.
    pub(super) fn take_joins_reply(&mut self, mut reply: Reply) {
        let entry = &mut self.queue[0];
        let Request::Unit(unit) = &mut entry.request else { unreachable!("a join was running") };
        let place = unit.next_task().expect("a join was running");
        unit.joined_reply_bytes += encoded_bytes(&reply);
        if unit.is_transaction
            && !unit.writes
            && unit.joined_reply_bytes > self.bounds.reply_bytes_max
        {
            reply = Reply::Error(Limit::Reply { bytes: unit.joined_reply_bytes as u64 }.into());
        }
        match reply {
            Reply::Error(Error::Limit(limit)) if unit.is_transaction && !unit.has_acted => {
                self.set_error(0, aborted(format!("command {}: {limit}", place + 1).into()));
            }
            reply => unit.members[place].1 = Member::Ready(reply),
        }
    }

    /// Says whether the oldest run's joins are to read only their items' digests. False if that changes nothing.
    /// A `DUMP` never does, since its item is its reply.
    pub(super) fn put_off_items(&mut self, is_put_off: bool) -> bool {
        let action = Action::Call(if is_put_off { digest_call() } else { record_call() });
        let (length, mut has_changed) = (self.run_length(0), false);
        for entry in self.queue.range_mut(..length) {
            let Request::Unit(unit) = &mut entry.request else { continue };
            let Some(Data::Steps(steps)) = &mut unit.data else { continue };
            let mut steps = &mut steps[..];
            for (_, member) in &unit.members {
                let Member::Data(count, combine) = member else { continue };
                let own = steps.split_off_mut(..*count).expect("each member has its steps");
                if combine.joint_command().is_some_and(|it| it.row().keys != KeyPlaces::First) {
                    for step in own.iter_mut().filter(|step| step.action != action) {
                        probe::hit("redis: a run's items didn't fit together");
                        (step.action, has_changed) = (action.clone(), true);
                    }
                }
            }
        }
        has_changed
    }
}

impl Request {
    /// Its next task, if that is a join whose items its own commit may have deleted.
    pub(super) fn owed_join(&self) -> Option<Arc<Join>> {
        self.next_task().filter(|_| self.writes())?.join.clone()
    }

    /// Those that are yet to be worked out.
    pub(crate) fn joins(&self) -> impl Iterator<Item = &Join> {
        let members = if let Self::Unit(unit) = self { &unit.members[..] } else { &[] };
        members.iter().filter_map(|(_, it)| {
            if let Member::Task { task, .. } = it { task.join.as_deref() } else { None }
        })
    }
}

#[cfg(test)]
mod tests {
    use huddle_commands::{Command, dump, find};
    use huddle_script::Part;
    use huddle_wire::item::{Contents, Item};

    use super::*;
    use crate::Right;
    use crate::request::Unit;

    #[test]
    fn a_large_join_becomes_a_task_also_in_a_transaction_that_writes() {
        let contents = Contents::Set((0..100_000).map(|it: u32| it.to_string().into()).collect());
        let item = Reply::bulk(dump::stored_of(&Item { contents, expires_at: None }));
        let (row, settings) = (find(b"sunion").unwrap(), Settings::new(Right::Operator));
        for writes in [false, true] {
            let command = Command::new(row, Default::default(), vec!["k".into()]).unwrap();
            let mut unit = Unit::of(Part::Command(command), writes, settings.protocol);
            unit.take_replies(&mut [item.clone()].into_iter(), &mut 0, &settings);
            assert!(unit.next_task().is_some(), "it ran at once, and writes: {writes}");
        }
    }
}
