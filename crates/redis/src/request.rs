//! What one command needs, once its session has interpreted it.

use std::sync::Arc;

use bytes::Bytes;
use huddle_commands::{Combine, Command, Error, Join, Limit, Reply, only_reads};
use huddle_script::Part;
use huddle_wire::guard::Version;
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::step::Step;
use smallvec::SmallVec;

use crate::failure::{EXEC_ERROR_BYTES_MAX, Failure, aborted};
use crate::resp::{ERROR_BYTES_MAX, Outbox, Protocol, Words, reply_bytes};
use crate::settings::{Login, Settings};
use crate::table::{ChannelVerb, Spec, TaskKind};

/// Keys are qualified here.
#[derive(Debug)]
pub(crate) enum Request {
    /// Nothing but to reply, in turn.
    Reply(Reply),
    /// The same for an `EXEC` whose watch has failed.
    Conflict,
    /// The same for a read that was refused for overload. It contacted no server.
    Shed(String),
    /// To report the fan-out of the query before it.
    Last,
    /// A read that needs no steps.
    Plain(Form, Words),
    Unit(Box<Unit>),
    Watch(Vec<Bytes>),
    Task(Box<Task>),
}

/// How a plain read replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    Get,
    MultiGet,
    Fetch,
    Locate,
}

/// A command that its connection's caller carries out. Only the number of its words has been checked.
#[derive(Clone, Debug)]
pub struct Task {
    /// Which command it is.
    pub kind: TaskKind,
    /// Its row, by which its user's rules judge it. None for a join, which only works out what has been read.
    pub spec: Option<&'static Spec>,
    /// Those after the name.
    pub words: Vec<Bytes>,
    /// The connection's, when it was sent.
    pub settings: Settings,
    /// What a [`TaskKind::Join`] works out.
    pub join: Option<Arc<Join>>,
}

/// One command or one transaction. All that it does to named keys happens at one instant.
#[derive(Debug)]
pub(crate) struct Unit {
    /// Each command, with the protocol that its reply is written in.
    pub members: SmallVec<[(Protocol, Member); 1]>,
    /// What has yet to be done to its keys.
    pub data: Option<Data>,
    pub writes: bool,
    /// The versions that its connection watches.
    pub expected: Vec<(Bytes, Version)>,
    pub is_transaction: bool,
    /// Whether it may have changed anything, so that it can no longer fail whole.
    pub has_acted: bool,
    /// Whether its data has been read or committed.
    pub has_run: bool,
    /// What the replies of its joins that were tasks take so far.
    pub joined_reply_bytes: usize,
    /// What the connection's become if the transaction replies.
    pub settings: Option<Box<Settings>>,
    /// Whom a transaction's commands were judged as, until it has committed.
    pub logins: Vec<Arc<Login>>,
}

#[derive(Debug)]
pub(crate) enum Data {
    /// The cells run these.
    Steps(Vec<Step>),
    /// These run beside the gateway, on records that it reads.
    Parts(Vec<Part>),
}

/// Where one command's reply comes from.
#[derive(Debug)]
pub(crate) enum Member {
    Ready(Reply),
    /// From so many of the data's replies.
    Data(usize, Combine),
    /// From a task that runs before the data, or else after it.
    Task {
        task: Box<Task>,
        is_early: bool,
    },
}

fn keys_of(data: Option<&Data>) -> impl Iterator<Item = &Bytes> + Clone {
    let (steps, parts): (&[Step], &[Part]) = match data {
        Some(Data::Steps(steps)) => (steps, &[]),
        Some(Data::Parts(parts)) => (&[], parts),
        None => (&[], &[]),
    };
    steps.iter().map(|step| &step.key).chain(parts.iter().flat_map(Part::keys))
}

/// Whether it is a read or a script.
pub(crate) fn may_read(part: &Part) -> bool {
    match part {
        Part::Command(command) => !command.row().writes,
        Part::Step(step) => only_reads(step),
        _ => true,
    }
}

impl Task {
    /// The database that it concerns, if any does.
    pub fn database(&self) -> Database {
        self.settings.database.unwrap_or_default()
    }
}

impl Member {
    pub fn task(&self) -> Option<&Task> {
        if let Self::Task { task, .. } = self { Some(task) } else { None }
    }

    pub fn publishes(&self) -> bool {
        self.task().is_some_and(|it| matches!(it.kind, TaskKind::Channels(ChannelVerb::Publish(_))))
    }
}

