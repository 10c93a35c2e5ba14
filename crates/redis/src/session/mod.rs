//! One connection's rights, settings, watches and open transaction.
//!
//! Commands are interpreted here in the order sent, before any of them is carried out, unless they follow
//! one whose outcome changes the session. Invariants: no request is made for a client without the right to it;
//! none is made between `MULTI` and `EXEC`; and none touches a key if the connection's last `SELECT` was refused.

mod handshake;
mod judging;
mod login;
mod subcommands;
mod transaction;
mod watching;

use std::sync::Arc;

use bytes::Bytes;
use huddle_commands::words::{ECHOED_BYTES_MAX, echoed, integer, is, unknown_subcommand};
use huddle_commands::{Command, Error, KeyPlaces, Limit, Reply};
use huddle_script::{Eval, Part};
use huddle_wire::keyspace::Database;
use huddle_wire::limits::{COMMAND_KEYS_MAX, KEY_BYTES_MAX, SCRIPT_BYTES_MAX};

use crate::cluster_mode;
use crate::failure::Failure;
use crate::request::{Form, Request, Task, Unit};
use crate::resp::{Limits, Oversized, Protocol, ProtocolError, Words};
use crate::settings::{Right, Settings};
use crate::table::{Action, ChannelVerb, Own, Spec, TaskKind};
pub use judging::{Judge, Refused};
pub use login::Logins;
use transaction::Queued;
pub(crate) use transaction::{TRANSACTION_BYTES_MAX, held_bytes_of};
use watching::Watching;

/// Derived: room for an `MSET` of the most keys, or for the largest value.
const CLIENT_LIMITS: Limits =
    Limits { arguments_max: 2 * COMMAND_KEYS_MAX + 1, bytes_max: 32 << 20 };
/// Enough to log in. Guessed.
const UNAUTHENTICATED_LIMITS: Limits = Limits { arguments_max: 1024, bytes_max: 16 << 10 };

const NO_AUTHENTICATION: &str = "NOAUTH Authentication required.";
const NO_DATABASE: &str = "ERR no database is selected, since this connection's SELECT was refused";

/// What a session knows of its gateway.
#[derive(Clone)]
pub struct Host {
    /// What `CLIENT ID` gives.
    pub connection_id: u64,
    /// Who may do what.
    pub logins: Arc<dyn Logins>,
    /// In cluster mode, where this client is told to find the one node.
    pub cluster_node: Option<cluster_mode::Node>,
    /// Whether that node speaks TLS.
    pub has_tls: bool,
}

/// The state of one connection.
pub struct Session {
    host: Host,
    pub(crate) settings: Settings,
    wrong_passwords: u32,
    /// The commands since `MULTI`.
    queued: Option<Queued>,
    pub(crate) watching: Watching,
    /// As in [`Connection::take_failed_scripts`](crate::Connection::take_failed_scripts).
    pub(crate) failed_scripts: Vec<Bytes>,
    /// These join them once the last command is answered, so that no earlier one sees them.
    pub(crate) refused_scripts: Vec<Bytes>,
    /// Whether an `EVAL` has been dropped, or its text was too long to keep. Its client may take that for cached.
    has_unread_script: bool,
    pub(crate) has_ended: bool,
    pub(crate) is_subscribed: bool,
}

/// What a command comes to, whether it is alone or in a transaction.
enum Meaning {
    Reply(Reply),
    Data { part: Part, writes: bool },
    Task(Box<Task>),
}

impl Session {
    pub(crate) fn new(host: Host) -> Self {
        let (settings, watching) = (login::first_settings(&*host.logins), Watching::default());
        Self {
            host,
            settings,
            wrong_passwords: 0,
            queued: None,
            watching,
            failed_scripts: Vec::new(),
            refused_scripts: Vec::new(),
            has_unread_script: false,
            has_ended: false,
            is_subscribed: false,
        }
    }

    /// As the commands so far have left them.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Whether it has yet to log in.
    pub fn is_unauthenticated(&self) -> bool {
        self.settings.right == Right::Unauthenticated
    }

