//! The passwords of clients and of operators.

use std::path::Path;
use std::sync::Arc;

use huddle_net::Password;
use huddle_redis::users::Users;
use huddle_redis::{Logins, Right};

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

    /// Whether a token is `NAME:PASSWORD` of a user who may run `INFO`.
    pub fn admits_observer(&self, token: &[u8]) -> bool {
        let users = self.known.users().unwrap_or_default();
        let colons = (0..token.len()).filter(|&place| token[place] == b':');
        let mut logins = colons.filter_map(|at| users.log_in(&token[..at], Some(&token[at + 1..])));
        logins.any(|login| login.access.as_ref().is_none_or(|it| it.check_command("info").is_ok()))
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

impl Logins for Passwords {
    fn free_right(&self) -> Right {
        self.right(|_| false)
    }

    fn usual_right(&self) -> Right {
        if self.operator.is_some() { Right::Client } else { Right::Operator }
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
