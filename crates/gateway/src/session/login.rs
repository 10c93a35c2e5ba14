//! Passwords, and the commands with which a client introduces itself: `AUTH` and `HELLO`.

use std::path::Path;

use bytes::Bytes;
use huddle_net::Password;

use super::clients::checked_name;
use super::{NO_AUTHENTICATION, Session};
use crate::command::words::{is, wrong_arity};
use crate::command::{Refusal, Right};
use crate::handshake;
use crate::resp::{Protocol, Reply};

/// A connection is closed after this many wrong passwords. Guessed.
const WRONG_PASSWORDS_MAX: u32 = 8;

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
    /// There is one user, `default`, and the password decides its right.
    pub(super) fn authenticate(&mut self, arguments: &[Bytes]) -> Result<(), Refusal> {
        let (user, offered) = match arguments {
            [offered] => (None, offered),
            [user, offered] => (Some(user), offered),
            _ => return Err(wrong_arity("auth")),
        };
        let passwords = &self.gateway.passwords;
        if user.is_none() && passwords.client.is_none() && passwords.operator.is_none() {
            return Err("ERR Client sent AUTH, but no password is set".into());
        }
        // A transaction runs to its end, even after the session has ended.
        let may_try = self.wrong_passwords < WRONG_PASSWORDS_MAX;
        let knows = |password: &Password| may_try && password.admits(offered);
        let is_known = passwords.client.iter().chain(&passwords.operator).any(knows);
        // As in Redis, a user who needs no password is let in with any.
        let needs_none = user.is_some() && passwords.client.is_none();
        let is_admitted = user.is_none_or(|user| user == "default") && (is_known || needs_none);
        self.wrong_passwords += u32::from(!(is_admitted && is_known));
        if is_admitted {
            self.right = passwords.right(knows);
            return Ok(());
        }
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
        if let Some(name) = name {
            self.name = checked_name(name)?;
        }
        self.protocol = protocol;
        let greeting = handshake::hello(protocol, self.record.id, &self.gateway.args);
        Ok(Reply::Switch(protocol, Box::new(greeting)))
    }
}
