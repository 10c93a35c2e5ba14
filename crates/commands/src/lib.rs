//! The data commands: what each does to an item, and how items are stored.
//!
//! A command is one [`Row`] and one function, in the module of its type. A gateway finds the row, and
//! turns the [`Command`] into steps on one key each, which the owning cells run on their [`Keys`]. A
//! command whose keys depend on each other runs *beside* the gateway instead, on `Keys` that hold
//! the records it has read.
//!
//! | module | what it does |
//! |---|---|
//! | `strings`, `hashes`, `sets` | a type's rows and functions |
//! | `keyspace`, `expiry` | the commands on items of any type |
//! | `dump`, `legacy` | whole items for backups, and the operations in older log entries |
//! | `row`, `table`, `command` | what is said of a command, all rows, and a row with its words |
//! | `keys`, `running`, `reading` | the items that some commands work on, running commands there, and answering queries |
//! | `key`, `draft`, `meter` | what a command's function sees: one item, the time, and what it may spend |
//! | `stored`, `fields`, `collections` | the disk format, and what hashes and sets share |
//! | `reply`, `error`, `limits` | what commands give |
//! | `words`, `numbers`, `decimal`, `glob` | reading arguments, and counters' arithmetic |
//!
//! Invariants: what a command does depends only on its words, its items, and the time and seed that it
//! is given, so all replicas agree. A command that fails changes nothing. A command's number, its effect
//! and what it spends are part of the log's format: a command that changes gets a new number.
//!
//! Nothing here decides that an item has expired: only a delete in the log does (see the cell's `expiry`).

pub mod changes;
mod collections;
mod command;
mod decimal;
mod draft;
pub mod dump;
mod error;
mod expiry;
mod fields;
mod glob;
mod hashes;
mod key;
mod keys;
mod keyspace;
pub mod legacy;
pub mod limits;
mod meter;
mod numbers;
pub mod operations;
mod reading;
mod reply;
mod row;
mod running;
mod sets;
mod stored;
mod strings;
mod table;
pub mod words;

pub use command::Command;
pub use error::{Error, Limit};
pub use glob::{Glob, glob_matches};
pub use keys::{Keys, TimeUse};
pub use keyspace::{type_name, type_named};
pub use reading::{Countdown, answer, answer_string, ask, ask_needs_value, ignores_other_types};
pub use reply::Reply;
pub use row::{Combine, KeyPlaces, Row};
pub use running::{growth_bytes_max, is_blind, needs_value, only_reads};
pub use stored::{
    HEAD_BYTES_MAX, HEAD_BYTES_MIN, Stored, is_placeholder, is_watched_placeholder, placeholder,
    watched_placeholder,
};
pub use table::{find, rows};
