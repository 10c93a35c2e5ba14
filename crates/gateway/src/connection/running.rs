//! Carries out the batch that a connection asks for, once there is memory for it.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use bytes::Buf;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use huddle_base::Time;
use huddle_client::{Client, CommitError, Contact, Contacts, Error, Rejected};
use huddle_commands::Reply;
use huddle_net::clock;
use huddle_redis::table::TaskKind;
use huddle_redis::{Batch, DoubtId, Outcome, Refusal, Task, Work};
use huddle_script::Unrun;
use huddle_wire::commit::Version;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout_at};

use super::{Shell, querying};
use crate::gateway::Worker;
use crate::records::slow_log::{Cost, Finished};
use crate::tasks::{self, Done};
use crate::turns::Terms;

/// A batch waits for memory for one part in this many of its deadline. Guessed: the rest is for the cluster.
const WAIT_DIVISOR: u32 = 2;

pub(super) const NO_ROOM: &str =
    "the gateway has no room for this command just now, and did nothing";

/// A connection's writes that ended as unknown, until it is known that they can no longer take effect.
#[derive(Default)]
pub(super) struct Doubts {
    open: Vec<(DoubtId, BoxFuture<'static, ()>)>,
    count: u64,
}

impl Doubts {
    fn add(&mut self, writes: Vec<BoxFuture<'static, ()>>) -> DoubtId {
        self.count += 1;
        let resolved = futures_util::future::join_all(writes).map(drop);
        self.open.push((DoubtId(self.count), Box::pin(resolved)));
        DoubtId(self.count)
    }

