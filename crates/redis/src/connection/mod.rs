//! A connection's queue of requests, and the one batch that runs for them.
//!
//! | module | what it does |
//! |---|---|
//! | `cutting` | takes the next batch from the front of the queue |
//! | `runs` | knows which reads must be one snapshot |
//! | `sizes` | learns how large batches and their replies should be |
//! | `answering`, `committing` | turn the outcomes of queries and of commits into replies |
//! | `tasks` | gives out the commands that the caller carries out, and takes their replies |
//! | `joins` | makes tasks of large unions and their like |
//! | `publishing` | gives out a transaction's turn and its messages |
//! | `refusing` | turns refusals into errors |
//! | `rights` | judges queued commands again when the users change |
//! | `doubts` | keeps commands from overtaking a write whose outcome is unknown |
//! | `fanout` | counts each query's servers, however many batches it takes |
//! | `quirks` | the errors that two client libraries would misread |
//!
//! A batch that fails does nothing, or else ends as unknown. The commands that are to blame get their errors, and
//! the others go again. One timer bounds all that: the oldest command has one deadline, from the last reply. If it has
//! spent that on the other commands of its batch, it gets a third of one more. So a client is never left without a
//! reply for so long that it would send its pipeline again. A transaction is one command, with all its tasks.
//! Only a task that has no write before it, or in its transaction, is exempt.

mod answering;
mod committing;
mod cutting;
mod doubts;
mod fanout;
mod joins;
mod publishing;
mod quirks;
mod refusing;
mod rights;
mod runs;
mod sizes;
mod tasks;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::{Error, Reply};
use huddle_wire::keyspace::unqualified;

use crate::batch::{Batch, DoubtId, Outcome};
use crate::failure;
use crate::request::{Form, Member, Request};
use crate::resp::{Outbox, Oversized, Protocol, ProtocolError, Words};
use crate::session::{Host, Session, held_bytes_of};
use crate::settings::Login;
use crate::table::{Spec, TaskKind};
use doubts::Doubts;
use fanout::Fanout;
pub use quirks::INCREMENT_BYTES_MAX;
use quirks::{Awaited, Quirks, Telling};
use runs::OpenRun;
use sizes::Sizes;

/// An empty queue keeps room for this many requests. Guessed.
const KEPT_REQUESTS_MAX: usize = 128;
/// A pipeline is late once a batch has failed after one part in this many of a deadline. Derived: by default, a
/// cell gives up a move to a silent one later than that.
const LATE_DIVISOR: u32 = 3;

/// What a connection keeps within.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// How long a command may take, once its turn has come.
    pub deadline: Duration,
    /// The most that one command's reply may take, or the replies of one snapshot.
    pub reply_bytes_max: usize,
    /// The most memory that the commands of one snapshot may keep.
    pub run_bytes_max: usize,
}

/// One client's connection.
///
/// Its caller [pushes](Self::push) commands, takes the [next batch](Self::next_batch), carries that out, and
/// [finishes](Self::finish) it. Nothing may be pushed between the last two.
pub struct Connection {
    session: Session,
    bounds: Bounds,
    queue: VecDeque<Entry>,
    /// While a batch ends: the requests that can't be written yet, and what its joins' items take so far.
    set_aside: Vec<Entry>,
    joined_bytes: usize,
    queued: Queued,
    open_run: OpenRun,
    /// Whether the meaning of the next command depends on how the last one ends.
    awaits_outcome: bool,
    running: Option<Running>,
    /// When the oldest request had its first try.
    waiting_since: Option<Time>,
    /// How many of the oldest requests may have taken effect.
    begun: usize,
    pipeline: Pipeline,
    sizes: Sizes,
    doubts: Doubts,
    fanout: Fanout,
    quirks: Quirks,
    is_broken: bool,
    /// That of the users by which the queue was last judged.
    reviewed_version: u64,
}

