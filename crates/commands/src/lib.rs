//! The data commands: what each does to an item, and how items are stored.
//!
//! A command is one [`Row`] and one function, in the module of its type. A gateway finds the row, and
//! turns the [`Command`] into steps on one key each, which the owning cells run on their [`Keys`]. A
//! command whose keys depend on each other runs *beside* the gateway instead, on `Keys` that hold
//! the records it has read.
//!
//! | module | what it does |
//! |---|---|
//! | `strings`, `hashes`, `sets`, `sorted_sets`, `lists` | a type's rows and functions |
//! | `algebra`, `bits`, `sketches` | unions and their like, bits of strings, and HyperLogLog |
//! | `rdb` | `DUMP` and `RESTORE`, in Redis's format |
//! | `keyspace`, `expiry` | the commands on items of any type |
//! | `dump`, `legacy` | whole items for backups, and the operations in older log entries |
//! | `row`, `table`, `command` | what is said of a command, all rows, and a row with its words |
//! | `keys`, `running`, `reading` | the items that some commands work on, running commands there, and answering queries |
//! | `joining` | works out a union or its like from the items that were read for it |
//! | `key`, `draft`, `meter` | what a command's function sees: one item, the time, and what it may spend |
//! | `collections`, `choosing` | what hashes and sets share |
//! | `stored`, `fields`, `trees`, `tree`, `names` | the disk format: of any item, of a small hash, and of other collections |
//! | `reply`, `error`, `limits`, `access` | what commands give, and who may run them |
//! | `words`, `numbers`, `decimal`, `glob` | reading arguments, and counters' arithmetic |
//!
//! Invariants: what a command does depends only on its words, its items, and the time and seed that it
//! is given, so all replicas agree. A command that fails changes nothing. A command's number, its effect
//! and what it spends are part of the log's format: a command that changes gets a new number.
//!
//! Nothing here decides that an item has expired: only a delete in the log does (see the cell's `expiry`).

mod access;
mod algebra;
mod bits;
pub mod changes;
mod choosing;
mod collections;
mod command;
mod decimal;
pub mod doubles;
mod draft;
pub mod dump;
mod error;
mod expiry;
mod fields;
mod glob;
mod hashes;
mod joining;
mod key;
mod keys;
mod keyspace;
pub mod legacy;
pub mod limits;
mod lists;
mod meter;
mod names;
mod numbers;
pub mod operations;
pub mod rdb;
mod reading;
mod reply;
mod row;
mod running;
mod sets;
mod shown_time;
mod sketches;
mod sorted_sets;
mod stored;
mod strings;
mod table;
mod tree;
pub mod trees;
pub mod words;

pub use access::Access;
pub use command::{Combine, Command};
pub use error::{Error, Limit};
pub use glob::{Glob, glob_matches};
pub use joining::Join;
pub use keys::{Keys, TimeUse};
pub use keyspace::{type_name, type_named};
pub use reading::{Countdown, answer, answer_string, ask, ask_needs_value, ignores_other_types};
pub use reply::Reply;
pub use row::{KeyPlaces, Row};
pub use running::{
    growth_bytes_max, is_blind, may_set_expiry, needs_value, only_reads, own_expiry, page_bytes_max,
};
pub use shown_time::{Showing, ShownTime};
pub use stored::{
    HEAD_BYTES_MAX, HEAD_BYTES_MIN, Layout, Stored, is_placeholder, is_sought_placeholder,
    is_watched_placeholder, placeholder, sought_placeholder, watched_placeholder,
};
pub use table::{category_of, find, rows};
pub use tree::{NO_PAGES, Pages};
