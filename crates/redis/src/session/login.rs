//! The commands with which a client introduces itself: `AUTH` and `HELLO`.

use bytes::Bytes;
use huddle_commands::words::is;
use huddle_commands::{Error, Reply};

use super::{NO_AUTHENTICATION, Session, handshake};
use crate::resp::Protocol;
use crate::settings::Right;

/// A connection is closed after this many wrong passwords. Guessed.
const WRONG_PASSWORDS_MAX: u32 = 8;
/// The longest name that a client may give itself. Guessed.
const NAME_BYTES_MAX: usize = 256;

/// Who may do what.
pub trait Logins: Send + Sync {
    /// The right of a client that has shown no password.
    fn free_right(&self) -> Right;
    /// The right that a password gives, unless it is wrong.
    fn right_of(&self, password: &[u8]) -> Option<Right>;
}

/// There are no passwords, and everybody has this right.
impl Logins for Right {
    fn free_right(&self) -> Right {
        *self
    }

    fn right_of(&self, _: &[u8]) -> Option<Right> {
        None
    }
}

impl Session {
    /// There is one user, `default`, and the password decides its right.
    pub(super) fn authenticate(&mut self, words: &[Bytes]) -> Result<(), Error> {
        let (user, password) = match words {
            [password] => (None, password),
            [user, password] => (Some(user), password),
            _ => return Err(Error::wrong_arity("auth")),
        };
        let free_right = self.host.logins.free_right();
        if user.is_none() && free_right == Right::Operator {
            return Err("ERR Client sent AUTH, but no password is set".into());
        }
        let is_default = user.is_none_or(|user| user == "default");
        // A transaction runs to its end, even after the session has ended.
        let may_try = is_default && self.wrong_passwords < WRONG_PASSWORDS_MAX;
        let earned = self.host.logins.right_of(password).filter(|_| may_try);
        self.wrong_passwords = self.wrong_passwords.saturating_add(earned.is_none().into());
        // As in Redis, a user who needs no password is let in with any.
        let needs_none = is_default && user.is_some() && free_right > Right::Unauthenticated;
        if let Some(right) = earned.or(needs_none.then_some(free_right)) {
            self.settings.right = right;
            return Ok(());
        }
        self.has_ended |= self.wrong_passwords >= WRONG_PASSWORDS_MAX;
        Err("WRONGPASS invalid username-password pair or user is disabled.".into())
    }

    pub(super) fn hello(&mut self, words: &[Bytes]) -> Result<Reply, Error> {
        let protocol = match words.first().map(|version| &version[..]) {
            None => self.settings.protocol,
            Some(b"2") => Protocol::Resp2,
            Some(b"3") => Protocol::Resp3,
            Some(_) => return Err("NOPROTO unsupported protocol version".into()),
        };
        let mut options = words.get(1..).unwrap_or_default();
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
            self.settings.name = checked_name(name)?;
        }
        self.settings.protocol = protocol;
        Ok(handshake::hello(protocol, &self.host))
    }
}

/// An empty name is none.
pub(super) fn checked_name(name: &[u8]) -> Result<Option<Bytes>, Error> {
    if name.len() > NAME_BYTES_MAX || !name.iter().all(u8::is_ascii_graphic) {
        let limit = format!("ERR a name is at most {NAME_BYTES_MAX} characters, with no spaces");
        return Err(limit.into());
    }
    Ok((!name.is_empty()).then(|| Bytes::copy_from_slice(name)))
}
