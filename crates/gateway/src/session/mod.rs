//! One connection's state: its rights, protocol version, database and open transaction.
//!
//! Commands are interpreted here in the order sent, before any of them is carried out, unless they
//! follow a transaction that would change the session. Invariants:
//! no step is made for a client without the right to it; none is made between `MULTI` and `EXEC`;
//! and none touches a key if the connection's last `SELECT` was refused.

mod clients;
mod login;
mod transaction;
mod watching;

use std::sync::Arc;

use bytes::Bytes;
use huddle_client::Database;

use crate::command::words::{integer, is, name_if_unknown, unknown_command, wrong_arity};
use crate::command::{self, Action, KEYS_MAX, KeyPlaces, Refusal, Right, SessionCommand, Spec};
use crate::gateway::Gateway;
use crate::observe::{Library, Monitor, Record};
use crate::queue::held_bytes_of;
use crate::resp::{Limits, Oversized, Protocol, Reply, Words};
use crate::step::{Step, Task};
use crate::{cluster_mode, config};
pub use login::Passwords;
use transaction::{Queued, Tentative};
use watching::Watching;

/// Derived: room for an `MSET` of the most keys, or of some of the largest values.
const CLIENT_LIMITS: Limits = Limits { arguments_max: 2 * KEYS_MAX + 1, bytes_max: 32 << 20 };
/// Enough to log in. Guessed.
const UNAUTHENTICATED_LIMITS: Limits = Limits { arguments_max: 1024, bytes_max: 16 << 10 };

const NO_AUTHENTICATION: &str = "NOAUTH Authentication required.";
const NO_DATABASE: &str = "ERR no database is selected, since this connection's SELECT was refused";

/// Why a command has no step.
enum Refused {
    /// Redis refuses it too, and goes on with the rest of its transaction.
    AsInRedis(Refusal),
    /// Redis would have run it, so its transaction must not run without it.
    OwnRule(Refusal),
}

impl Refused {
    fn into_text(self) -> Refusal {
        let (Self::AsInRedis(text) | Self::OwnRule(text)) = self;
        text
    }
}

impl From<Refusal> for Refused {
    fn from(text: Refusal) -> Self {
        Self::AsInRedis(text)
    }
}

/// The state of one connection.
#[derive(Clone)]
pub struct Session<'a> {
    gateway: &'a Gateway,
    record: Arc<Record>,
    right: Right,
    protocol: Protocol,
    name: Option<Bytes>,
    library: Library,
    monitor: Option<Arc<Monitor<'a>>>,
    wrong_passwords: u32,
    /// None after a refused `SELECT`. Some clients log the error and carry on, and must not reach a
    /// database that they didn't choose.
    database: Option<Database>,
    /// The commands since `MULTI`.
    queued: Option<Queued>,
    /// What it becomes if its last `EXEC` runs.
    tentative: Option<Tentative<'a>>,
    watching: Watching,
    ended: bool,
}

impl<'a> Session<'a> {
    pub fn new(record: Arc<Record>, gateway: &'a Gateway) -> Self {
        Self {
            gateway,
            record,
            right: gateway.passwords.right(|_| false),
            protocol: Protocol::Resp2,
            name: None,
            library: Library::default(),
            monitor: None,
            wrong_passwords: 0,
            database: Some(Database::default()),
            queued: None,
            tentative: None,
            watching: Watching::Nothing,
            ended: false,
        }
    }

    pub fn is_unauthenticated(&self) -> bool {
        self.right == Right::Unauthenticated
    }

    pub fn may_run(&self, spec: &Spec) -> bool {
        spec.right <= self.right
    }

    /// Whether a read would be carried out now, rather than queued or turned down.
    pub fn reads_at_once(&self) -> bool {
        !self.is_unauthenticated() && self.queued.is_none() && self.database.is_some()
    }

    /// Whether its client could be phpredis, which names no library, outside a transaction.
    pub fn may_be_phpredis(&self) -> bool {
        self.reads_at_once() && self.protocol == Protocol::Resp2 && self.library.name.is_none()
    }

    /// Empty if it has none.
    pub fn name(&self) -> &[u8] {
        self.name.as_deref().unwrap_or_default()
    }

    /// How large its next command may be.
    pub fn limits(&self) -> Limits {
        if self.is_unauthenticated() { UNAUTHENTICATED_LIMITS } else { CLIENT_LIMITS }
    }