    /// Whether it is between `MULTI` and `EXEC`.
    pub fn is_queueing(&self) -> bool {
        self.queued.is_some()
    }

    /// Whether it has subscribed to any channel or pattern.
    pub fn is_subscribed(&self) -> bool {
        self.is_subscribed
    }

    /// In RESP2 a subscriber can't tell most replies from messages.
    fn only_listens(&self) -> bool {
        self.is_subscribed && self.settings.protocol == Protocol::Resp2
    }

    /// Whether a read would be carried out now, rather than queued or turned down.
    pub fn reads_at_once(&self) -> bool {
        !self.is_unauthenticated() && self.queued.is_none() && self.settings.database.is_some()
    }

    pub(crate) fn is_in_cluster_mode(&self) -> bool {
        self.host.cluster_node.is_some()
    }

    /// How large its next command may be.
    pub fn limits(&self) -> Limits {
        if self.is_unauthenticated() { UNAUTHENTICATED_LIMITS } else { CLIENT_LIMITS }
    }

    /// Whether no more of its commands are to be read.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// The memory that its unfinished transaction and its watches take.
    pub fn held_bytes(&self) -> usize {
        self.queued.as_ref().map_or(0, Queued::held_bytes) + self.watching.held_bytes()
    }

    /// Ends it, and lets go of what it holds.
    pub(crate) fn end(&mut self) {
        (self.has_ended, self.queued, self.watching) = (true, None, Watching::default());
    }

    /// Decides what to do for the command `name`, whose row is `spec`.
    #[inline]
    pub(crate) fn interpret(
        &mut self,
        spec: Option<&'static Spec>,
        name: &[u8],
        words: Words,
    ) -> Request {
        let admitted = self.admit(spec, name, &words);
        let script = admitted.as_ref().ok().and_then(|spec| transaction::script_text(spec, &words));
        self.has_unread_script |= script.as_ref().is_some_and(|it| it.len() > SCRIPT_BYTES_MAX);
        let request = match admitted {
            Ok(spec) if spec.is(Own::Exec) => self.execute(),
            Ok(spec) if self.queued.is_some() => self.queue(spec, words),
            Ok(spec) => self.request(spec, words),
            Err(error) if is(name, "exec") && !self.is_unauthenticated() => {
                Err(self.refuse_execution(&error))
            }
            Err(error) => Err(self.refuse(spec, error)),
        };
        request.unwrap_or_else(|error| {
            self.refused_scripts
                .extend(script.filter(|_| error.is_limit() || error == NO_DATABASE.into()));
            Request::Reply(Reply::Error(error))
        })
    }

    /// Passes `error` on, and sees that no later command relies on the one that wasn't admitted.
    fn refuse(&mut self, spec: Option<&Spec>, error: Error) -> Error {
        match spec.filter(|_| !self.is_queueing()) {
            Some(spec) if spec.is(Own::Watch) => self.watching.fail(),
            Some(spec) if spec.is(Own::Select) => self.settings.database = None,
            _ => {}
        }
        self.abort_transaction(error)
    }

    /// The request for a command that was dropped for its size. If that was meant to change the session, as
    /// `WATCH` is, the session ends: later commands would rely on it.
    pub(crate) fn refuse_oversized(
        &mut self,
        Oversized { name, limit, .. }: &Oversized,
    ) -> Request {
        use Own::{Command, Echo, Fetch, Function, Locate, Ping, Role};
        let spec = name.as_deref().and_then(Spec::find);
        self.has_unread_script |=
            spec.is_some_and(|spec| matches!(spec.action, Action::Eval { is_digest: false }));
        self.has_ended |= spec.is_some_and(|spec| {
            matches!(spec.action, Action::Own(own)
                if !matches!(own, Command | Echo | Fetch | Function | Locate | Ping | Role))
        });
        let error = match limit {
            ProtocolError::NoRoom => {
                Failure::Unavailable.for_all([].into_iter(), &limit.to_string())
            }
            _ => format!("ERR {limit}"),
        };
        Request::Reply(Reply::Error(self.abort_transaction(error.into())))
    }

