//! The subcommands that may be part of a transaction.
//!
//! Redis checks a subcommand's name and arity as it is queued, and aborts the transaction.

use bytes::Bytes;
use huddle_commands::Error;
use huddle_commands::words::{is, unknown_subcommand};

use crate::table::fits_arity;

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

#[rustfmt::skip]
const CLIENT: &[(&str, i64)] = &[
    ("getname", 2), ("id", 2), ("info", 2), ("kill", -3), ("list", -2), ("no-evict", 3), ("no-touch", 3),
    ("setinfo", 4), ("setname", 3),
];
#[rustfmt::skip]
const COMMAND: &[(&str, i64)] = &[("count", 2), ("docs", -2), ("getkeys", -4), ("info", -2), ("list", 2)];
#[rustfmt::skip]
const ACL: &[(&str, i64)] = &[
    ("cat", -2), ("deluser", -3), ("dryrun", -4), ("genpass", -2), ("getuser", 3), ("list", 2), ("save", 2),
    ("setuser", -3), ("users", 2), ("whoami", 2),
];
const CONFIG: &[(&str, i64)] = &[("get", -3), ("set", -4)];
const MEMORY: &[(&str, i64)] = &[("usage", -3)];
const SCRIPT: &[(&str, i64)] = &[("exists", -3), ("flush", -2), ("kill", 2), ("load", 3)];
const SLOWLOG: &[(&str, i64)] = &[("get", -2), ("help", 2), ("len", 2), ("reset", 2)];

/// Refuses a command that Redis wouldn't queue, or whose subcommand Huddle lacks.
pub fn check_subcommand(name: &str, arguments: &[Bytes]) -> Result<(), Error> {
    let Some(verb) = arguments.first() else { return Ok(()) };
    let known = match name {
        "acl" => ACL,
        "client" => CLIENT,
        "cluster" => CLUSTER,
        "command" => COMMAND,
        "config" => CONFIG,
        "function" => FUNCTION,
        "memory" => MEMORY,
        "script" => SCRIPT,
        "slowlog" => SLOWLOG,
        _ => return Ok(()),
    };
    if known.iter().any(|&(it, arity)| is(verb, it) && fits_arity(arity, arguments.len() + 1)) {
        return Ok(());
    }
    Err(unknown_subcommand(&name.to_ascii_uppercase(), verb))
}