/// How much waits for its reply.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queued {
    /// The commands.
    pub commands: usize,
    /// The memory that they keep.
    pub held_bytes: usize,
}

/// What a command turned out to be.
#[derive(Debug, Default)]
pub struct Pushed {
    /// Whether it only reads, and so may be refused for overload.
    pub is_read: bool,
    /// If so, how many keys it has.
    pub read_keys: usize,
    /// Whether it is a query by itself, whatever is sent along with it.
    pub is_own_query: bool,
    /// If Huddle lacks it, its name as Redis writes it: `xadd`, or `client|tracking`.
    pub unsupported: Option<String>,
}

struct Entry {
    request: Request,
    /// As the client wrote it.
    name: Bytes,
    /// Whom it was sent as, if it needs work and rules bind it.
    login: Option<Arc<Login>>,
    /// That of its reply.
    protocol: Protocol,
    /// Reads with the same number are one query.
    query: u64,
    /// Whether it is a part of that query, even if it runs in a commit, or fails.
    reads: bool,
    /// Those with the same number here must be in one batch.
    run: Option<u64>,
    /// Whether its run has been made a medley.
    is_in_medley: bool,
    /// If it is an `EXEC` whose client needs an error for each of its commands, how many those are.
    errors_needed: u32,
    /// When it came, if it may yet be refused for overload.
    arrived_at: Option<Time>,
    held_bytes: usize,
}

impl Entry {
    fn shed(&mut self) {
        let keys = Vec::from_iter(self.request.keys().map(unqualified));
        self.request = Request::Shed(failure::overloaded(keys.iter().map(|key| &key[..])));
    }
}

/// The batch that is under way.
#[derive(Clone, Copy)]
struct Running {
    /// How many of the oldest requests it spans, and how many of those it works for.
    span: usize,
    commands: usize,
    can_be_cut: bool,
    kind: Kind,
    began_at: Time,
    reply_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Queries,
    Commit,
    Program,
    Task,
}

/// What has happened since the client last had every reply.
#[derive(Default)]
struct Pipeline {
    has_commands: bool,
    /// Whether commands were sent while a batch ran.
    is_backlog: bool,
    has_written: bool,
    /// Whether a batch has waited in vain. The rest then waits for no doubt, and for no cell that is down.
    is_late: bool,
}

impl Connection {
    /// A connection that has just been opened.
    pub fn new(host: Host, bounds: Bounds) -> Self {
        Self {
            session: Session::new(host),
            bounds,
            queue: VecDeque::new(),
            set_aside: Vec::new(),
            joined_bytes: 0,
            queued: Queued::default(),
            open_run: OpenRun::default(),
            awaits_outcome: false,
            running: None,
            waiting_since: None,
            begun: 0,
            pipeline: Pipeline::default(),
            sizes: Sizes::default(),
            doubts: Doubts::default(),
            fanout: Fanout::default(),
            quirks: Quirks::default(),
            is_broken: false,
            reviewed_version: 0,
        }
    }

    /// Its rights and settings.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// The caller bounds this, by pushing no more.
    pub fn queued(&self) -> Queued {
        self.queued
    }

    /// The memory that it keeps beside its queued commands.
    pub fn other_bytes(&self) -> usize {
        let queue_bytes = self.queue.capacity() * size_of::<Entry>();
        queue_bytes + self.session.held_bytes() + self.doubts.held_bytes()
    }

    /// Whether a command may be pushed now.
    pub fn takes_commands(&self) -> bool {
        !self.session.has_ended && !self.awaits_outcome && self.session.refused_scripts.is_empty()
    }

    /// Whether it must be dropped with nothing more sent, since its client would misread an error.
    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Whether an unanswered command may have taken effect.
    pub fn has_begun_command(&self) -> bool {
        self.begun > 0
    }

