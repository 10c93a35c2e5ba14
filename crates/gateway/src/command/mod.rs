//! The commands that the gateway knows, and how their arguments become steps.
//!
//! `table` has a row for each command, which names the function that parses it. Those functions may
//! rely on the row's arity. They check arguments in the order that Redis 7 does, and refuse them in
//! its words. Whatever depends on the item, such as its type, is decided by the cell that owns it.

mod cluster;
mod expiry;
mod hashes;
mod keyspace;
mod sets;
mod strings;
mod subcommands;
mod table;
pub mod words;

use bytes::Bytes;
use huddle_client::{Condition, Operation, Rejected};
use huddle_wire::limits::{ARGUMENTS_BYTES_MAX, KEY_BYTES_MAX, VALUE_BYTES_MAX};

use crate::resp::{Reply, Words};
use crate::step::{Access, Task};
pub use keyspace::empty_page;
pub use subcommands::check_subcommand;
pub use table::COMMANDS;

/// The most keys in one command, or in one transaction. Guessed.
pub const KEYS_MAX: usize = 1 << 16;

/// The whole text of an error reply.
pub type Refusal = String;

/// What a client must have shown to run a command. Each right includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Unauthenticated,
    Client,
    Operator,
}

/// One row of [`COMMANDS`].
#[derive(Clone, Copy, Debug)]
pub struct Spec {
    pub name: &'static str,
    /// As in Redis: the number of arguments with the name, or minus the least number.
    pub arity: i64,
    pub right: Right,
    /// What `COMMAND` says of it: `readonly`, `write`, `admin` or `fast`.
    pub flag: &'static str,
    pub keys: KeyPlaces,
    pub action: Action,
}

/// Which arguments are keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyPlaces {
    None,
    First,
    /// The one after a subcommand.
    Second,
    All,
    Alternate,
    /// As many as the second argument says, after it.
    Counted,
}

/// How a command's arguments, without its name, are dealt with.
#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// It reads or writes named keys.
    Access(fn(Words) -> Result<Access, Refusal>),
    /// It reads or writes a whole database, or needs one to find its keys in.
    DatabaseTask(fn(Words) -> Result<Task, Refusal>),
    /// It asks the cluster, but touches no key.
    ClusterTask(fn(Words) -> Result<Task, Refusal>),
    /// Its reply needs nothing but its arguments.
    Answer(fn(&[Bytes]) -> Result<Reply, Refusal>),
    /// It reads or changes the connection's state.
    Session(SessionCommand),
}

/// The commands that a session carries out itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionCommand {
    Last,
    Auth,
    Hello,
    Reset,
    Quit,
    Select,
    Client,
    Config,
    Cluster,
    /// What a cluster client says of which node it means to ask.
    Routing,
    Monitor,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
}

impl Spec {
    /// Looks a command up, in any case.
    pub fn find(name: &[u8]) -> Option<&'static Self> {
        Self::find_row(name).map(|row| &COMMANDS[row])
    }

    /// Its place in [`COMMANDS`].
    pub fn find_row(name: &[u8]) -> Option<usize> {
        COMMANDS.iter().position(|spec| words::is(name, spec.name))
    }

    /// Whether it may have `count` arguments, its name included.
    pub fn takes(&self, count: usize) -> bool {
        fits_arity(self.arity, count)
    }
}

fn fits_arity(arity: i64, count: usize) -> bool {
    if arity < 0 { count as i64 >= -arity } else { count as i64 == arity }
}

/// Refuses a command that breaks one of the client library's limits. The library would refuse the
/// whole query or batch, with the chunk's other commands.
pub fn check_limits(access: &Access) -> Result<(), Refusal> {
    match access {
        Access::Read { keys, projection, .. } => {
            check_keys(keys.iter())?;
            check_argument_bytes(projection.size_bytes())
        }
        Access::Write { operations, .. } => {
            check_keys(operations.iter().map(|(key, _)| key))?;
            operations.iter().try_for_each(|(_, operation)| check_operation(operation))
        }
    }
}

fn check_operation(operation: &Operation) -> Result<(), Refusal> {
    if let Operation::Set { value, condition, .. } = operation {
        let is_too_long = |value: &Bytes| value.len() > VALUE_BYTES_MAX;
        if is_too_long(value) || matches!(condition, Condition::Equals(old) if is_too_long(old)) {
            return Err(format!("ERR {}", Rejected::ValueTooLong));
        }
    }
    check_argument_bytes(operation.size_bytes())
}

/// Checks the size of all that is done to one key at once, or of one query's projections.
pub fn check_argument_bytes(bytes: usize) -> Result<(), Refusal> {
    if bytes > ARGUMENTS_BYTES_MAX {
        return Err(format!(
            "ERR the arguments exceed the maximum allowed size ({ARGUMENTS_BYTES_MAX} bytes)"
        ));
    }
    Ok(())
}

#[inline]
fn check_keys<'a>(mut keys: impl ExactSizeIterator<Item = &'a Bytes>) -> Result<(), Refusal> {
    if keys.len() > KEYS_MAX {
        return Err(format!("ERR {}", Rejected::TooManyKeys));
    }
    if keys.any(|key| key.len() > KEY_BYTES_MAX) {
        return Err(format!("ERR {}", Rejected::KeyTooLong));
    }
    Ok(())
}