impl Request {
    /// The keys that it names, in order.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> + Clone {
        let (keys, data): (&[Bytes], _) = match self {
            Self::Plain(_, keys) => (keys, None),
            Self::Watch(keys) => (keys, None),
            Self::Unit(unit) => (&[], unit.data.as_ref()),
            _ => (&[], None),
        };
        keys.iter().chain(keys_of(data))
    }

    /// Those, and the ones that it depends on.
    pub fn touched_keys(&self) -> impl Iterator<Item = &Bytes> {
        let expected = if let Self::Unit(unit) = self { &unit.expected[..] } else { &[] };
        self.keys().chain(expected.iter().map(|(key, _)| key))
    }

    pub fn key_count(&self) -> usize {
        if let Self::Plain(_, keys) = self { keys.len() } else { self.keys().count() }
    }

    pub fn writes(&self) -> bool {
        matches!(self, Self::Unit(unit) if unit.writes)
    }

    /// Whether it is or has a read or a script, and so is a part of a query.
    pub fn reads(&self) -> bool {
        let Self::Unit(unit) = self else { return matches!(self, Self::Plain(..)) };
        match &unit.data {
            Some(Data::Steps(steps)) => steps.iter().any(only_reads),
            Some(Data::Parts(parts)) => parts.iter().any(may_read),
            None => false,
        }
    }

    /// Whether it is one of Huddle's own commands that tell of one query, and so part the reads around them.
    pub fn ends_query(&self) -> bool {
        matches!(self, Self::Plain(Form::Fetch | Form::Locate, _) | Self::Last)
    }

    pub fn has_acted(&self) -> bool {
        matches!(self, Self::Unit(unit) if unit.has_acted)
    }

    /// Whether it could touch a key that it doesn't name.
    pub fn may_touch_any_key(&self) -> bool {
        let is_script = |part: &Part| matches!(part, Part::Eval(_));
        match (self.next_task(), self) {
            (Some(task), _) => task.kind.may_touch_any_key(),
            (None, Self::Unit(unit)) => {
                matches!(&unit.data, Some(Data::Parts(parts)) if parts.iter().any(is_script))
            }
            (None, _) => false,
        }
    }

    /// Those of its `EVAL`s.
    pub fn script_texts(&self) -> impl Iterator<Item = &Bytes> {
        let data = if let Self::Unit(unit) = self { unit.data.as_ref() } else { None };
        let parts = if let Some(Data::Parts(parts)) = data { &parts[..] } else { &[] };
        parts.iter().filter_map(|part| if let Part::Eval(eval) = part { eval.text() } else { None })
    }

    /// Has its steps run beside the gateway, where they hold up no server. False if it has none.
    pub fn move_beside(&mut self) -> bool {
        let Self::Unit(unit) = self else { return false };
        let Some(Data::Steps(steps)) = &mut unit.data else { return false };
        unit.data = Some(Data::Parts(steps.drain(..).map(Part::Step).collect()));
        true
    }

    /// The task that it waits for now.
    pub fn next_task(&self) -> Option<&Task> {
        match self {
            Self::Task(task) => Some(task),
            Self::Unit(unit) => unit.members[unit.next_task()?].1.task(),
            _ => None,
        }
    }

    /// Whether it waits for nothing but its turn.
    pub fn is_ready(&self) -> bool {
        match self {
            Self::Reply(_) | Self::Conflict | Self::Shed(_) | Self::Last => true,
            Self::Unit(unit) => unit.data.is_none() && unit.next_task().is_none(),
            Self::Plain(..) | Self::Watch(_) | Self::Task(_) => false,
        }
    }

    /// The memory that the replies which it has already keep.
    pub fn reply_bytes(&self) -> usize {
        match self {
            Self::Reply(reply) => reply_bytes(reply),
            Self::Shed(error) => error.capacity(),
            Self::Unit(unit) => {
                let ready =
                    |(_, it): &(_, _)| if let Member::Ready(it) = it { reply_bytes(it) } else { 0 };
                unit.members.iter().map(ready).sum()
            }
            _ => 0,
        }
    }

    pub fn error_bytes_max(&self) -> usize {
        let is_exec = matches!(self, Self::Unit(unit) if unit.is_transaction);
        if is_exec { EXEC_ERROR_BYTES_MAX } else { ERROR_BYTES_MAX }
    }

    /// Its error, if it fails as a whole.
    pub fn error(&self, failure: Failure, reason: &str) -> String {
        self.error_with(failure, &[], reason)
    }

    /// The error of a transaction whose step or part at `place` has passed a limit. None for any other request.
    pub fn limit_of_transaction(&self, place: usize, limit: Limit) -> Option<Error> {
        let Self::Unit(unit) = self else { return None };
        let reason = format!("command {}: {limit}", unit.command_at(place));
        unit.is_transaction.then(|| aborted(reason.into()))
    }

    /// Like [`Self::error`], with more keys after its own.
    pub fn error_with(&self, failure: Failure, more: &[Bytes], reason: &str) -> String {
        let joined = self.joins().flat_map(|it| it.command.keys());
        let keys = Vec::from_iter(self.keys().chain(joined).chain(more).map(unqualified));
        failure.for_all_within(keys.iter().map(|key| &key[..]), reason, self.error_bytes_max())
    }
}

