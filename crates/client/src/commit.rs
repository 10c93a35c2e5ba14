//! Commits and locks, for callers that make their own steps.

use std::fmt;
use std::future::IntoFuture;
use std::pin::Pin;

use bytes::Bytes;
use huddle_base::Time;
use huddle_net::clock;
use huddle_router::Contact;
use huddle_router::{Resolution, Terms, Uncommitted};
use huddle_wire::KeyHash;
use huddle_wire::commit::{CHANGED_BYTES_MAX, Commit, Committed, Lock, Locked};
use huddle_wire::keyspace::unqualified;
use std::collections::BTreeSet;
use tokio::sync::watch;

use crate::driver::{Call, Patience};
use crate::types::name_keys;
use crate::{Client, Error};

/// Why a commit is not known to have taken effect.
#[derive(Clone, Debug)]
pub enum CommitError {
    /// It has had no effect, and never will. This is never [`Uncommitted::Unknown`].
    Uncommitted(Uncommitted),
    /// Its deciding cell didn't answer in time. It takes effect whole or not at all, perhaps later.
    Unknown {
        /// All its keys.
        keys: Vec<Bytes>,
        /// Tells which, once that cell answers.
        outcome: Pending,
    },
    /// It was not begun, unless this is [`Error::Stopped`].
    Other(Error),
}

/// Await it to learn how a commit has ended whose outcome was unknown. That takes as long as its
/// deciding cell stays down.
#[derive(Clone, Debug)]
pub struct Pending(watch::Receiver<Option<Resolution>>);

impl Pending {
    /// How the commit has ended, if that is known by now.
    pub fn resolution(&self) -> Option<Resolution> {
        *self.0.borrow()
    }
}

/// Two are equal if they are of one commit.
impl PartialEq for Pending {
    fn eq(&self, other: &Self) -> bool {
        self.0.same_channel(&other.0)
    }
}

impl IntoFuture for Pending {
    type Output = Resolution;
    type IntoFuture = Pin<Box<dyn Future<Output = Resolution> + Send>>;

    fn into_future(mut self) -> Self::IntoFuture {
        Box::pin(async move {
            let resolution = self.0.wait_for(Option::is_some).await.ok().and_then(|it| *it);
            resolution.unwrap_or(Resolution::Forgotten)
        })
    }
}

impl Client {
    /// Has steps on any keys take effect whole, once, and at one instant. Its keys must be qualified:
    /// this handle's database doesn't count.
    pub async fn commit(&self, commit: Commit) -> Result<Committed, CommitError> {
        self.send_commit(commit, false).await
    }

    pub(crate) async fn send_commit(
        &self,
        commit: Commit,
        keeps_to_one_cell: bool,
    ) -> Result<Committed, CommitError> {
        let Patience { is_hasty, ends_by, span } = self.patience;
        let commit = Commit { era: self.era, ..commit };
        let usual = Terms::new(clock::now(), ends_by.unwrap_or(Time::NEVER));
        let terms = Terms { span, is_hasty, keeps_to_one_cell, ..usual };
        let items =
            self.notes_items().then(|| Vec::from_iter(commit.keys().map(|it| KeyHash::of(it))));
        let (result, outcome, contacts) =
            self.call(|caller| Call::Commit(commit, terms, caller)).await?;
        if let Some(items) = items {
            for Contact { server, positions } in &contacts {
                self.note_items(positions.iter().map(|&at| (*server, items[at as usize])));
            }
        }
        self.note_contacts(contacts);
        match (result, outcome) {
            (Ok(committed), _) => Ok(committed),
            (Err(Uncommitted::Unknown { keys }), Some(outcome)) => {
                Err(CommitError::Unknown { keys, outcome: Pending(outcome) })
            }
            (Err(uncommitted), _) => Err(CommitError::Uncommitted(uncommitted)),
        }
    }

    /// Reads whole records for a commit that will expect their versions, and keeps other writers away
    /// meanwhile. Its keys must be qualified too.
    pub async fn lock(&self, lock: Lock) -> Result<Locked, Error> {
        let (locked, sent) = self.call(|caller| Call::Lock(lock, caller)).await?;
        self.note_servers(&Vec::from_iter(BTreeSet::from_iter(sent.iter().map(|it| it.0))));
        self.note_items(sent);
        locked.map_err(|keys| {
            let keys = keys.iter().map(unqualified).collect();
            Error::Unreachable { keys, absent: Vec::new(), fanout: 0 }
        })
    }
}

impl From<Error> for CommitError {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl fmt::Display for CommitError {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = |keys: &[Bytes]| name_keys(&Vec::from_iter(keys.iter().map(unqualified)));
        match self {
            Self::Other(error) => error.fmt(out),
            Self::Unknown { keys, .. } | Self::Uncommitted(Uncommitted::Unknown { keys }) => {
                write!(out, "the write to {} may or may not take effect", names(keys))
            }
            Self::Uncommitted(Uncommitted::Unreachable { keys }) => {
                write!(out, "couldn't reach {}; nothing was written", names(keys))
            }
            Self::Uncommitted(Uncommitted::Conflict) => {
                out.write_str("a key has changed; nothing was written")
            }
            Self::Uncommitted(Uncommitted::Late { .. }) => {
                out.write_str("its time had passed; nothing was written")
            }
            Self::Uncommitted(Uncommitted::Full { .. }) => {
                out.write_str("there is no room; nothing was written")
            }
            Self::Uncommitted(Uncommitted::Limit { limit, .. }) => limit.fmt(out),
            Self::Uncommitted(Uncommitted::TooLarge) => {
                write!(
                    out,
                    "the items would take over {} MiB; nothing was written",
                    CHANGED_BYTES_MAX >> 20
                )
            }
        }
    }
}

impl std::error::Error for CommitError {}