    /// Whether no more of its commands are to be read.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    pub fn end(&mut self) {
        self.ended = true;
    }

    /// Its connection is closing, which may take a while.
    pub fn forget_transaction(&mut self) {
        self.queued = None;
    }

    /// The memory that its unfinished transaction takes.
    pub fn held_bytes(&self) -> usize {
        self.queued.as_ref().map_or(0, Queued::held_bytes)
    }

    /// Decides what to do for the command `name`, and gives `emit` its step, with the memory that the
    /// step keeps. Only `EXEC` can have more than one.
    pub fn interpret(&mut self, name: &[u8], arguments: Words, mut emit: impl FnMut(Step, usize)) {
        let held_bytes = held_bytes_of(&arguments);
        let step = match self.admit(name, &arguments) {
            Ok(Spec { action: Action::Session(SessionCommand::Exec), .. }) => {
                self.execute().map(|(first_steps, last, held_bytes)| {
                    first_steps.into_iter().for_each(|step| emit(step, 0));
                    (last, held_bytes)
                })
            }
            Ok(spec) if self.queued.is_some() => self.queue(spec, arguments).map(|step| (step, 0)),
            Ok(spec) => self.step(spec, arguments).map(|step| (step, held_bytes)),
            Err(refusal) if is(name, "exec") && !self.is_unauthenticated() => {
                Err(self.refuse_execution(&refusal))
            }
            Err(refusal) => Err(self.abort_transaction(refusal)),
        };
        let (step, held_bytes) = step.unwrap_or_else(|refusal| (self.refuse(refusal), 0));
        let reply_bytes = step.reply_bytes();
        emit(step, held_bytes + reply_bytes);
    }

    /// The step for a command that was dropped for its size. If that was meant to change the session, as
    /// `WATCH` is, the session ends: later commands would rely on it.
    pub fn refuse_oversized(&mut self, Oversized { name, limit, .. }: &Oversized) -> Step {
        let spec = name.as_deref().and_then(Spec::find);
        self.ended |= spec.is_some_and(|spec| matches!(spec.action, Action::Session(_)));
        Step::Reply(Reply::Error(self.abort_transaction(format!("ERR {limit}"))))
    }

    fn refuse(&self, refusal: Refusal) -> Step {
        let is_wide_watch = refusal.ends_with(watching::ONLY_ONE_KEY);
        let name = name_if_unknown(&refusal).or(is_wide_watch.then(|| "watch|second-key".into()));
        if let Some(name) = name.filter(|_| !self.is_unauthenticated()) {
            self.gateway.metrics.count_unsupported(&name, self.record.remote);
        }
        Step::Reply(Reply::Error(refusal))
    }

    fn admit(&mut self, name: &[u8], arguments: &[Bytes]) -> Result<&'static Spec, Refusal> {
        let Some(spec) = Spec::find(name) else {
            // A web page can make a browser post commands to a port on its own machine.
            self.ended |= is(name, "post") || is(name, "host:");
            return Err(unknown_command(name, arguments));
        };
        if !self.may_run(spec) && self.is_unauthenticated() {
            Err(NO_AUTHENTICATION.into())
        } else if !self.may_run(spec) {
            Err(format!("NOPERM '{}' needs the operator's password", spec.name))
        } else if !spec.takes(arguments.len() + 1) {
            Err(wrong_arity(spec.name))
        } else if spec.keys == KeyPlaces::Alternate {
            cluster_mode::check_tags(&self.gateway.args, arguments.iter().step_by(2)).map(|()| spec)
        } else {
            Ok(spec)
        }
    }

    /// The arity has been checked, so the arguments that it promises are there.
    fn step(&mut self, spec: &Spec, arguments: Words) -> Result<Step, Refusal> {
        self.step_within_limits(spec, arguments).map_err(Refused::into_text)
    }

    fn step_within_limits(&mut self, spec: &Spec, arguments: Words) -> Result<Step, Refused> {
        let database = self.database.ok_or_else(|| Refused::OwnRule(NO_DATABASE.into()));
        Ok(match spec.action {
            Action::Access(parse) => {
                let access = parse(arguments)?;
                command::check_limits(&access).map_err(Refused::OwnRule)?;
                Step::Access(database?, access)
            }
            Action::DatabaseTask(parse) => {
                let (database, task) = (database?, parse(arguments)?);
                if let Task::Script(call) = &task {
                    call.check_limits().map_err(Refused::OwnRule)?;
                }
                Step::Task(database, task)
            }
            Action::ClusterTask(parse) => Step::Task(Database::default(), parse(arguments)?),
            Action::Answer(answer) => Step::Reply(answer(&arguments)?),
            Action::Session(SessionCommand::Last) => Step::Last,
            Action::Session(SessionCommand::Watch) => self.watch(&arguments)?,
            Action::Session(command) => Step::Reply(self.carry_out(command, &arguments)?),
        })
    }

    fn carry_out(
        &mut self,
        command: SessionCommand,
        arguments: &[Bytes],
    ) -> Result<Reply, Refusal> {
        match command {
            SessionCommand::Auth => self.authenticate(arguments)?,
            SessionCommand::Hello => return self.hello(arguments),
            SessionCommand::Client => return self.client(arguments),
            SessionCommand::Config
                if self.right < Right::Operator && config::changes_a_setting(arguments) =>
            {
                return Err("NOPERM the slow log's settings need the operator's password".into());
            }
            SessionCommand::Config => return config::run(arguments, self.gateway),
            SessionCommand::Cluster => {
                return cluster_mode::run(arguments, &self.gateway.args, self.record.local);
            }
            SessionCommand::Routing => cluster_mode::acknowledge(&self.gateway.args)?,
            SessionCommand::Monitor => self.begin_monitoring()?,
            SessionCommand::Reset => return Ok(self.reset()),
            SessionCommand::Quit => self.end(),
            SessionCommand::Select => self.select(&arguments[0])?,
            SessionCommand::Multi => self.begin()?,
            SessionCommand::Discard => self.discard()?,
            SessionCommand::Unwatch => self.watching = Watching::Nothing,
            SessionCommand::Last | SessionCommand::Exec | SessionCommand::Watch => {
                unreachable!("these make steps")
            }
        }
        Ok(Reply::OK)
    }

    fn select(&mut self, word: &[u8]) -> Result<(), Refusal> {
        self.database = None;
        let database = integer(word)?.try_into().ok().and_then(Database::new);
        self.database = Some(database.ok_or("ERR DB index is out of range")?);
        Ok(())
    }

    fn reset(&mut self) -> Reply {
        *self = Self {
            wrong_passwords: self.wrong_passwords,
            ..Self::new(self.record.clone(), self.gateway)
        };
        Reply::Switch(self.protocol, Box::new(Reply::Simple("RESET")))
    }
}
