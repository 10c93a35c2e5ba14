//! Passwords, and the commands with which a client introduces itself: `AUTH`, `HELLO` and `CLIENT`.

use std::path::Path;

use bytes::Bytes;
use huddle_net::Password;

use super::{NO_AUTHENTICATION, Session};
use crate::command::words::{is, unknown_subcommand, wrong_arity};
use crate::command::{Refusal, Right};
use crate::handshake;
use crate::resp::{Protocol, Reply};

/// A connection is closed after this many wrong passwords. Guessed.
const WRONG_PASSWORDS_MAX: u32 = 8;
/// The longest name that a client may give itself. Guessed.
const NAME_BYTES_MAX: usize = 256;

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
            (false, _) => Right::Unauthenticated,
        }
    }
}

impl Session<'_> {
    /// The password alone decides the right, so any user name will do.
    pub(super) fn authenticate(&mut self, arguments: &[Bytes]) -> Result<(), Refusal> {
        let ([offered] | [_, offered]) = arguments else {
            return Err(wrong_arity("auth"));
        };
        let Passwords { client, operator } = &self.gateway.passwords;
        if client.is_none() && operator.is_none() {
            return Err("ERR Client sent AUTH, but no password is set".into());
        }
        // A transaction runs to its end, even after the session has ended.
        let may_try = self.wrong_passwords < WRONG_PASSWORDS_MAX;
        if may_try && client.iter().chain(operator).any(|password| password.admits(offered)) {
            self.right = self.gateway.passwords.right(|password| password.admits(offered));
            return Ok(());
        }
        self.wrong_passwords += 1;
        self.ended |= self.wrong_passwords >= WRONG_PASSWORDS_MAX;
        Err("WRONGPASS invalid username-password pair or user is disabled.".into())
    }

    pub(super) fn hello(&mut self, arguments: &[Bytes]) -> Result<Reply, Refusal> {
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
        if self.is_unauthenticated() {
            return Err(NO_AUTHENTICATION.into());
        }
        name.map(|name| self.set_name(name)).transpose()?;
        self.protocol = protocol;
        Ok(Reply::Switch(protocol, Box::new(handshake::hello(protocol, self.id))))
    }

    pub(super) fn client(&mut self, arguments: &[Bytes]) -> Result<Reply, Refusal> {
        match arguments {
            [verb, name] if is(verb, "setname") => self.set_name(name).map(|()| Reply::OK),
            [verb] if is(verb, "getname") => Ok(self.name.clone().map_or(Reply::Null, Reply::Bulk)),
            [verb] if is(verb, "id") => Ok(Reply::Integer(self.id as i64)),
            [verb, _, _] if is(verb, "setinfo") => Ok(Reply::OK),
            [verb] if is(verb, "info") => Ok(self.describe()),
            // Nothing is ever evicted, and no time of last use is kept.
            [verb, _] if is(verb, "no-evict") || is(verb, "no-touch") => Ok(Reply::OK),
            _ => Err(unknown_subcommand("CLIENT", &arguments[0])),
        }
    }

    /// The fields of Redis's `CLIENT INFO` that a session has.
    fn describe(&self) -> Reply {
        let name = String::from_utf8_lossy(self.name.as_deref().unwrap_or_default());
        let database = self.database.map_or(-1, |database| database.number() as i64);
        let (id, protocol) = (self.id, self.protocol as u8);
        Reply::Text(format!("id={id} name={name} db={database} user=default resp={protocol}\n"))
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
