//! Giving out a task, and taking its reply.
//!
//! The protocol can't say that a reply is coming, and a client that gives up may send its writes again. Invariants: a
//! task has a deadline if a write or a message is in its transaction, or before it in its pipeline. All of such a
//! transaction shares one deadline. A transaction that has done nothing yet fails whole if a task can't reach the cluster.

use huddle_base::Time;
use huddle_commands::{Error, Reply};

use super::Connection;
use super::doubts::Reach;
use crate::batch::{Batch, DoubtId, Work};
use crate::failure::{EXEC_ERROR_BYTES_MAX, Failure};
use crate::request::{Member, Request, Task};
use crate::resp::reply_bytes;
use crate::session::TRANSACTION_BYTES_MAX;
use crate::table::TaskKind;

impl Connection {
    pub(super) fn give_task(&mut self, task: Task, batch: &mut Batch) {
        if self.may_stay_silent() && task.kind != TaskKind::Join {
            batch.ends_by = Time::NEVER;
        }
        self.pipeline.has_written |= task.kind.is_write();
        batch.work = Work::Task(task);
    }

    /// Whether no write would be repeated if the client gave up on the oldest request, and sent everything again.
    /// A transaction with an effect still to come may hold a turn, and outlasts its client.
    fn may_stay_silent(&self) -> bool {
        !self.pipeline.has_written && !self.queue[0].request.writes() && !self.has_side_effects()
    }

    /// There is one for each of the oldest request's next tasks. Says whether those have failed.
    pub(super) fn take_tasks_replies(
        &mut self,
        mut replies: Vec<Reply>,
        doubt: Option<DoubtId>,
    ) -> bool {
        if let Some(id) = doubt {
            let flush = self.queue[0].request.next_task().filter(|it| it.kind == TaskKind::FlushDb);
            self.doubts.add_wide(id, flush.map_or(Reach::All, |it| Reach::Database(it.database())));
        }
        if self.may_stay_silent() {
            self.waiting_since = None;
        }
        let entry = &mut self.queue[0];
        let kind = entry.request.next_task().expect("a task was running").kind;
        let has_failed = matches!(replies[0], Reply::Error(_))
            || kind.places_keys() && replies[0] == Reply::Integer(0);
        match (&mut entry.request, &mut replies[0]) {
            (Request::Unit(unit), Reply::Error(Error::Other(error)))
                if !unit.has_acted && Failure::of(error) == Some(Failure::Unavailable) =>
            {
                error.truncate(error.floor_char_boundary(EXEC_ERROR_BYTES_MAX));
                self.session.failed_scripts.extend(entry.request.script_texts().cloned());
                entry.request = Request::Reply(replies.swap_remove(0));
            }
            (Request::Unit(_), _) if kind == TaskKind::Join => {
                self.take_joins_reply(replies.swap_remove(0))
            }
            (Request::Unit(unit), _) => {
                let place = unit.next_task().expect("a task was running");
                let tasks = unit.members[place..].iter_mut().filter(|it| it.1.task().is_some());
                for (mut reply, (_, member)) in replies.into_iter().zip(tasks) {
                    if entry.held_bytes + reply_bytes(&reply) > TRANSACTION_BYTES_MAX
                        && !matches!(reply, Reply::Integer(_))
                    {
                        reply = Reply::Error("ERR the transaction's replies are too large".into());
                    }
                    entry.held_bytes += reply_bytes(&reply);
                    self.queued.held_bytes += reply_bytes(&reply);
                    *member = Member::Ready(reply);
                }
                unit.has_acted |= !kind.only_looks();
                self.begun = self.begun.max(unit.has_acted.into());
            }
            (request, _) => *request = Request::Reply(replies.swap_remove(0)),
        }
        has_failed
    }

    /// The oldest request is a transaction that keeps the replies that it has.
    pub(super) fn fail_remaining_tasks(&mut self, reason: &str) {
        let error = Error::from(Failure::Unavailable.for_all([].into_iter(), reason));
        let Request::Unit(unit) = &mut self.queue[0].request else { return };
        for (_, member) in &mut unit.members {
            if let Member::Task { .. } = member {
                *member = Member::Ready(Reply::Error(error.clone()));
            }
        }
    }
}
