//! What a user may run, and on which keys and channels. A connection and its scripts are judged alike.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::glob::glob_matches;
use crate::words::echoed;

/// What one user may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// Its name.
    pub user: String,
    /// The commands that it may not run, each as `get` or as `config|set`.
    pub forbidden: BTreeSet<String>,
    /// Patterns of the keys that it may read, each with whether it may write them too.
    pub keys: Vec<(String, bool)>,
    /// Patterns of the channels that it may use.
    pub channels: Vec<String>,
}

impl Access {
    /// `name` is in lower case.
    pub fn check_command(&self, name: &str) -> Result<(), Error> {
        match self.forbidden.contains(name) {
            true => Err(self.refusal("run", name.as_bytes(), "command")),
            false => Ok(()),
        }
    }

    /// The keys are as the client wrote them.
    pub fn check_keys(
        &self,
        mut keys: impl Iterator<Item = impl AsRef<[u8]>>,
        writes: bool,
    ) -> Result<(), Error> {
        let is_allowed = |key: &[u8]| self.key_patterns(writes).any(|it| matches(it, key));
        let other = keys.find(|key| !is_allowed(key.as_ref()));
        other.map_or(Ok(()), |key| Err(self.refusal("access", key.as_ref(), "key")))
    }

    /// For a command that reads or writes the values of keys that it doesn't name.
    pub fn check_all_keys(&self, writes: bool) -> Result<(), Error> {
        match self.key_patterns(writes).any(|pattern| pattern == "*") {
            true => Ok(()),
            false => Err(self.refusal("access", b"*", "key")),
        }
    }

    /// A pattern may be subscribed to only if it is one of the user's own.
    pub fn check_channel(&self, name: &[u8], is_pattern: bool) -> Result<(), Error> {
        let allows = |own: &String| match is_pattern {
            true => own == "*" || own.as_bytes() == name,
            false => matches(own, name),
        };
        if self.channels.iter().any(allows) {
            Ok(())
        } else {
            Err(self.refusal("access", name, "channel"))
        }
    }

    /// Whether it has each of the other's commands and patterns.
    pub fn includes(&self, other: &Self) -> bool {
        let has_keys = |(pattern, writes): &(String, bool)| {
            self.key_patterns(*writes).any(|own| own == "*" || own == pattern)
        };
        self.forbidden.is_subset(&other.forbidden)
            && other.keys.iter().all(has_keys)
            && other.channels.iter().all(|it| self.check_channel(it.as_bytes(), true).is_ok())
    }

    fn key_patterns(&self, writes: bool) -> impl Iterator<Item = &str> {
        self.keys.iter().filter(move |(_, may_write)| *may_write || !writes).map(|it| &it.0[..])
    }

    fn refusal(&self, verb: &str, name: &[u8], kind: &str) -> Error {
        format!(
            "NOPERM User {} has no permissions to {verb} the '{}' {kind}",
            self.user,
            echoed(name)
        )
        .into()
    }
}

fn matches(pattern: &str, name: &[u8]) -> bool {
    glob_matches(pattern.as_bytes(), name)
}