impl Unit {
    /// One command.
    pub fn of(part: Part, writes: bool, protocol: Protocol) -> Self {
        let runs_beside = !matches!(&part, Part::Command(it) if !it.row().runs_beside());
        let mut unit = Self::empty(writes, false);
        let member = unit.add(part, runs_beside);
        unit.members.push((protocol, member));
        unit
    }

    pub fn empty(writes: bool, is_transaction: bool) -> Self {
        let (members, expected) = (SmallVec::new(), Vec::new());
        Self {
            members,
            data: None,
            writes,
            expected,
            is_transaction,
            has_acted: false,
            has_run: false,
            joined_reply_bytes: 0,
            settings: None,
            logins: Vec::new(),
        }
    }

    /// Adds to its data. If any command of a unit `runs_beside` the gateway, all must.
    pub fn add(&mut self, part: Part, runs_beside: bool) -> Member {
        match (&mut self.data, part) {
            (Some(Data::Parts(parts)), part) => parts.push(part),
            (_, Part::Command(command)) if !runs_beside => return self.add_steps(command),
            (data, part) => *data = Some(Data::Parts(vec![part])),
        }
        Member::Data(1, Combine::LAST)
    }

    fn add_steps(&mut self, command: Command) -> Member {
        let (steps, combine) = command.into_steps();
        let member = Member::Data(steps.len(), combine);
        match &mut self.data {
            Some(Data::Steps(earlier)) => earlier.extend(steps),
            data => *data = Some(Data::Steps(steps)),
        }
        member
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        keys_of(self.data.as_ref())
    }

    /// How many replies its data has.
    pub fn data_len(&self) -> usize {
        match &self.data {
            Some(Data::Steps(steps)) => steps.len(),
            Some(Data::Parts(parts)) => parts.len(),
            None => 0,
        }
    }

    /// The number, from one, of the command that has the data's step or part at `place`.
    pub fn command_at(&self, mut place: usize) -> usize {
        let is_it = |(_, member): &(_, Member)| {
            let count = if let Member::Data(count, _) = member { *count } else { 0 };
            place.checked_sub(count).map(|rest| place = rest).is_none()
        };
        self.members.iter().position(is_it).map_or(0, |index| index + 1)
    }

    /// Takes its share of `replies`.
    pub fn take_replies(
        &mut self,
        replies: &mut impl Iterator<Item = Reply>,
        joined_bytes: &mut usize,
        settings: &Settings,
    ) {
        (self.data, self.logins, self.has_acted) = (None, Vec::new(), self.writes);
        self.has_run = true;
        for (_, member) in &mut self.members {
            if let Member::Data(count, combine) = member {
                let own = replies.by_ref().take(*count);
                *member = Member::of_replies(combine, own, joined_bytes, settings);
            }
        }
    }

    /// The member whose task must run next, unless it is the data's turn.
    pub fn next_task(&self) -> Option<usize> {
        let is_due = |(_, member): &(_, Member)| matches!(member, Member::Task { is_early, .. } if *is_early || self.data.is_none());
        let first = self.members.iter().position(is_due)?;
        // Once it has committed, its joins have no deadline, and so must not keep its other tasks waiting.
        let must_wait = |it: &Task| self.writes && it.kind == TaskKind::Join;
        let mut rest = self.members[first..].iter().map(|(_, it)| it.task());
        Some(first + rest.position(|it| it.is_some_and(|it| !must_wait(it))).unwrap_or(0))
    }

    /// It must be ready.
    pub fn write(self, outbox: &mut Outbox) {
        if self.is_transaction {
            outbox.array(self.members.len());
        }
        for (protocol, member) in self.members {
            let Member::Ready(reply) = member else { unreachable!("it has every reply") };
            outbox.protocol = protocol;
            outbox.reply(reply);
        }
    }
}
