//! Says which of a connection's commands a gateway would refuse, without a cluster.
//!
//! A real session interprets them, and each data command is then run on keys that don't exist. It
//! can't see what depends on stored items, such as a hash that grows too large over many commands.

use std::sync::Arc;

use bytes::Bytes;
use huddle_base::{SeededMap, UnixMillis};
use huddle_commands::{Error, Keys, Limit, Reply};
use huddle_router::Rejected;
use huddle_script::Part;
use huddle_wire::commit::{ONE_KEY_BYTES_MAX, Version};
use huddle_wire::keyspace::Database;
use huddle_wire::step::{Action, Step};

use super::{Host, Logins, NO_DATABASE, Session};
use crate::request::{Data, Member, Request, Unit};
use crate::resp::{Limits, ProtocolError, Words};
use crate::settings::Right;
use crate::table::{Own, Spec};

/// Follows one connection to a gateway that has the default options. Any password is taken to be right.
pub struct Judge {
    session: Session,
    /// The names of the commands in its open transaction.
    queued: Vec<Bytes>,
}

/// A command that would get an error.
#[derive(Debug)]
pub struct Refused {
    /// As the client wrote it.
    pub name: Bytes,
    /// Its reply.
    pub error: Error,
}

struct AnyPassword;

impl Logins for AnyPassword {
    fn free_right(&self) -> Right {
        Right::Client
    }

    fn right_of(&self, _: &[u8]) -> Option<Right> {
        Some(Right::Operator)
    }
}

impl Default for Judge {
    fn default() -> Self {
        let host = Host {
            connection_id: 0,
            logins: Arc::new(AnyPassword),
            cluster_node: None,
            has_tls: false,
        };
        Self { session: Session::new(host), queued: Vec::new() }
    }
}

impl Judge {
    /// Whether it is between `MULTI` and `EXEC`.
    pub fn is_queueing(&self) -> bool {
        self.session.is_queueing()
    }

    /// Takes the next command, whose row is `spec`, on the database with that number. A transaction's commands may
    /// be refused only at its `EXEC`.
    pub fn judge(
        &mut self,
        database: usize,
        spec: Option<&'static Spec>,
        name: &Bytes,
        words: &[Bytes],
    ) -> Vec<Refused> {
        let was_queueing = self.is_queueing();
        if !was_queueing {
            self.session.settings.database = Database::new(database);
            self.queued.clear();
        }
        self.session.settings.right = Right::Operator;
        if spec.is_some_and(|spec| spec.is(Own::Auth)) && !was_queueing {
            return Vec::new();
        }
        let request = match check_size(name, words, self.session.limits()) {
            Ok(()) => self.session.interpret(spec, name, Words::from(words)),
            Err(limit) => Request::Reply(Reply::Error(
                self.session.abort_transaction(format!("ERR {limit}").into()),
            )),
        };
        let (own, members) = match request {
            Request::Reply(Reply::Error(error)) => (Err(error), Vec::new()),
            Request::Task(task) => (crate::tasks::check(&task), Vec::new()),
            Request::Unit(unit) if unit.is_transaction => {
                (check_whole(&unit), check_members(&unit).collect())
            }
            Request::Unit(unit) => (
                check_members(&unit).collect::<Result<(), _>>().and_then(|()| check_whole(&unit)),
                Vec::new(),
            ),
            Request::Watch(keys) => {
                self.session.watching.add(&keys, vec![Version::ABSENT; keys.len()]);
                (Ok(()), Vec::new())
            }
            _ => {
                self.queued.extend(was_queueing.then(|| Bytes::copy_from_slice(name)));
                (Ok(()), Vec::new())
            }
        };
        let explain = |error| {
            if error == NO_DATABASE.into() { "ERR its database is above 15".into() } else { error }
        };
        let all = self.queued.iter().zip(members).chain([(name, own)]);
        all.filter_map(|(name, checked)| {
            checked.err().map(|error| Refused { name: name.clone(), error: explain(error) })
        })
        .collect()
    }

    /// The same for a command that a script calls.
    pub fn judge_call(
        &mut self,
        database: usize,
        spec: Option<&'static Spec>,
        name: &Bytes,
        words: &[Bytes],
    ) -> Vec<Refused> {
        if spec.is_some() && !huddle_script::may_call(name) {
            return vec![Refused { name: name.clone(), error: "ERR no script may call it".into() }];
        }
        self.judge(database, spec, name, words)
    }
}

/// What a parser checks.
fn check_size(name: &Bytes, words: &[Bytes], limits: Limits) -> Result<(), ProtocolError> {
    let line_bytes = |number: usize| number.max(1).ilog10() as usize + 4;
    let word_bytes = words.iter().chain([name]).map(|it| line_bytes(it.len()) + it.len() + 2);
    if words.len() >= limits.arguments_max {
        Err(ProtocolError::TooManyArguments(limits.arguments_max))
    } else if line_bytes(words.len() + 1) + word_bytes.sum::<usize>() > limits.bytes_max {
        Err(ProtocolError::TooLong(limits.bytes_max))
    } else {
        Ok(())
    }
}

/// What a router checks: a commit's steps on one key go in one frame.
fn check_whole(unit: &Unit) -> Result<(), Error> {
    let (Some(Data::Steps(steps)), true) = (&unit.data, unit.writes) else { return Ok(()) };
    if steps.iter().map(Step::size_bytes).sum::<usize>() <= ONE_KEY_BYTES_MAX {
        return Ok(());
    }
    let mut frames = SeededMap::<_, usize>::default();
    steps.iter().for_each(|step| *frames.entry(&step.key).or_default() += step.size_bytes());
    match frames.into_values().all(|bytes| bytes <= ONE_KEY_BYTES_MAX) {
        true => Ok(()),
        false => Err(format!("ERR {}", Rejected::ValueTooLong).into()),
    }
}

/// One result for each command.
fn check_members(unit: &Unit) -> impl Iterator<Item = Result<(), Error>> {
    let mut start = 0;
    unit.members.iter().map(move |(_, member)| match member {
        Member::Ready(reply) => error_in(Ok(reply.clone())),
        Member::Task { task, .. } => crate::tasks::check(task),
        Member::Data(count, _) => {
            let own = start..start + count;
            start = own.end;
            match &unit.data {
                Some(Data::Steps(steps)) => steps[own].iter().try_for_each(check_step),
                Some(Data::Parts(parts)) => parts[own].iter().try_for_each(check_part),
                None => Ok(()),
            }
        }
    })
}

/// A command of nothing but keys can fail only for what they hold.
fn check_step(step: &Step) -> Result<(), Error> {
    match &step.action {
        Action::Call(call) if call.words.is_empty() => Ok(()),
        _ => error_in(absent([&step.key]).run(step).map(Reply::decode)),
    }
}

fn check_part(part: &Part) -> Result<(), Error> {
    match part {
        Part::Command(command) if command.words().len() > command.keys().len() => {
            error_in(absent(command.keys()).execute(command))
        }
        _ => Ok(()),
    }
}

fn absent<'a>(names: impl IntoIterator<Item = &'a Bytes>) -> Keys {
    let mut keys = Keys::new(UnixMillis(0), 0, usize::MAX);
    names.into_iter().for_each(|name| keys.load(name.clone(), None));
    keys
}

fn error_in(ran: Result<Reply, Limit>) -> Result<(), Error> {
    if let Reply::Error(error) = ran? { Err(error) } else { Ok(()) }
}
