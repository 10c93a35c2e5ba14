//! What one connection has agreed to, and may do.
//!
//! Commands are interpreted here in the order sent, before any of them is carried out. Invariants:
//! no step is made for a client without the right to it, and none between `MULTI` and its end.
//! Huddle has no transactions, and clients send a whole one before they read any reply, so refusing
//! only `MULTI` would apply the writes of a transaction that the client sees fail.

use std::path::Path;

use bytes::Bytes;
use huddle_client::CellId;
use huddle_net::Password;

use crate::command::{self, KEYS_MAX, Kind, Operation, Refusal, Right, Spec, Step, echoed, is};
use crate::handshake;
use crate::resp::{Limits, Protocol, Reply};

/// Room for an `MSET` of the most keys, or of some of the largest values.
const CLIENT_LIMITS: Limits = Limits { arguments_max: 2 * KEYS_MAX + 1, bytes_max: 32 << 20 };
/// Room to log in.
const STRANGER_LIMITS: Limits = Limits { arguments_max: 1024, bytes_max: 16 << 10 };
/// A connection is closed after this many wrong passwords.
const WRONG_PASSWORDS_MAX: u32 = 8;
const NAME_BYTES_MAX: usize = 256;

const NO_AUTHENTICATION: &str = "NOAUTH Authentication required.";
const NO_TRANSACTIONS: &str = "ERR Huddle has no transactions, and runs nothing from MULTI until \
    EXEC or DISCARD; use a plain pipeline (in redis-py, pipeline(transaction=False))";
const NO_DATABASE: &str = "ERR no database is selected, since this connection's SELECT was refused";

/// Who may do what.
#[derive(Clone, Debug, Default)]
pub struct Passwords {
    pub client: Option<Password>,
    /// Without it, every client is an operator.
    pub operator: Option<Password>,
}

impl Passwords {
    pub fn load(client: Option<&Path>, operator: Option<&Path>) -> std::io::Result<Self> {
        let load = |path: Option<&Path>| path.map(Password::load).transpose();
        Ok(Self { client: load(client)?, operator: load(operator)? })
    }

    /// The right of whoever knows the passwords for which `knows` is true.
    pub fn right(&self, knows: impl Fn(&Password) -> bool) -> Right {
        let is_client = self.client.as_ref().is_none_or(&knows);
        match (is_client, self.operator.as_ref().map(&knows)) {
            (_, Some(true)) | (true, None) => Right::Operator,
            (true, Some(false)) => Right::Client,
            (false, _) => Right::Stranger,
        }
    }
}

/// The state of one connection.
#[derive(Debug)]
pub struct Session<'a> {
    passwords: &'a Passwords,
    id: u64,
    right: Right,
    protocol: Protocol,
    name: Option<Bytes>,
    wrong_passwords: u32,
    in_transaction: bool,
    /// Some clients log a refused `SELECT` and carry on, and must not reach another database.
    select_was_refused: bool,
    ended: bool,
}

impl<'a> Session<'a> {
    pub fn new(id: u64, passwords: &'a Passwords) -> Self {
        Self {
            passwords,
            id,
            right: passwords.right(|_| false),
            protocol: Protocol::Resp2,
            name: None,
            wrong_passwords: 0,
            in_transaction: false,
            select_was_refused: false,
            ended: false,
        }
    }

    pub fn is_stranger(&self) -> bool {
        self.right == Right::Stranger
    }

    /// How large its next command may be.
    pub fn limits(&self) -> Limits {
        if self.is_stranger() { STRANGER_LIMITS } else { CLIENT_LIMITS }
    }