    /// Whether its client by default sends a whole pipeline again, once it has been kept waiting for some seconds.
    pub fn client_resends(&self) -> bool {
        self.quirks.resends() && !self.session.is_unauthenticated()
    }

    /// Whether commands have been sent while a batch ran, since the client last had every reply.
    pub fn is_backlog(&self) -> bool {
        self.pipeline.is_backlog
    }

    /// Takes the next command. `spec` is its row. `is_alone` says that no earlier reply is unsent, and that
    /// nothing has come behind it.
    #[inline]
    pub fn push(
        &mut self,
        spec: Option<&'static Spec>,
        name: Bytes,
        mut words: Words,
        is_alone: bool,
    ) -> Pushed {
        let is_alone = is_alone && self.queue.is_empty();
        let is_first = !self.pipeline.has_commands;
        let awaited =
            self.quirks.examine((spec, &name), &mut words, &self.session, is_alone, is_first);
        let (held_before, word_bytes) = (self.session.held_bytes(), held_bytes_of(&words));
        let request = self.session.interpret(spec, &name, words);
        // An `EXEC` takes over what its transaction held.
        let taken_bytes = held_before.saturating_sub(self.session.held_bytes());
        let pushed = Pushed {
            is_read: match &request {
                Request::Unit(unit) => !unit.writes && !unit.is_transaction,
                request => matches!(request, Request::Plain(..)),
            },
            read_keys: match &request {
                Request::Plain(_, keys) => keys.len(),
                Request::Unit(unit) if !unit.writes && !unit.is_transaction => unit.data_len(),
                _ => 0,
            },
            is_own_query: matches!(request, Request::Plain(Form::Fetch | Form::Locate, _)),
            unsupported: match &request {
                Request::Reply(Reply::Error(Error::Other(error))) => name_if_unknown(error),
                _ => None,
            },
        };
        self.enqueue(request, name, word_bytes + taken_bytes);
        match (awaited, self.queue.back_mut()) {
            (Awaited::Exec(commands), Some(entry)) => entry.errors_needed = commands,
            (awaited, _) => self.quirks.expect(awaited),
        }
        pushed
    }

    /// Takes a command that was dropped for its size.
    pub fn push_oversized(&mut self, oversized: &Oversized) {
        let request = self.session.refuse_oversized(oversized);
        self.enqueue(request, Bytes::new(), 0);
    }

