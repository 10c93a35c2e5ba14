//! A command such as `SUNION` or `DUMP`, which is worked out from the whole items that its steps have read.

use bytes::Bytes;
use huddle_base::UnixMillis;

use crate::command::{Combine, Combining, Command};
use crate::draft::Draft;
use crate::error::Error;
use crate::keys::Keys;
use crate::reply::Reply;

/// Derived: an element's place in a table, and two replies.
const ELEMENT_MEMORY_BYTES: usize = 128;
/// Derived: the least that a member of a small set takes, as it is stored.
const STORED_ELEMENT_BYTES_MIN: usize = 3;

/// A command with its steps' replies, each of which is a key's item.
#[derive(Clone, Debug)]
pub struct Join {
    /// It only reads.
    pub command: Command,
    /// One for each of its keys.
    pub items: Vec<Reply>,
}

impl Join {
    /// The items that exist. One that is named twice comes twice.
    pub fn records(&self) -> impl Iterator<Item = &Bytes> {
        self.items
            .iter()
            .filter_map(|it| if let Reply::Bulk(stored) = it { Some(stored) } else { None })
    }

    /// Whether its steps have read [digests](crate::dump::digest_call) in place of the items.
    pub fn has_only_digests(&self) -> bool {
        matches!(self.items.first(), Some(Reply::Status(_)))
    }

    /// What its items take. Its time is in proportion to this.
    pub fn item_bytes(&self) -> usize {
        self.records().map(Bytes::len).sum()
    }

    /// About the most memory that running it takes.
    pub fn memory_bytes(&self) -> usize {
        let count = |stored: &Bytes| match Draft::new(Some(stored.clone())) {
            item if item.string().is_ok() => 0,
            item => item.body.count().unwrap_or(stored.len() / STORED_ELEMENT_BYTES_MIN),
        };
        self.item_bytes() + self.records().map(count).sum::<usize>() * ELEMENT_MEMORY_BYTES
    }

    /// If a step failed, so does the command. A list of members that would take more than `reply_bytes_max` is refused.
    pub fn run(&self, reply_bytes_max: usize) -> Reply {
        let mut keys = Keys::new(UnixMillis(0), 0, reply_bytes_max);
        keys.allow_any_work();
        for (item, name) in self.items.iter().zip(self.command.keys()) {
            match item {
                Reply::Bulk(stored) => keys.load(name.clone(), Some(stored.clone())),
                Reply::Null => keys.load(name.clone(), None),
                error => return error.clone(),
            }
        }
        keys.execute(&self.command).map_err(Error::from).into()
    }
}

impl Combine {
    /// Takes all of `replies`, one for each step. If a step failed, so does the command.
    pub fn apply(&self, replies: impl Iterator<Item = Reply>) -> Reply {
        match &self.0 {
            Combining::Folding(fold) => fold.apply(replies),
            Combining::Running(command) => {
                Join { command: Command::clone(command), items: replies.collect() }.run(usize::MAX)
            }
        }
    }

    /// Its command, if that is worked out as a [`Join`].
    pub fn joint_command(&self) -> Option<&Command> {
        if let Combining::Running(command) = &self.0 { Some(command) } else { None }
    }
}