    /// Whether no more of its commands are to be read.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    pub fn end(&mut self) {
        self.ended = true;
    }

    /// Decides what to do for the command `name`.
    pub fn interpret(&mut self, name: &[u8], arguments: Vec<Bytes>) -> Step {
        let step = self.admit(name, arguments.len()).and_then(|kind| self.step(kind, arguments));
        step.unwrap_or_else(|refusal| Step::Reply(Reply::Error(refusal)))
    }

    fn admit(&mut self, name: &[u8], argument_count: usize) -> Result<Kind, Refusal> {
        let Some(spec) = Spec::find(name) else {
            // A web page can make a browser post commands to a port on its own machine.
            self.ended |= is(name, "post") || is(name, "host:");
            return Err(format!("ERR unknown command '{}'", echoed(name)));
        };
        let ends_transaction =
            matches!(spec.kind, Kind::Exec | Kind::Discard | Kind::Reset | Kind::Quit);
        let names_keys =
            matches!(spec.kind, Kind::Read(_) | Kind::Write(_) | Kind::Explain | Kind::Move);
        if self.in_transaction && !ends_transaction {
            Err(NO_TRANSACTIONS.into())
        } else if spec.right > self.right && self.is_stranger() {
            Err(NO_AUTHENTICATION.into())
        } else if spec.right > self.right {
            Err(format!("NOPERM '{}' needs the operator's password", spec.name))
        } else if !spec.takes(argument_count + 1) {
            Err(command::wrong_arity(spec.name))
        } else if self.select_was_refused && names_keys {
            Err(NO_DATABASE.into())
        } else {
            Ok(spec.kind)
        }
    }

    /// The arity has been checked, so the arguments that it promises are there.
    fn step(&mut self, kind: Kind, mut arguments: Vec<Bytes>) -> Result<Step, Refusal> {
        let (operate, reply) = (Step::Operate, Step::Reply);
        Ok(match kind {
            Kind::Read(form) => Step::Read(form, command::keys(arguments)?),
            Kind::Write(form) => Step::Write(form, command::changes(form, arguments)?),
            Kind::Last => Step::Last,
            Kind::Status => operate(Operation::Status),
            Kind::Cluster => operate(Operation::Cluster),
            Kind::Explain => operate(Operation::Explain(command::keys(arguments)?.remove(0))),
            Kind::Move => {
                let target = CellId(command::number(&arguments.remove(0))?);
                operate(Operation::Move(target, command::keys(arguments)?))
            }
            Kind::Admin => operate(Operation::Order(command::order(&arguments)?)),
            Kind::Auth => reply(self.authenticate(&arguments).map(|()| Reply::OK)?),
            Kind::Hello => reply(self.hello(&arguments)?),
            Kind::Reset => reply(self.reset()),
            Kind::Quit => {
                self.end();
                reply(Reply::OK)
            }
            Kind::Ping => reply(handshake::ping(&arguments)?),
            Kind::Echo => reply(Reply::Bulk(arguments.remove(0))),
            Kind::Select => {
                let selected = handshake::select(&arguments[0]);
                self.select_was_refused = selected.is_err();
                reply(selected?)
            }
            Kind::Client => reply(self.client(&arguments)?),
            Kind::Info => reply(handshake::info()),
            Kind::Command => reply(handshake::command(&arguments)?),
            Kind::Config => reply(handshake::config(&arguments)?),
            Kind::Multi | Kind::Exec | Kind::Discard => reply(self.transaction(kind)?),
        })
    }

    fn transaction(&mut self, kind: Kind) -> Result<Reply, Refusal> {
        match (kind, std::mem::replace(&mut self.in_transaction, kind == Kind::Multi)) {
            (Kind::Multi, _) => Err(NO_TRANSACTIONS.into()),
            (Kind::Exec, true) => {
                Err("EXECABORT Huddle has no transactions; nothing since MULTI was run".into())
            }
            (Kind::Exec, false) => Err("ERR EXEC without MULTI".into()),
            (_, true) => Ok(Reply::OK),
            (_, false) => Err("ERR DISCARD without MULTI".into()),
        }
    }

    /// The password alone decides the right, so any user name will do.
    fn authenticate(&mut self, arguments: &[Bytes]) -> Result<(), Refusal> {
        let ([offered] | [_, offered]) = arguments else {
            return Err(command::wrong_arity("auth"));
        };
        let Passwords { client, operator } = self.passwords;
        if client.is_none() && operator.is_none() {
            return Err("ERR Client sent AUTH, but no password is set".into());
        }
        if client.iter().chain(operator).any(|password| password.admits(offered)) {
            self.right = self.passwords.right(|password| password.admits(offered));
            return Ok(());
        }
        self.wrong_passwords += 1;
        self.ended |= self.wrong_passwords >= WRONG_PASSWORDS_MAX;
        Err("WRONGPASS invalid username-password pair or user is disabled.".into())
    }

    fn hello(&mut self, arguments: &[Bytes]) -> Result<Reply, Refusal> {
        let protocol = match arguments.first().map(|version| &version[..]) {
            None => self.protocol,
            Some(b"2") => Protocol::Resp2,
            Some(b"3") => Protocol::Resp3,
            Some(_) => return Err("NOPROTO unsupported protocol version".into()),
        };
        let mut options = arguments.get(1..).unwrap_or_default();
        let (mut credentials, mut name) = (None, None);
        loop {
            options = match options {
                [] => break,
                [option, _, _, rest @ ..] if is(option, "auth") => {
                    credentials = Some(&options[1..3]);
                    rest
                }
                [option, value, rest @ ..] if is(option, "setname") => {
                    name = Some(value);
                    rest
                }
                _ => return Err("ERR syntax error in HELLO's options".into()),
            };
        }
        credentials.map(|credentials| self.authenticate(credentials)).transpose()?;
        if self.is_stranger() {
            return Err(NO_AUTHENTICATION.into());
        }
        name.map(|name| self.set_name(name)).transpose()?;
        self.protocol = protocol;
        Ok(Reply::Switch(protocol, Box::new(handshake::hello(protocol, self.id))))
    }

    fn reset(&mut self) -> Reply {
        *self =
            Self { wrong_passwords: self.wrong_passwords, ..Self::new(self.id, self.passwords) };
        Reply::Switch(self.protocol, Box::new(Reply::Simple("RESET")))
    }

    fn client(&mut self, arguments: &[Bytes]) -> Result<Reply, Refusal> {
        match arguments {
            [verb, name] if is(verb, "setname") => self.set_name(name).map(|()| Reply::OK),
            [verb] if is(verb, "getname") => Ok(self.name.clone().map_or(Reply::Null, Reply::Bulk)),
            [verb] if is(verb, "id") => Ok(Reply::Integer(self.id as i64)),
            [verb, _, _] if is(verb, "setinfo") => Ok(Reply::OK),
            // Nothing is ever evicted or expired.
            [verb, _] if is(verb, "no-evict") || is(verb, "no-touch") => Ok(Reply::OK),
            _ => Err(handshake::unknown_subcommand("CLIENT", &arguments[0])),
        }
    }

    fn set_name(&mut self, name: &[u8]) -> Result<(), Refusal> {
        if name.len() > NAME_BYTES_MAX || !name.iter().all(u8::is_ascii_graphic) {
            return Err(format!(
                "ERR a name is at most {NAME_BYTES_MAX} characters, with no spaces"
            ));
        }
        self.name = (!name.is_empty()).then(|| Bytes::copy_from_slice(name));
        Ok(())
    }
}
