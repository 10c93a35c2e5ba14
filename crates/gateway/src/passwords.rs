//! The passwords of clients and of operators.

use std::path::Path;

use huddle_net::Password;
use huddle_redis::{Logins, Right};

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

impl Logins for Passwords {
    fn free_right(&self) -> Right {
        self.right(|_| false)
    }

    fn right_of(&self, offered: &[u8]) -> Option<Right> {
        let knows = |password: &Password| password.admits(offered);
        self.client.iter().chain(&self.operator).any(knows).then(|| self.right(knows))
    }
}
