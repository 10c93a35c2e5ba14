//! What a commit or a query asks of one key.
//!
//! This crate and the router carry steps without understanding them. `huddle-commands` makes them,
//! runs them in the owning cell, and reads their replies, which travel as plain bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::channels::{MESSAGE_BYTES_MAX, NAME_BYTES_MAX, TOPICS_MAX};
use crate::codec::sharing;
use crate::limits::{
    COLLECTION_BYTES_MAX, COMMAND_KEYS_MAX, ELEMENTS_MAX, KEY_BYTES_MAX, PATTERN_BYTES_MAX,
    SCRIPT_ARGUMENTS_BYTES_MAX, SCRIPT_BYTES_MAX, VALUE_BYTES_MAX, WORK_BYTES_MAX,
};

/// What each step or word counts toward a limit on bytes, beside its own bytes. Derived: no less
/// than the tag and the length that encode it.
pub const WORD_OVERHEAD_BYTES: usize = 4;

/// Names a command in messages and in logs. A number never changes its meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandNumber(pub u16);

/// One thing that is done to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// The qualified key.
    pub key: Bytes,
    /// What is done to it.
    pub action: Action,
}

/// What a step does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Runs a command.
    Call(Call),
    /// Replaces the whole item.
    Put {
        /// Its type, expiry and contents, as a cell stores them.
        #[serde(deserialize_with = "sharing::one")]
        stored: Bytes,
        /// Replaces that expiry with one this long after the cell's leader takes the commit.
        lifetime_millis: Option<i64>,
    },
    /// Deletes the item.
    Delete,
}

/// A command on one key, which is named beside it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Call {
    /// Which command it is.
    pub command: CommandNumber,
    /// Its words, without its name and its key.
    #[serde(deserialize_with = "sharing::each")]
    pub words: Vec<Bytes>,
}

/// One of Huddle's own limits. Redis would have carried the command out, so a transaction or a
/// script that passes one must change nothing at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message explains it")]
pub enum Limit {
    #[error("ERR string exceeds maximum allowed size ({} MiB)", VALUE_BYTES_MAX >> 20)]
    String,
    #[error("ERR collection exceeds maximum allowed size ({} MiB, or {ELEMENTS_MAX} elements)", COLLECTION_BYTES_MAX >> 20)]
    Collection,
    #[error("ERR a key is longer than {KEY_BYTES_MAX} bytes")]
    Key,
    #[error("ERR more than {COMMAND_KEYS_MAX} keys at once")]
    KeyCount,
    #[error("ERR the commands would read and return more than {} MiB at once", WORK_BYTES_MAX >> 20)]
    Work,
    /// The replies so far, with the one that didn't fit, take `bytes`.
    #[error("ERR the replies exceed the maximum allowed size: they take at least {bytes} bytes")]
    Reply { bytes: u64 },
    #[error("ERR a script may take at most {SCRIPT_BYTES_MAX} bytes")]
    Script,
    #[error("ERR a script's arguments may take at most {SCRIPT_ARGUMENTS_BYTES_MAX} bytes")]
    ScriptArguments,
    #[error("ERR value is out of range: the reply would be too large")]
    Repeats,
    #[error("ERR a message may take at most {MESSAGE_BYTES_MAX} bytes")]
    Message,
    #[error("ERR there may be {TOPICS_MAX} channels at once, of {NAME_BYTES_MAX} bytes each")]
    Channels,
    #[error("ERR a pattern may take at most {PATTERN_BYTES_MAX} bytes")]
    Pattern,
    /// The command's own code has panicked.
    #[error("ERR the command met a bug in Huddle, and changed nothing: please report it")]
    Bug,
    #[error("ERR the command's items would take more than one reply may: raise --buffer-bytes")]
    JoinedItems,
    #[error(
        "UNAVAILABLE clocks were set back, and the command could contradict earlier answers: wait, or run huddle admin accept-clocks"
    )]
    ClocksSetBack,
}

impl Step {
    /// The longest string that it carries, beside its key.
    pub fn longest_word(&self) -> Option<&Bytes> {
        match &self.action {
            Action::Call(call) => call.words.iter().max_by_key(|word| word.len()),
            Action::Put { stored, .. } => Some(stored),
            Action::Delete => None,
        }
    }

    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        let action_bytes = match &self.action {
            Action::Call(call) => call.size_bytes(),
            Action::Put { stored, .. } => stored.len() + 4 * WORD_OVERHEAD_BYTES,
            Action::Delete => 0,
        };
        WORD_OVERHEAD_BYTES + self.key.len() + action_bytes
    }
}

impl Call {
    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        let words = self.words.iter().map(|word| WORD_OVERHEAD_BYTES + word.len());
        2 * WORD_OVERHEAD_BYTES + words.sum::<usize>()
    }
}
