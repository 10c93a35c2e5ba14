//! The passwords of clients and of operators.

use std::path::Path;
use std::sync::Arc;

use huddle_net::Password;
use huddle_redis::users::{DEFAULT, Users};
use huddle_redis::{Login, Logins, Right};

use crate::known::Known;

/// Who may do what.
#[derive(Debug, Default)]
pub struct Passwords {
    pub client: Option<Password>,
    /// Without it, every client is an operator.
    pub operator: Option<Password>,
    pub known: Known,
}

impl Passwords {
    pub fn load(client: Option<&Path>, operator: Option<&Path>) -> std::io::Result<Self> {
        let load = |path: Option<&Path>| path.map(Password::load).transpose();
        Ok(Self { client: load(client)?, operator: load(operator)?, known: Known::default() })
    }

    /// The user whom an HTTP request logs in as, just as `AUTH` would have it. A token is `NAME:PASSWORD`, or else
    /// a password of `default`.
    pub fn user_of(&self, token: Option<&[u8]>) -> Option<Arc<Login>> {
        let (users, default) = (self.known.users().unwrap_or_default(), DEFAULT.as_bytes());
        let free = || users.log_in(default, None).filter(|_| self.client.is_none());
        let Some(token) = token else { return free() };
        let mut colons = (0..token.len()).filter(|&place| token[place] == b':');
        let is_clients = self.client.as_ref().is_some_and(|it| it.admits(token));
        (colons.find_map(|at| users.log_in(&token[..at], Some(&token[at + 1..]))))
            .or_else(|| users.usual(self.usual_hash()).filter(|_| is_clients))
            .or_else(|| users.log_in(default, Some(token)))
            .or_else(free)
    }

    /// The right of whoever knows the passwords for which `knows` is true.
    fn right(&self, knows: impl Fn(&Password) -> bool) -> Right {
        let is_client = self.client.as_ref().is_none_or(&knows);
        match (is_client, self.operator.as_ref().map(&knows)) {
            (_, Some(true)) | (true, None) => Right::Operator,
            (true, Some(false)) => Right::Client,
            (false, _) => Right::Unauthenticated,
        }
    }
}

impl Logins for Passwords {
    fn free_right(&self) -> Right {
        self.right(|_| false)
    }

    fn usual_right(&self) -> Right {
        if self.operator.is_some() { Right::Client } else { Right::Operator }
    }

    fn usual_hash(&self) -> Option<[u8; 32]> {
        self.client.as_ref().map(Password::proof)
    }

    fn users_version(&self) -> u64 {
        self.known.users_version()
    }

    fn users(&self) -> Option<Arc<Users>> {
        self.known.users()
    }

    fn right_of(&self, offered: &[u8]) -> Option<Right> {
        let knows = |password: &Password| password.admits(offered);
        self.client.iter().chain(&self.operator).any(knows).then(|| self.right(knows))
    }
}
