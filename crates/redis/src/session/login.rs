//! The commands with which a client introduces itself: `AUTH` and `HELLO`.

use std::sync::Arc;

use bytes::Bytes;
use huddle_commands::words::is;
use huddle_commands::{Access, Error, Reply};

use super::{NO_AUTHENTICATION, Session, handshake};
use crate::resp::Protocol;
use crate::settings::{DEFAULT, Right, Settings};
use crate::table::Spec;
use crate::users::{self, Users};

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
    /// That of `default`. It is less than an operator's if there is a separate password for those.
    fn usual_right(&self) -> Right {
        Right::Operator
    }
    /// The SHA-256 of the gateway's own password for `default`, if it has one.
    fn usual_hash(&self) -> Option<[u8; 32]> {
        None
    }
    /// It changes whenever the users do. It is zero until they are known.
    fn users_version(&self) -> u64 {
        0
    }
    /// None until they are known.
    fn users(&self) -> Option<Arc<Users>> {
        Some(Arc::default())
    }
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

/// Those of a client that has shown no password.
pub(super) fn first_settings(logins: &dyn Logins) -> Settings {
    let users_version = logins.users_version();
    let login = logins.users().unwrap_or_default().log_in(DEFAULT.as_bytes(), None);
    let right = if login.is_some() { logins.free_right() } else { Right::Unauthenticated };
    Settings { login, users_version, ..Settings::new(right) }
}

impl Session {
    /// Takes up any change of its user. If that has been deleted, the session ends.
    #[inline]
    pub(super) fn follow_users(&mut self) {
        let version = self.host.logins.users_version();
        let before = std::mem::replace(&mut self.settings.users_version, version);
        let Some(login) = self.settings.login.take_if(|_| before != version) else { return };
        let users = self.host.logins.users().unwrap_or_default();
        if before == 0 && login.name == DEFAULT && users.stored().contains_key(DEFAULT) {
            // It was let in, and any open transaction was judged, as if `default` had no rules.
            self.settings.login = match self.host.logins.free_right() {
                Right::Unauthenticated => users.usual(self.host.logins.usual_hash()),
                _ => users.log_in(DEFAULT.as_bytes(), None),
            };
            self.abort_transaction(NO_AUTHENTICATION.into());
        } else {
            self.settings.login = users.renewed(&login);
            self.has_ended |= self.settings.login.is_none();
        }
        if self.settings.login.is_none() {
            self.settings.right = Right::Unauthenticated;
        }
    }

    /// Whether its user still exists and passes `check`, for what goes on without further commands.
    pub fn may_still(&self, check: impl FnOnce(&Access) -> Result<(), Error>) -> bool {
        let Some(login) = &self.settings.login else { return true };
        let renewed = self.host.logins.users().unwrap_or_default().renewed(login);
        renewed.is_some_and(|it| it.access.as_deref().is_none_or(|access| check(access).is_ok()))
    }

    pub(crate) fn logins(&self) -> &dyn Logins {
        &*self.host.logins
    }

    #[inline]
    pub(super) fn check_access(&self, spec: &Spec, words: &[Bytes]) -> Result<(), Error> {
        self.settings.access().map_or(Ok(()), |access| users::check(access, spec, words))
    }

    /// For `default`, the password decides the right. Any other user has just what its rules allow.
    pub(super) fn authenticate(&mut self, words: &[Bytes]) -> Result<(), Error> {
        let (name, password) = match words {
            [password] => (DEFAULT.as_bytes(), password),
            [name, password] => (&name[..], password),
            _ => return Err(Error::wrong_arity("auth")),
        };
        let (logins, is_default) = (&*self.host.logins, name == DEFAULT.as_bytes());
        // This has the version, which must be no later than the users that admit it.
        let free = first_settings(logins);
        // Until the users are known, only the gateway's own passwords can be judged. They can be guessed at, too.
        let is_own = || {
            is_default
                && self.wrong_passwords < WRONG_PASSWORDS_MAX
                && logins.right_of(password).is_some()
        };
        let Some(users) = logins.users().or_else(|| is_own().then(Arc::default)) else {
            let is_guess = is_default && logins.free_right() < Right::Operator;
            self.wrong_passwords = self.wrong_passwords.saturating_add(is_guess.into());
            self.has_ended |= self.wrong_passwords >= WRONG_PASSWORDS_MAX;
            return Err("LOADING the gateway has yet to hear of the cluster's users".into());
        };
        if words.len() == 1 && free.right == Right::Operator {
            return Err("ERR Client sent AUTH, but no password is set".into());
        }
        let own_right = if is_default { logins.usual_right() } else { Right::Operator };
        let earned = match logins.right_of(password).filter(|_| is_default) {
            // A transaction runs to its end, even after the session has ended.
            _ if self.wrong_passwords >= WRONG_PASSWORDS_MAX => None,
            Some(right) if right > own_right => Some((right, None)),
            Some(right) => users.usual(logins.usual_hash()).map(|login| (right, Some(login))),
            None => users.log_in(name, Some(password)).map(|login| (own_right, Some(login))),
        };
        // As in Redis, a user who needs no password is let in with any.
        let unearned = match is_default {
            true => (words.len() == 2 && free.right > Right::Unauthenticated)
                .then_some((free.right, free.login)),
            false => users.log_in(name, None).map(|login| (own_right, Some(login))),
        };
        // For `default`, even a login that succeeds may have been a guess at the operator's password.
        let may_be_guess = is_default && free.right < Right::Operator;
        let was_wrong = earned.is_none() && (may_be_guess || unearned.is_none());
        self.wrong_passwords = self.wrong_passwords.saturating_add(was_wrong.into());
        if let Some(admitted) = earned.or(unearned) {
            (self.settings.right, self.settings.login) = admitted;
            self.settings.users_version = free.users_version;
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