    fn admit(
        &mut self,
        spec: Option<&'static Spec>,
        name: &[u8],
        words: &[Bytes],
    ) -> Result<&'static Spec, Error> {
        let Some(spec) = spec else {
            // A web page can make a browser post commands to a port on its own machine.
            self.has_ended |= is(name, "post") || is(name, "host:");
            return Err(unknown_command(name, words));
        };
        self.follow_users();
        let suits_listener = || {
            spec.changes_subscriptions()
                || [Own::Ping, Own::Quit, Own::Reset].into_iter().any(|it| spec.is(it))
        };
        if spec.right > self.settings.right && self.is_unauthenticated() {
            Err(NO_AUTHENTICATION.into())
        } else if spec.right > self.settings.right {
            Err(format!("NOPERM '{}' needs the operator's password", spec.name).into())
        } else if !spec.takes(words.len() + 1) {
            Err(Error::wrong_arity(spec.name))
        } else if self.only_listens() && !suits_listener() {
            Err(format!("ERR Can't execute '{}' while subscribed, unless in RESP3", spec.name)
                .into())
        } else {
            self.check_access(spec, words).map(|()| spec)
        }
    }

    /// The arity has been checked, so the words that it promises are there.
    fn request(&mut self, spec: &'static Spec, words: Words) -> Result<Request, Error> {
        let form = match spec.action {
            Action::Data(row) if row.is_plain_read() && row.keys == KeyPlaces::First => Form::Get,
            Action::Data(row) if row.is_plain_read() => Form::MultiGet,
            Action::Own(Own::Fetch) => Form::Fetch,
            Action::Own(Own::Locate) => Form::Locate,
            Action::Own(Own::Last) => return Ok(Request::Last),
            Action::Own(Own::Watch) => return self.watch(words),
            _ => {
                return Ok(match self.meaning(spec, words)? {
                    Meaning::Reply(reply) => Request::Reply(reply),
                    Meaning::Task(task) => Request::Task(task),
                    Meaning::Data { part, writes } => {
                        Request::Unit(Box::new(Unit::of(part, writes, self.settings.protocol)))
                    }
                });
            }
        };
        Ok(Request::Plain(form, self.qualified(words)?))
    }

    fn meaning(&mut self, spec: &'static Spec, words: Words) -> Result<Meaning, Error> {
        let (database, writes) = (self.database(), spec.writes());
        let concerns_others = || ["info", "list", "kill"].iter().any(|verb| is(&words[0], verb));
        let kind = match spec.action {
            Action::Data(row) => {
                let command = Command::new(row, database?, words.into_vec())?;
                return Ok(Meaning::Data { part: Part::Command(command), writes });
            }
            Action::Eval { is_digest } => {
                let mut eval = Eval::parse(words.into_vec(), database?, is_digest, writes)?;
                eval.access = self.settings.access().cloned();
                eval.follows_unread_script = self.has_unread_script;
                return Ok(Meaning::Data { part: Part::Eval(eval), writes });
            }
            Action::Own(Own::Client) if concerns_others() => TaskKind::Client,
            Action::Own(Own::Cluster)
                if self.is_in_cluster_mode()
                    && self.settings.library.is_glide()
                    && matches!(&words[..], [verb] if is(verb, "slots")) =>
            {
                TaskKind::AgreedSlots
            }
            Action::Own(Own::Reset) if self.is_subscribed => TaskKind::Channels(ChannelVerb::Reset),
            Action::Own(command) => return self.carry_out(command, &words).map(Meaning::Reply),
            Action::Task(kind) if kind.needs_database() => database.map(|_| kind)?,
            Action::Task(TaskKind::Acl) => {
                subcommands::check_subcommand("acl", &words).map(|()| TaskKind::Acl)?
            }
            Action::Task(kind) => kind,
        };
        let (words, settings) = (words.into_vec(), self.settings.clone());
        Ok(Meaning::Task(Box::new(Task { kind, spec: Some(spec), words, settings, join: None })))
    }

    fn carry_out(&mut self, command: Own, words: &[Bytes]) -> Result<Reply, Error> {
        let node = self.host.cluster_node.as_ref().ok_or(cluster_mode::DISABLED);
        match command {
            Own::Ping if self.only_listens() && words.len() < 2 => {
                return Ok(Reply::strings([
                    "pong".into(),
                    words.first().cloned().unwrap_or_default(),
                ]));
            }
            Own::Ping => return handshake::ping(words),
            Own::Echo => return Ok(Reply::Bulk(words[0].clone())),
            Own::Role => return Ok(handshake::role()),
            Own::Command => return handshake::command(words),
            Own::Function => return handshake::flush_functions(words),
            Own::Cluster => {
                return cluster_mode::run(words, node?, self.host.has_tls, &self.settings);
            }
            Own::Hello => return self.hello(words),
            Own::Client => return self.client(words),
            Own::Reset => return Ok(self.reset()),
            // There is only one node to ask.
            Own::Routing => node.map(drop)?,
            Own::Auth => self.authenticate(words)?,
            Own::Quit => self.has_ended = true,
            Own::Select => self.select(&words[0])?,
            Own::Multi => self.begin()?,
            Own::Discard => self.discard()?,
            Own::Unwatch => drop(self.watching.take()),
            Own::Exec | Own::Fetch | Own::Last | Own::Locate | Own::Watch => {
                unreachable!("these make requests")
            }
        }
        Ok(Reply::OK)
    }

    fn client(&mut self, words: &[Bytes]) -> Result<Reply, Error> {
        let Settings { name, library, .. } = &mut self.settings;
        match words {
            [verb, new] if is(verb, "setname") => *name = login::checked_name(new)?,
            [verb] if is(verb, "getname") => return Ok(name.clone().into()),
            [verb] if is(verb, "id") => return Ok(Reply::Integer(self.host.connection_id as i64)),
            [verb, field, value] if is(verb, "setinfo") => match field {
                _ if is(field, "lib-name") => library.name = login::checked_name(value)?,
                _ if is(field, "lib-ver") => library.version = login::checked_name(value)?,
                _ => {}
            },
            // No reply depends on these.
            [verb, _] if is(verb, "no-evict") || is(verb, "no-touch") => {}
            _ => return Err(unknown_subcommand("CLIENT", &words[0])),
        }
        Ok(Reply::OK)
    }

    fn database(&self) -> Result<Database, Error> {
        self.settings.database.ok_or_else(|| NO_DATABASE.into())
    }

    #[inline]
    fn qualified(&self, mut keys: Words) -> Result<Words, Error> {
        let database = self.database()?;
        if keys.len() > COMMAND_KEYS_MAX {
            return Err(Limit::KeyCount.into());
        }
        for key in &mut keys {
            if key.len() > KEY_BYTES_MAX {
                return Err(Limit::Key.into());
            }
            database.qualify(key);
        }
        Ok(keys)
    }

    fn select(&mut self, word: &[u8]) -> Result<(), Error> {
        self.settings.database = None;
        let database = integer(word)?.try_into().ok().and_then(Database::new);
        self.settings.database = Some(database.ok_or("ERR DB index is out of range")?);
        Ok(())
    }

    pub(crate) fn reset(&mut self) -> Reply {
        let Self { wrong_passwords, has_unread_script, .. } = *self;
        *self = Self { wrong_passwords, has_unread_script, ..Self::new(self.host.clone()) };
        Reply::status("RESET")
    }
}

fn unknown_command(name: &[u8], words: &[Bytes]) -> Error {
    let mut shown = String::new();
    for word in words {
        let Some(room @ 1..) = ECHOED_BYTES_MAX.checked_sub(shown.len()) else { break };
        shown += &format!("'{}' ", echoed(&word[..word.len().min(room)]));
    }
    format!("ERR unknown command '{}', with args beginning with: {shown}", echoed(name)).into()
}
