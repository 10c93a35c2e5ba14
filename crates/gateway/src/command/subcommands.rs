//! The subcommands that Redis 7.0 knows, where Huddle would answer a malformed one with another error.
//!
//! Redis checks a subcommand's name and arity as it is queued, and aborts the transaction.

use bytes::Bytes;

use super::words::{is, unknown_subcommand};
use super::{Refusal, fits_arity};

/// Each with its arity, which counts the command's name. `MYSHARDID` came with 7.2.
#[rustfmt::skip]
const CLUSTER: &[(&str, i64)] = &[
    ("addslots", -3), ("addslotsrange", -4), ("bumpepoch", 2), ("count-failure-reports", 3),
    ("countkeysinslot", 3), ("delslots", -3), ("delslotsrange", -4), ("failover", -2),
    ("flushslots", 2), ("forget", 3), ("getkeysinslot", 4), ("help", 2), ("info", 2), ("keyslot", 3),
    ("links", 2), ("meet", -4), ("myid", 2), ("myshardid", 2), ("nodes", 2), ("replicas", 3),
    ("replicate", 3), ("reset", -2), ("saveconfig", 2), ("set-config-epoch", 3), ("setslot", -4),
    ("shards", 2), ("slaves", 3), ("slots", 2),
];
#[rustfmt::skip]
const FUNCTION: &[(&str, i64)] = &[
    ("delete", 3), ("dump", 2), ("flush", -2), ("help", 2), ("kill", 2), ("list", -2), ("load", -3),
    ("restore", -3), ("stats", 2),
];

/// Refuses a command that Redis wouldn't queue. Other commands' own parsers see to that, at `EXEC`.
pub fn check_subcommand(name: &str, arguments: &[Bytes]) -> Result<(), Refusal> {
    let Some(verb) = arguments.first() else { return Ok(()) };
    let known = match name {
        "cluster" => CLUSTER,
        "function" => FUNCTION,
        "command" if is(verb, "getkeys") => &[("getkeys", -4)],
        _ => return Ok(()),
    };
    if known.iter().any(|&(it, arity)| is(verb, it) && fits_arity(arity, arguments.len() + 1)) {
        return Ok(());
    }
    Err(unknown_subcommand(&name.to_ascii_uppercase(), verb))
}