    async fn next_resolved(&mut self) -> DoubtId {
        poll_fn(|context| {
            let place = self.open.iter_mut().position(|it| it.1.as_mut().poll(context).is_ready());
            place.map_or(Poll::Pending, |place| Poll::Ready(self.open.swap_remove(place).0))
        })
        .await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Shell<'_, S> {
    /// Answers some of the oldest commands. Input that comes after `received_bytes` was sent without
    /// waiting for those. Neither the socket nor `CLIENT KILL` comes between a transaction's commit and its messages.
    pub(super) async fn run_batch(&mut self, received_bytes: u64) -> io::Result<()> {
        if !self.holding.set(self.held_bytes()) {
            return self.close_for_memory().await;
        }
        loop {
            self.run_next(received_bytes).await;
            if !self.connection.is_midway() {
                break;
            } else if self.worker.gateway.is_stopping() {
                self.connection.end();
            }
            self.holding.end_batch(self.held_bytes());
            tokio::task::coop::consume_budget().await;
        }
        self.record.set_spared(false);
        match self.socket.failure.take() {
            Some(failure) => Err(failure),
            None if self.connection.is_broken() || self.record.is_killed() => {
                Err(io::ErrorKind::ConnectionAborted.into())
            }
            None => Ok(()),
        }
    }

    async fn run_next(&mut self, received_bytes: u64) {
        while let Some(doubt) = self.doubts.next_resolved().now_or_never() {
            self.connection.resolve(doubt);
        }
        let (gateway, began) = (&self.worker.gateway, Instant::now());
        let mut outcome = None;
        let batch = self.connection.next_batch(clock::now(), &mut self.socket.outbox);
        self.follow_ended_commands();
        if let Some(batch) = batch {
            self.record.set_spared(self.connection.has_side_effects());
            let (_running, commands) = (gateway.begin_batch(), batch.commands);
            let is_logged = !matches!(&batch.work, Work::Task(task) if tasks::is_instant(task));
            let (mut cost, mut contacts) = (Cost::default(), Vec::new());
            outcome = Some(self.carry_out(batch, &mut cost, &mut contacts).await);
            let (took, is_link_full) = (began.elapsed(), self.socket.was_link_full());
            self.socket.input.backlog.note_batch(took, || self.worker.load(is_link_full));
            if is_logged {
                let words = self.connection.oldest_command();
                let (client_address, settings) =
                    (self.record.remote, self.connection.session().settings());
                gateway.slow_log.observe(
                    Finished {
                        took,
                        commands,
                        cost,
                        contacts: &contacts,
                        client_address,
                        settings,
                    },
                    words,
                );
            }
        } else if !self.is_stranger {
            let other_bytes = self.command_bytes();
            self.socket.attend(async {}, &self.holding, other_bytes).await;
        }
        // A change of subscriptions has broken off, and is to get no reply.
        if self
            .socket
            .failure
            .as_ref()
            .is_some_and(|it| it.kind() == io::ErrorKind::ConnectionAborted)
        {
            _ = Box::pin(self.send_last_replies()).await;
            return;
        }
        if self.socket.input.received_bytes > received_bytes {
            self.connection.note_backlog();
        }
        self.lacks_room = matches!(outcome, Some(Outcome::Postponed));
        if let Some(outcome) = outcome {
            self.connection.finish(clock::now(), outcome, &mut self.socket.outbox);
        }
        self.follow_ended_commands();
        self.activity.note_answered(&self.connection, &mut self.socket.outbox);
    }

    fn follow_ended_commands(&mut self) {
        self.turn.take_if(|_| !self.connection.is_midway());
        self.connection
            .take_failed_scripts()
            .iter()
            .for_each(|it| self.worker.gateway.scripts.remember(it));
    }

    async fn carry_out(
        &mut self,
        batch: Batch,
        cost: &mut Cost,
        asked: &mut Vec<Contact>,
    ) -> Outcome {
        if !matches!(batch.work, Work::OwedJoin(_))
            && let Some(refusal) = self.refuse_unjudged(&batch.work)
        {
            return Outcome::Refused(refusal);
        }
        let task_bytes =
            if let Work::Task(task) = &batch.work { tasks::work_bytes(task) } else { 0 };
        let bytes = self.holding.at_most(batch.work_bytes + batch.reply_bytes + task_bytes);
        if !self.holding.try_reserve(bytes)
            && let Some(outcome) = Box::pin(self.await_room(&batch, bytes)).await
        {
            return outcome;
        }
        let (worker, other_bytes) = (self.worker, self.command_bytes());
        let Batch {
            work,
            ends_by,
            is_hasty,
            can_be_cut,
            is_medley,
            keys_at_once,
            work_bytes,
            reply_bytes,
            turn,
            ..
        } = batch;
        let Self { socket, holding, .. } = self;
        let ended = match work {
            Work::Queries(queries) => {
                let asking = async {
                    let room = querying::Room {
                        holding,
                        work_bytes,
                        can_be_cut,
                        is_medley,
                        keys_at_once,
                        ends_by,
                    };
                    let client = worker.client(ends_by).await.map(|it| it.hasty(is_hasty));
                    querying::ask(worker, client, queries, room, cost).await
                };
                return Outcome::Answered(socket.attend(asking, holding, other_bytes).await);
            }
            Work::Commit(_) | Work::Program { .. } => {
                let terms = Terms { ends_by, is_hasty, reply_bytes, patience: None, era: None };
                if let Some(wish) = turn {
                    let replies = Box::pin(self.write_in_turn(work, terms, *wish)).await;
                    replies.map(|replies| (replies, Vec::new()))
                } else {
                    let contacts = Contacts::default();
                    let writing = write(worker, work, terms, &contacts);
                    let ended = socket.attend(writing, holding, other_bytes).await;
                    *asked = contacts.take();
                    self.connection.note_contacts(asked);
                    ended
                }
            }
            Work::Task(task) => {
                return Box::pin(self.run_task(task, ends_by, is_hasty, bytes)).await;
            }
            Work::Publish { messages, is_last } => {
                return Box::pin(self.publish_by(messages, is_last, ends_by)).await;
            }
            Work::OwedJoin(join) => {
                socket.begin_notices();
                let joining = Box::pin(worker.gateway.joins.work_out(join, usize::MAX));
                let reply = socket.attend(joining, holding, other_bytes).await;
                socket.notices = None;
                return Outcome::Replied(reply.into(), None);
            }
            Work::AwaitDoubt => return Box::pin(self.await_doubt(ends_by)).await,
        };
        let ended = ended.map(|(replies, versions)| Outcome::Committed { replies, versions });
        ended.unwrap_or_else(|unrun| match unrun {
            Unrun::Stopped { part, error } => Outcome::Stopped(part, error),
            Unrun::Stalled(_) => unreachable!("only a turn has a patience, and it awaits the keys"),
            Unrun::Commit(CommitError::Uncommitted(uncommitted)) => {
                Outcome::Uncommitted(uncommitted)
            }
            Unrun::Commit(CommitError::Unknown { outcome, keys }) => {
                Outcome::Unknown(self.doubts.add(vec![tasks::resolved(outcome)]), keys)
            }
            Unrun::Commit(CommitError::Other(error)) => Outcome::Refused(refusal(&error)),
        })
    }

    /// Gives the batch's outcome, unless it has got its room.
    async fn await_room(&mut self, batch: &Batch, bytes: usize) -> Option<Outcome> {
        if batch.can_be_cut {
            return Some(Outcome::Refused(Refusal::TooMany));
        } else if self.socket.outbox.has_remaining()
            && !self.worker.gateway.is_stopping()
            && !self.connection.is_midway()
        {
            return Some(Outcome::Postponed);
        }
        let has_room = self.reserve(bytes, batch.ends_by).await;
        // Reads are told what those are that come too late, since a backlog may end in either way.
        let refusal = match batch.work {
            Work::Queries(_) if batch.commands > 1 => Refusal::TooMany,
            _ => Refusal::Unavailable(NO_ROOM.into()),
        };
        (!has_room).then_some(Outcome::Refused(refusal))
    }

    /// Waits in line for memory. Says whether it came in time.
    pub(super) async fn reserve(&mut self, bytes: usize, ends_by: Time) -> bool {
        let (gateway, other_bytes) = (&self.worker.gateway, self.command_bytes());
        let make_way =
            || gateway.clients.iter().filter_map(SetOnce::get).for_each(Client::make_way);
        let deadline = ends_by.min(clock::now() + gateway.deadline() / WAIT_DIVISOR);
        let waiting = self.holding.reserve(bytes, clock::instant(deadline), make_way);
        self.socket.attend(waiting, &self.holding, other_bytes).await
    }

    /// Leaves the rest of a long word unread until there is room for all of it, so that many writers of long strings
    /// take turns. If none comes in time, its command is refused.
    pub(super) async fn await_room_for_input(&mut self, bytes: usize) {
        if self.holding.at_most(bytes) < bytes {
            return;
        }
        let deadline = Instant::now() + self.worker.gateway.deadline() / WAIT_DIVISOR;
        match self.holding.reserve(bytes, deadline, || {}).await {
            true => self.socket.input.grow_to(bytes),
            false => self.socket.input.drop_long_command(),
        }
        self.holding.end_batch(self.held_bytes());
    }

    async fn await_doubt(&mut self, ends_by: Time) -> Outcome {
        self.socket.failure = self.socket.send().await.err();
        let other_bytes = self.command_bytes();
        let waiting = timeout_at(clock::instant(ends_by), self.doubts.next_resolved());
        if let Ok(doubt) = self.socket.attend(waiting, &self.holding, other_bytes).await {
            self.connection.resolve(doubt);
        }
        Outcome::Waited
    }

    async fn run_task(
        &mut self,
        task: Task,
        ends_by: Time,
        is_hasty: bool,
        reserved_bytes: usize,
    ) -> Outcome {
        let (worker, record, other_bytes) = (self.worker, self.record, self.command_bytes());
        if !tasks::is_instant(&task) {
            self.socket.failure = self.socket.send().await.err();
        }
        // A subscriber would take a notice for a message.
        if !task.kind.changes_subscriptions() {
            self.socket.begin_notices();
        }
        let (holding, contacts) = (&self.holding, &Contacts::default());
        let setting =
            tasks::Setting { worker, record, holding, reserved_bytes, ends_by, is_hasty, contacts };
        let done = match task.kind {
            TaskKind::FlushDb | TaskKind::FlushAll => {
                super::flush::run(&task, &setting, &mut self.socket, other_bytes).await
            }
            TaskKind::Channels(verb) => {
                let using = async { Reply::from(self.use_channels(verb, &task).await).into() };
                tasks::in_time(task.kind, ends_by, using).await
            }
            TaskKind::Monitor => {
                let joined = worker.gateway.monitors.join(record.id);
                let reply = joined.map(|monitor| self.monitor = Some(monitor)).map(|()| Reply::OK);
                record.state().is_monitor = reply.is_ok();
                Done { ends_connection: reply.is_ok(), ..Done::from(Reply::from(reply)) }
            }
            kind => {
                let running = tasks::in_time(kind, ends_by, tasks::run(&task, &setting));
                self.socket.attend(running, holding, other_bytes).await
            }
        };
        self.socket.notices = None;
        self.connection.note_joins_contacts(&contacts.take());
        if done.ends_connection {
            self.connection.take_no_more();
        }
        let doubt = (!done.unknown.is_empty()).then(|| self.doubts.add(done.unknown));
        Outcome::Replied(done.reply, doubt)
    }
}

/// Carries out a commit or a program. Gives its replies, and the versions of the keys that it was to watch.
pub(super) async fn write(
    worker: &Worker,
    work: Work,
    Terms { ends_by, is_hasty, reply_bytes, patience, era }: Terms,
    contacts: &Contacts,
) -> Result<(Vec<Reply>, Vec<Version>), Unrun> {
    let began = Instant::now();
    let client = worker.client(ends_by).await.map_err(|it| Unrun::Commit(it.into()))?;
    let client = client.hasty(is_hasty).noting(contacts).in_era(era);
    let result = match work {
        Work::Commit(commit) => (client.commit(commit).await.map_err(Unrun::Commit))
            .map(|it| (it.replies.into_iter().map(Reply::decode).collect(), it.versions)),
        Work::Program { parts, units, expected } => {
            let (scripts, time) = (&worker.gateway.scripts, (clock::instant(ends_by), patience));
            let running =
                Box::pin(scripts.run(&client, time, (parts, units), expected, reply_bytes));
            running.await.map(|replies| (replies, Vec::new()))
        }
        other => unreachable!("{other:?} writes nothing"),
    };
    worker.observe_write(began.elapsed());
    result
}

/// For an error after which nothing was sent.
pub(super) fn refusal(error: &Error) -> Refusal {
    match error {
        Error::Rejected(rejected) if *rejected != Rejected::Overloaded => {
            Refusal::Invalid(rejected.to_string())
        }
        _ => Refusal::Unavailable(error.to_string()),
    }
}