    /// Takes a read of `keys` that is refused for overload.
    pub fn push_shed<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]> + Clone) {
        self.enqueue(Request::Shed(failure::overloaded(keys)), Bytes::new(), 0);
    }

    /// Refuses for overload the read that was pushed last.
    pub fn shed_last(&mut self) {
        if let Some(entry) = self.queue.back_mut() {
            self.session.failed_scripts.extend(entry.request.script_texts().cloned());
            entry.shed();
        }
        self.close_run_of_one();
    }

    /// The read that was pushed last came at this time.
    #[inline]
    pub fn note_arrival(&mut self, time: Time) {
        self.queue
            .back_mut()
            .into_iter()
            .for_each(|entry| entry.arrived_at = entry.run.map(|_| time));
    }

    /// A run is pushed whole, so the reads of one that is then dissolved may wait for many turns. This refuses the
    /// oldest of them for overload, while `is_refused` says so of their arrivals.
    pub fn shed_waiting(&mut self, mut is_refused: impl FnMut(Time) -> bool) {
        for entry in self.queue.iter_mut().filter(|entry| !entry.request.is_ready()) {
            if entry.run.is_some() || !entry.arrived_at.take().is_some_and(&mut is_refused) {
                break;
            }
            entry.shed();
        }
    }

    /// Nothing more can be read of its input.
    pub fn push_protocol_error(&mut self, error: ProtocolError) {
        let reply = Reply::Error(format!("ERR Protocol error: {error}").into());
        self.enqueue(Request::Reply(reply), Bytes::new(), 0);
        self.session.has_ended = true;
    }

    fn enqueue(&mut self, request: Request, name: Bytes, word_bytes: usize) {
        self.awaits_outcome = match &request {
            Request::Watch(_) => true,
            Request::Unit(unit) => unit.settings.is_some() || !unit.expected.is_empty(),
            Request::Task(task) => {
                matches!(task.kind, TaskKind::Monitor | TaskKind::Client | TaskKind::Acl)
                    || task.kind.changes_subscriptions()
            }
            _ => false,
        };
        let reads = request.reads();
        let query = self.fanout.number(&request, self.pipeline.is_backlog);
        let (protocol, held_bytes) =
            (self.session.settings.protocol, word_bytes + request.reply_bytes());
        let login = self.session.settings.login.as_ref().filter(|_| !request.is_ready()).cloned();
        let mut entry = Entry {
            request,
            name,
            login,
            protocol,
            query,
            reads,
            run: None,
            is_in_medley: false,
            errors_needed: 0,
            arrived_at: None,
            held_bytes,
        };
        self.join_run(&mut entry);
        self.queue.push_back(entry);
        self.queued =
            Queued { commands: self.queue.len(), held_bytes: self.queued.held_bytes + held_bytes };
        self.pipeline.has_commands = true;
        self.quirks.expect(Awaited::Other);
    }

    /// Answers the oldest commands that need no more work, and gives the work for the next, if there are any.
    pub fn next_batch(&mut self, now: Time, outbox: &mut Outbox) -> Option<Batch> {
        self.review_rights();
        loop {
            self.answer_ready(outbox);
            self.queue.front()?;
            if let Some(batch) = self.cut(now) {
                return Some(batch);
            }
        }
    }

    /// The name of the oldest command, and its keys as the client wrote them.
    pub fn oldest_command(&self) -> impl Iterator<Item = Bytes> {
        let oldest = self.queue.front().into_iter();
        oldest
            .flat_map(|it| [it.name.clone()].into_iter().chain(it.request.keys().map(unqualified)))
    }

    /// The batch has ended. Answers the commands that it has finished.
    pub fn finish(&mut self, now: Time, outcome: Outcome, outbox: &mut Outbox) {
        let Some(running) = self.running.take() else { return };
        self.joined_bytes = 0;
        let may_publish_next = matches!(outcome, Outcome::Published(_))
            || matches!(outcome, Outcome::Committed { .. }) && self.queue[0].request.publishes();
        let has_failed = match outcome {
            Outcome::Answered(answers) => {
                let has_failed = self.answer(running, answers, outbox);
                if !self.set_aside.is_empty() {
                    self.keep_unjoined(0);
                }
                has_failed
            }
            Outcome::Replied(reply, doubt) => self.take_tasks_replies(vec![reply], doubt),
            Outcome::Published(replies) => self.take_tasks_replies(replies, None),
            Outcome::Refused(refusal) => self.refuse(running, refusal),
            Outcome::Waited | Outcome::Postponed => {
                self.waiting_since = None;
                false
            }
            ended => self.end_commit(now, running, ended),
        };
        if may_publish_next && !has_failed {
            self.keep_time_for_messages(now);
        }
        self.pipeline.is_late |=
            has_failed && now - running.began_at >= self.bounds.deadline / LATE_DIVISOR;
        self.answer_ready(outbox);
    }

    /// A task has changed its subscriptions.
    pub fn set_subscribed(&mut self, is_subscribed: bool) {
        self.session.is_subscribed = is_subscribed;
    }

    /// A task has ended all its subscriptions, for a `RESET`. Gives that one's reply.
    pub fn reset(&mut self) -> Reply {
        self.session.reset()
    }

    /// The texts of the `EVAL`s that have failed. The caller must cache them, since some clients send a text only once.
    pub fn take_failed_scripts(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.session.failed_scripts)
    }

    /// The write that `doubt` names has taken effect, or never will.
    pub fn resolve(&mut self, doubt: DoubtId) {
        self.doubts.resolve(doubt);
    }

    /// The client has sent more without waiting for the replies of the batch that runs, or has just run.
    pub fn note_backlog(&mut self) {
        self.pipeline.is_backlog = true;
        self.quirks.note_backlog();
    }

    /// The client could now have every reply before it sends more.
    pub fn note_caught_up(&mut self) {
        self.pipeline = Pipeline::default();
        self.doubts.note_heard();
        self.fanout.end_query();
    }

    /// Takes no more commands, but answers those that it has.
    pub fn take_no_more(&mut self) {
        self.session.end();
    }

    /// Takes no more commands, and forgets those that haven't begun.
    pub fn end(&mut self) {
        self.session.end();
        self.close_run_before(self.queue.len());
        while self.queue.len() > self.begun {
            let entry = self.queue.pop_back().expect("it is longer than that");
            self.note_removed(&entry);
        }
    }

    /// Lets go of the room that it keeps for more commands.
    pub fn shrink(&mut self) {
        self.queue.shrink_to_fit();
    }

    #[inline]
    fn answer_ready(&mut self, outbox: &mut Outbox) {
        while self.queue.front().is_some_and(|entry| entry.request.is_ready()) {
            self.answer_oldest(outbox);
        }
    }

    fn answer_oldest(&mut self, outbox: &mut Outbox) {
        if !self.set_aside.is_empty() || !self.queue[0].request.is_ready() {
            return self.set_oldest_aside();
        }
        let errors_needed = self.queue[0].errors_needed;
        let reply = match self.pop(outbox) {
            Request::Reply(Reply::Error(error)) if errors_needed > 0 => {
                quirks::for_each_command(error, errors_needed)
            }
            Request::Reply(reply) => reply,
            Request::Conflict => return outbox.null_array(),
            Request::Last => Reply::count(self.fanout.last()),
            Request::Shed(error) => {
                self.fanout.note_shed();
                Reply::Error(error.into())
            }
            Request::Unit(mut unit) if unit.is_transaction => {
                if let Some(settings) = unit.settings.take() {
                    self.session.settings = *settings;
                }
                return unit.write(outbox);
            }
            Request::Unit(mut unit) => match unit.members.pop() {
                Some((_, Member::Ready(reply))) => reply,
                _ => unreachable!("it is ready"),
            },
            _ => unreachable!("it is ready"),
        };
        match self.quirks.tell(reply) {
            Telling::Reply(reply) => outbox.reply(reply),
            Telling::Break => self.is_broken = true,
        }
    }

    /// Takes the oldest request, whose reply the caller writes.
    #[inline]
    fn pop(&mut self, outbox: &mut Outbox) -> Request {
        let entry = self.queue.pop_front().expect("only a request that it has is answered");
        (self.waiting_since, self.begun) = (None, self.begun.saturating_sub(1));
        self.sizes.need(0);
        if entry.reads {
            self.fanout.note_answered(entry.query, &[]);
        }
        self.note_removed(&entry);
        outbox.protocol = entry.protocol;
        entry.request
    }

    #[inline]
    fn note_removed(&mut self, entry: &Entry) {
        let held_bytes = self.queued.held_bytes - entry.held_bytes;
        self.queued = Queued { commands: self.queue.len(), held_bytes };
        if self.queue.is_empty() {
            self.awaits_outcome = false;
            self.session.failed_scripts.append(&mut self.session.refused_scripts);
            self.queue.shrink_to(KEPT_REQUESTS_MAX);
        }
    }
}

/// If `error` says that Huddle lacks a command, its name as in [`Pushed::unsupported`].
pub fn name_if_unknown(error: &str) -> Option<String> {
    let name = error.strip_prefix("ERR unknown ")?.split('\'').nth(1)?;
    Some(name.to_ascii_lowercase().replace(' ', "|"))
}
